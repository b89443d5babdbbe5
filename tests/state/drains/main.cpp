// state-drains GATES STORY waits for a drain at one moment, as ../../launcher/gated.py holds it.
//   last-commit   In the last phase of its own loop. It uses its part after the attempt.
//   careless      The same, but it ignores what that commit returns.
//   afterwards    After run_with_recovery(), before a last collective.
//   first-phase   In its first phase, of which slices are committed.
//   between-runs  Between two calls of run().
//   zeros         The same, with a table whose commit takes next to no room.
//   many-zeros    The same, with that table cut up among eight States.
// In the last four, hosts 0 to 2 have little room for a hand-over, and host 0 has the least.
// Their retries wait at a second gate.
#include <fmt/format.h>
#include <sys/resource.h>
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <deque>
#include <filesystem>
#include <fstream>
#include <string>
#include <thread>
#include <utility>

#include "../../support/call_closure.hpp"
#include "relay/relay.hpp"

namespace {

using relay::Status;

constexpr std::uint64_t keys = 1000;
constexpr std::uint64_t large_entries = 24 << 20;
constexpr std::uint64_t slices = 96;

void limit_room(rlim_t bytes) {
  rlim_t pages = 0;
  std::ifstream{"/proc/self/statm"} >> pages;
  const rlimit limit{bytes == RLIM_INFINITY ? bytes : pages * ::sysconf(_SC_PAGESIZE) + bytes,
                     RLIM_INFINITY};
  ::setrlimit(RLIMIT_AS, &limit);
}

struct EarlierStage {
  EarlierStage(const relay::Job& job, std::uint64_t entries, relay::Checkpoints& checkpoints)
      : updates(job), table(updates, entries), state(checkpoints, updates) {}

  relay::Updates updates;
  relay::Array<std::uint64_t> table;
  relay::State state;
};

std::deque<relay::Checkpoints> named(int count) {
  std::deque<relay::Checkpoints> all;
  for (int number = 0; number < count; ++number)
    all.emplace_back(relay::CheckpointOptions{.name = std::to_string(number)});
  return all;
}

class Program {
 public:
  Program(std::filesystem::path gates, std::string story)
      : gates_(std::move(gates)), story_(std::move(story)) {}

  int run() {
    const bool is_small = story_ == "last-commit" || story_ == "careless" || story_ == "afterwards";
    const auto failure = job_.run_with_recovery([&](relay::Job& /*job*/) {
      if (is_small) return count();
      limit_room(RLIM_INFINITY);
      if (job_.generation() > 0) fmt::print("holds {} {}\n", job_.generation(), grown_kib());
      const Status status = fill();
      if (host_ < 3) limit_room(host_ == 0 ? 12 << 20 : 24 << 20);
      return status;
    });
    limit_room(RLIM_INFINITY);
    if (story_ == "afterwards") {
      wait_at_gate();
      if (relay::Collectives{job_}.barrier() == Status::failed) return 1;
    }
    if (failure) fmt::print("failed: {}\n", failure->message);
    if (!failure) fmt::print("kept {} in generation {}\n", kept_, job_.generation());
    return failure ? 1 : 0;
  }

 private:
  bool is_gate_shut(const char* moment) const {
    return std::filesystem::exists(gates_ / fmt::format("{}-1-{}", moment, launch_rank_));
  }

  void wait_at_gate() {
    if (job_.generation() > 0) return;
    held_at_gate_ = checkpoints_.held_bytes();
    fmt::print("held making 1\n");
    while (is_gate_shut("making")) std::this_thread::sleep_for(std::chrono::milliseconds{10});
  }

  std::size_t grown_kib() const {
    return (std::max(checkpoints_.held_bytes(), held_at_gate_) - held_at_gate_) >> 10;
  }

  Status count() {
    relay::Updates updates{job_};
    relay::HashMap<std::uint64_t, int> counts{updates};
    relay::State state{checkpoints_, updates};
    if (state.restore() == Status::failed) return Status::failed;
    while (state.phase() < 2) {
      if (state.phase() == 1 && story_ != "afterwards") wait_at_gate();
      for (std::uint64_t key = job_.rank(); key < keys; key += job_.size()) counts.add(key, 1);
      if (state.commit() == Status::failed && story_ != "careless") return Status::failed;
    }
    kept_ = counts.local().size();
    return Status::done;
  }

  Status wait_in_a_retry() {
    while (job_.generation() > 0 && is_gate_shut("retrying")) {
      if (job_.failure()) return Status::failed;
      std::this_thread::sleep_for(std::chrono::milliseconds{10});
    }
    return Status::done;
  }

  Status fill() {
    if (relay::Collectives{job_}.barrier() == Status::failed) return Status::failed;
    const std::uint64_t entries = large_entries / (earlier_checkpoints_.size() + 1);
    std::deque<EarlierStage> earlier;
    for (relay::Checkpoints& checkpoints : earlier_checkpoints_) {
      relay::State& state = earlier.emplace_back(job_, entries, checkpoints).state;
      if (state.run(1, [](std::uint64_t) {}) == Status::failed) return Status::failed;
    }
    relay::Updates updates{job_};
    relay::Array<std::uint64_t> table{updates, entries};
    relay::State state{checkpoints_, updates};
    const auto noise = [is_zero = story_.ends_with("zeros")](std::uint64_t index) {
      return is_zero ? 0 : relay::detail::hash_key(index + 1);
    };
    if (story_ == "first-phase") table.local().fill(noise);
    if (state.restore() == Status::failed) return Status::failed;
    if (wait_in_a_retry() == Status::failed) return Status::failed;
    if (story_ != "first-phase") {
      if (state.run(1, [&](std::uint64_t) { table.local().fill(noise); }) == Status::failed)
        return Status::failed;
      wait_at_gate();
      if (job_.failure()) return Status::failed;
      if (state.run(2, [](std::uint64_t) {}) == Status::failed) return Status::failed;
    } else {
      const auto make = [&](std::uint64_t /*round*/, std::uint64_t slice) {
        if (slice >= 4 * static_cast<std::uint64_t>(job_.size())) wait_at_gate();
        table.add(slice, 1);
      };
      if (state.run_resumable(relay::Until{1}, slices, call_closure, make) == Status::failed)
        return Status::failed;
    }
    kept_ = table.local().size();
    for (const EarlierStage& stage : earlier) kept_ += stage.table.local().size();
    return Status::done;
  }

  std::filesystem::path gates_;
  std::string story_;
  relay::Job job_ = relay::Job::join();
  relay::Rank launch_rank_ = job_.launch_rank(job_.rank());
  int host_ = job_.node_of(job_.rank());
  std::deque<relay::Checkpoints> earlier_checkpoints_ = named(story_ == "many-zeros" ? 7 : 0);
  relay::Checkpoints checkpoints_{{.name = "last"}};
  std::size_t held_at_gate_ = 0;
  std::uint64_t kept_ = 0;
};

}  // namespace

int main(int /*argc*/, char** argv) {
  static_cast<void>(std::setvbuf(stdout, nullptr, _IOLBF, 0));
  try {
    return Program{argv[1], argv[2]}.run();
  } catch (const std::exception& error) {
    std::printf("threw: %s\n", error.what());
    return 2;
  }
}
