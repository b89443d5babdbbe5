// Verifies the timed epochs and adds up the whole job's figures.
#pragma once

#include <cstddef>
#include <cstdint>

#include "common/clock.hpp"
#include "common/job_failed.hpp"
#include "relay_bench/settings.hpp"
#include "relay_bench/timed_run.hpp"
#include "workload/wait_histogram.hpp"

namespace bench {

/// `verified` is known everywhere, and the rest in rank 0.
struct Figures {
  /// This process's own.
  Clock::time_point first_push;
  bool verified = false;
  Seconds duration{0};
  std::uint64_t updates = 0;
  std::uint64_t max_intake = 0;  ///< The updates that the busiest target took.
  std::uint64_t wire_bytes = 0;
  std::size_t max_bytes_per_process = 0;
  std::uint64_t table_keys = 0;  ///< Under --kmers, in the whole job.
  std::uint64_t max_table_bytes = 0;
  int max_neighbours = 0;
  int hops = 0;
  WaitHistogram waits;
};

/// Says on standard error what is wrong, if anything is. Throws JobFailed.
Figures verify_and_add_up(relay::Collectives& all, const Settings& settings, const TimedRun& run,
                          bool is_right);

/// Gives `is_right`. Call it before the collectives are made, so that one conveyor exists at a
/// time.
bool got_exactly_its_items(const relay::Job& job, const Settings& settings, const TimedRun& run);

}  // namespace bench
