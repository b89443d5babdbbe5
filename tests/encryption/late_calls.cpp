// encryption-late-calls CASE calls Relay as late as a program can, and prints "right" if that
// works.
#include <fmt/format.h>
#include <openssl/evp.h>

#include <array>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <optional>
#include <relay/relay.hpp>
#include <string>
#include <thread>
#include <vector>

namespace {

/// Memory that Relay had freed too early would be among these, and be written to.
using Canaries = std::vector<std::vector<std::uint8_t>>;

Canaries make_canaries() {
  return {64, std::vector<std::uint8_t>(std::size_t{32} << 10, 1)};
}

bool can_add_up(const relay::Job& job) {
  const Canaries canaries = make_canaries();
  const std::vector<std::uint64_t> ones(50'000, 1);
  const auto sums = relay::Collectives{job}.all_reduce(ones);
  return sums == std::vector<std::uint64_t>(ones.size(), job.size()) && canaries == make_canaries();
}

void report(bool is_right) {
  fmt::print("{}\n", is_right ? "right" : "wrong");
  static_cast<void>(std::fflush(stdout));
}

/// It is older than all that Relay makes, and so is destroyed after that.
struct Runtime {
  Runtime() = default;
  Runtime(const Runtime&) = delete;
  Runtime& operator=(const Runtime&) = delete;
  // NOLINTNEXTLINE(bugprone-exception-escape): the test sees a crash.
  ~Runtime() {
    if (last_step == "send") report(can_add_up(*job));
    if (last_step == "regroup") report(can_add_up(job->regroup()));
    if (last_step == "join") report(can_add_up(relay::Job::join({.may_run_alone = true})));
  }

  std::optional<relay::Job> job;
  std::string last_step;
} runtime;

void send_as_a_thread_ends() {
  struct Last {
    Last() = default;
    Last(const Last&) = delete;
    Last& operator=(const Last&) = delete;
    // NOLINTNEXTLINE(bugprone-exception-escape): the test sees a crash.
    ~Last() { report(can_add_up(*runtime.job)); }
  };
  std::thread{[] {
    thread_local const Last last;
    can_add_up(*runtime.job);
  }}.join();
}

void use_openssl() {
  std::array<unsigned char, 32> digest{};
  EVP_Digest("input", 5, digest.data(), nullptr, EVP_sha256(), nullptr);
}

}  // namespace

int main(int /*count*/, char** arguments) try {
  const std::string name = arguments[1];
  if (name == "openssl") use_openssl();
  if (const char* const key = std::getenv("FETCHED_KEY")) ::setenv("RELAY_KEY_FILE", key, 1);
  runtime.job = relay::Job::join({.may_run_alone = true});
  if (name == "thread") {
    send_as_a_thread_ends();
    return 0;
  }
  runtime.last_step = name == "openssl" ? "send" : name;
  return name == "openssl" || can_add_up(*runtime.job) ? 0 : 1;
} catch (const std::exception& error) {
  static_cast<void>(std::fputs(error.what(), stderr));
  return 1;
}
