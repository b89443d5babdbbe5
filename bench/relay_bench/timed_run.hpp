// One process's part in the timed epochs, from making the conveyor to destroying it.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "common/clock.hpp"
#include "relay/base/statistics.hpp"
#include "relay/job.hpp"
#include "relay_bench/settings.hpp"
#include "workload/tally.hpp"
#include "workload/wait_histogram.hpp"

namespace bench {

struct TimedRun {
  Clock::time_point first_push;
  Clock::time_point last_done;
  relay::Statistics statistics;  ///< Its wire_bytes cover the timed epochs only.
  int senders = 0;               ///< How many processes' updates the phase has.
  WaitHistogram waits;
  Tally got;
  std::vector<Tally> sent;  ///< By target.
  Tally replies;            ///< Under --batch, those that came back.
  Tally replies_due;
  std::uint64_t withheld = 0;    ///< Under --close-early, the items that were left unpushed.
  std::uint64_t table_keys = 0;  ///< Under --kmers.
  std::uint64_t table_bytes = 0;
};

/// Sets `seed` to rank 0's, which picks a fresh one if it has none. Throws JobFailed.
TimedRun run_timed_epochs(const relay::Job& job, const Settings& settings,
                          std::optional<std::uint64_t>& seed);

}  // namespace bench
