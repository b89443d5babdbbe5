// state-chain COMMITS [VICTIM...] changes a little of three containers in each phase, and nothing
// of a fourth. The victims are launch ranks, which die after the last commit.
//
// With COPIES, which names a folder, each commit's own folder is copied there. Other variables:
// DIRECTORY, CODED (every piece gets parity) and SMALL (the fourth is). LISTS adds GrowingLists,
// which are unpacked in the phase of that number. Each line is JSON.
#include <fmt/format.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <optional>
#include <set>
#include <string>

#include "client/slow_changes.hpp"
#include "growing_lists.hpp"

namespace {

namespace fs = std::filesystem;

using relay::Status;

std::string text_of(const char* variable) {
  const char* const value = std::getenv(variable);
  return value != nullptr ? value : "";
}

/// With hard links, so that a test can see which files are the same.
void copy_last_commit(const fs::path& directory, const fs::path& copy) {
  for (const fs::path& folder : fs::directory_iterator{directory}) {
    if (!folder.filename().string().starts_with("commit-")) continue;
    fs::create_directories(copy);
    fs::copy(folder, copy / folder.filename(),
             fs::copy_options::recursive | fs::copy_options::create_hard_links);
  }
}

Status attempt(relay::Job& job, relay::Checkpoints& checkpoints, std::uint64_t commits,
               const std::set<relay::Rank>& victims) {
  relay::Updates updates{job};
  chaos::SlowChanges slow{updates, /*keeps_owners=*/true};
  relay::Array<std::uint32_t> constant{updates, text_of("SMALL").empty() ? 100'000U : 100U};
  const auto constant_at = [](std::uint64_t index) {
    return static_cast<std::uint32_t>(chaos::mix(index));
  };
  std::optional<GrowingLists> lists;
  if (!text_of("LISTS").empty()) lists.emplace(updates);
  relay::State state{checkpoints, updates};
  if (state.restore() == Status::failed) return Status::failed;

  bool is_right = slow.is_as_after(state.phase()) && (!lists || lists->is_as_after(state.phase()));
  constant.local().for_each([&](std::uint64_t index, std::uint32_t value) {
    is_right &= value == (state.phase() > 0 ? constant_at(index) : 0);
  });
  fmt::print("{{\"restored\": {}, \"is_right\": {}, \"is_packed\": {}}}\n", state.phase(), is_right,
             lists && lists->is_packed());

  while (state.phase() < commits) {
    if (state.phase() == 0) constant.local().fill(constant_at);
    slow.take_step(state.phase());
    if (text_of("LISTS") == std::to_string(state.phase())) lists->unpack();
    if (lists) lists->take_step(state.phase());
    if (state.commit() == Status::failed) return Status::failed;
    if (job.rank() > 0) continue;
    fmt::print("{{\"committed\": {}, \"held_bytes\": {}, \"is_packed\": {}}}\n", state.phase(),
               checkpoints.held_bytes(), lists && lists->is_packed());
    if (const fs::path copies = text_of("COPIES"); !copies.empty())
      copy_last_commit(text_of("DIRECTORY"), copies / std::to_string(state.phase()));
  }
  if (victims.contains(job.launch_rank(job.rank()))) static_cast<void>(std::raise(SIGKILL));
  return updates.finish();
}

}  // namespace

int main(int argc, char** argv) {
  static_cast<void>(std::setvbuf(stdout, nullptr, _IOLBF, 0));
  try {
    if (argc < 2) return 2;
    std::set<relay::Rank> victims;
    for (int index = 2; index < argc; ++index) victims.insert(std::stoi(argv[index]));
    relay::CheckpointOptions options{.directory = text_of("DIRECTORY")};
    if (!text_of("CODED").empty()) options.large_part_bytes = 0;
    relay::Checkpoints checkpoints{options};
    const auto failure = relay::Job::join().run_with_recovery(
        [&](relay::Job& job) { return attempt(job, checkpoints, std::stoul(argv[1]), victims); });
    return failure ? 1 : 0;
  } catch (const std::exception& error) {
    static_cast<void>(std::fprintf(stderr, "threw: %s\n", error.what()));
    return 2;
  }
}
