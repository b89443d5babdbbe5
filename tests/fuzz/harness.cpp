#include "harness.hpp"

#include <sched.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string_view>

#include "job/messages.hpp"
#include "os/text.hpp"

namespace relay::fuzz {
namespace {

constexpr std::string_view separator = "\xfe|\xfe";
constexpr std::size_t most_steps = 64;
/// Not the usual 77, with which libFuzzer reports a crash.
constexpr int exit_code_of_a_skip = 99;

Script parse(std::string_view input) {
  Script script;
  while (!input.empty() && script.size() < most_steps) {
    const std::size_t end = std::min(input.find(separator, 1), input.size());
    const auto bytes = std::as_bytes(std::span{input}).subspan(1, end - 1);
    script.push_back({static_cast<std::uint8_t>(input.front()), {bytes.begin(), bytes.end()}});
    input.remove_prefix(std::min(end + separator.size(), input.size()));
  }
  return script;
}

void write_seeds(const std::filesystem::path& corpus) {
  int number = 0;
  for (const Script& script : seeds()) {
    std::ofstream file{corpus / concat("seed-", number++), std::ios::binary};
    for (const Step& step : script) {
      file.put(static_cast<char>(step.action));
      file.write(reinterpret_cast<const char*>(step.bytes.data()), std::ssize(step.bytes));
      file << separator;
    }
  }
}

}  // namespace

void require(bool holds, const char* property) {
  if (holds) return;
  std::fprintf(stderr, "This does not hold: %s\n", property);
  std::abort();
}

void leave_the_network() {
  // The first needs root, and the second a process with one thread.
  if (::unshare(CLONE_NEWNET) == 0 || ::unshare(CLONE_NEWUSER | CLONE_NEWNET) == 0) return;
  std::perror("SKIPPED: this fuzzer could not make a network namespace");
  std::_Exit(exit_code_of_a_skip);
}

Member sample_member(Rank rank, int node_width) {
  return {.incarnation = static_cast<std::uint64_t>(rank + 1),
          .launch_rank = rank,
          .node_key = static_cast<std::uint64_t>(rank / node_width),
          .host = "host",
          .ip = "192.0.2.1",
          .port = 9,
          .agent = static_cast<AgentId>(rank / node_width + 1)};
}

AgentAddress sample_address(AgentId agent) {
  return {agent, "192.0.2.1", 9};
}

Roster sample_roster(int size, int node_width) {
  std::vector<Member> members;
  std::vector<AgentAddress> agents;
  for (Rank rank = 0; rank < size; ++rank) {
    members.push_back(sample_member(rank, node_width));
    if (rank % node_width == 0) agents.push_back(sample_address(members.back().agent));
  }
  return Roster::first(1, std::move(members), std::move(agents));
}

void require_usable(const Roster& roster) {
  require(roster.is_well_formed(), "an accepted roster is well formed");
  require(roster.shape().size() == roster.size(), "every member is on a node");
  for (const Member& member : roster.members) address_of(member, roster.members.front());
}

}  // namespace relay::fuzz

extern "C" int LLVMFuzzerInitialize(const int* argc, char*** argv) {
  ::setenv("RELAY_LOG", "off", /*overwrite*/ 0);
  const char* const last_argument = (*argv)[*argc - 1];
  if (std::filesystem::is_directory(last_argument)) relay::fuzz::write_seeds(last_argument);
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (size > 0) relay::fuzz::play(relay::fuzz::parse({reinterpret_cast<const char*>(data), size}));
  return 0;
}
