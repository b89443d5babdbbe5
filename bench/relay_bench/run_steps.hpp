// The steps around a timed loop, which all kinds of run share. All throw JobFailed.
#pragma once

#include <cstdint>
#include <optional>
#include <random>

#include "common/job_failed.hpp"
#include "relay/conveyor.hpp"
#include "relay_bench/output.hpp"
#include "relay_bench/progress.hpp"
#include "relay_bench/timed_run.hpp"
#include "workload/stream.hpp"

namespace bench {

/// Returns rank 0's seed. As `done` is global, this epoch is also the barrier before the clock.
template <typename Item>
std::uint64_t share_seed(relay::Conveyor<Item>& conveyor, std::uint64_t proposal) {
  const relay::Job& job = conveyor.job();
  relay::Rank uninformed = job.rank() == 0 ? job.size() : 0;
  std::uint64_t seed = proposal;
  Item message{};
  message.words[0] = proposal;
  conveyor.begin();
  while (still_working(conveyor, uninformed == 0)) {
    while (uninformed > 0 && conveyor.push(uninformed - 1, message)) --uninformed;
    while (auto arrival = conveyor.pull()) seed = arrival->item.words[0];
  }
  return seed;
}

/// Rank 0 picks a seed if it has none, and prints the heading.
template <typename Item>
void agree_on_seed(relay::Conveyor<Item>& conveyor, const Settings& settings,
                   std::optional<std::uint64_t>& seed) {
  if (conveyor.job().rank() == 0) {
    if (!seed) seed = std::random_device{}();
    print_heading(conveyor.job(), settings, *seed);
  }
  seed = share_seed(conveyor, seed.value_or(0));
}

/// `run_epoch` returns the tally of what it pulled, and `carrier` has the statistics.
void time_epochs(const auto& carrier, const Settings& settings, Progress& progress,
                 TimedRun& result, auto run_epoch) {
  const std::uint64_t wire_bytes_before = carrier.statistics().wire_bytes;
  result.first_push = Clock::now();
  for (std::uint64_t epoch = 0; epoch < settings.epochs; ++epoch) {
    progress.begin_epoch();
    result.got += run_epoch();
  }
  result.last_done = Clock::now();
  result.statistics = carrier.statistics();
  result.statistics.wire_bytes -= wire_bytes_before;
}

/// Where processes share cores, an early start on verification would delay the others' `done`.
/// Nothing should arrive meanwhile, so whatever does is added to `got`, and spoils it.
template <typename Item>
void wait_for_the_others(relay::Conveyor<Item>& conveyor, Tally& got) {
  conveyor.begin();
  while (still_working(conveyor, true)) {
    while (auto stray = conveyor.pull()) got.note(stray->item.key());
  }
}

/// In parts, so that a loss meanwhile is noticed as soon as it would be by advance().
void replay_in_parts(const relay::Job& job, KeyStream keys, auto replay) {
  constexpr std::uint64_t part_items = 1 << 18;
  while (!keys.empty()) {
    if (auto failure = job.failure()) throw JobFailed(*failure);
    replay(keys.take(part_items));
  }
}

}  // namespace bench
