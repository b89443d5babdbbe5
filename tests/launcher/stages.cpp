// Programs whose replacement starts at the top of main, where the others have long been.
// Launch rank 1 is killed once. Rank 0 prints each total.
//   samples  Three calls of run_with_recovery(), without a State.
//   after    One call with a State, and then one without.
//   setup    A broadcast, and then one call with a State.
//   stages   Two calls on one Checkpoints, which each end with an all_reduce.
#include <fmt/format.h>

#include <csignal>
#include <cstdint>
#include <cstdio>
#include <string_view>

#include "relay/relay.hpp"

namespace {

using relay::Status;

constexpr int keys = 1200;

void die_once(const relay::Job& job) {
  if (job.generation() == 0 && job.rank() == 1) (void)std::raise(SIGKILL);
}

void add_share(const relay::Job& job, relay::Array<long>& total, long amount) {
  for (int key = job.rank(); key < keys; key += job.size()) total.add(0, amount);
}

void print(relay::Array<long>& total) {
  if (const long* const sum = total.local().find(0)) fmt::print("total {}\n", *sum);
  (void)std::fflush(stdout);
}

bool count_sample(relay::Job& first, long amount, bool is_fatal) {
  return !first.run_with_recovery([&](relay::Job& job) {
    relay::Updates updates{job};
    relay::Array<long> total{updates, 1};
    if (is_fatal) die_once(job);
    add_share(job, total, amount);
    if (updates.finish() == Status::failed) return Status::failed;
    print(total);
    return Status::done;
  });
}

bool count_rounds(relay::Job& first, relay::Checkpoints& checkpoints, std::uint64_t end) {
  return !first.run_with_recovery([&](relay::Job& job) {
    relay::Updates updates{job};
    relay::Array<long> total{updates, 1};
    relay::State state{checkpoints, updates};
    const auto add = [&](std::uint64_t round) {
      if (round == 5) die_once(job);
      add_share(job, total, 1);
    };
    if (state.run(end, add) == Status::failed) return Status::failed;
    if (!relay::Collectives{job}.all_reduce(1L)) return Status::failed;
    print(total);
    return Status::done;
  });
}

bool run(std::string_view mode) {
  relay::Job job = relay::Job::join();
  if (mode == "samples")
    return count_sample(job, 1, false) && count_sample(job, 10, true) &&
           count_sample(job, 100, false);
  relay::Checkpoints checkpoints;
  if (mode == "after") return count_rounds(job, checkpoints, 4) && count_sample(job, 10, true);
  if (mode == "setup")
    return relay::Collectives{job}.broadcast(1L) && count_rounds(job, checkpoints, 8);
  return count_rounds(job, checkpoints, 4) && count_rounds(job, checkpoints, 8);
}

}  // namespace

int main(int argc, char** argv) try {
  return argc == 2 && run(argv[1]) ? 0 : 1;
} catch (const relay::NotAdmitted&) {
  return 0;
} catch (const std::exception& error) {
  (void)std::fputs(error.what(), stderr);
  return 1;
}
