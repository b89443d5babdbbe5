// The run of --batch: a process sends a batch of requests, waits until each has been answered
// through a second conveyor, and repeats. It shows how soon part-filled blocks leave.
#pragma once

#include <cstdint>
#include <optional>

#include "relay_bench/timed_run.hpp"

namespace bench {

/// As run_timed_epochs().
TimedRun run_requests_and_replies(const relay::Job& job, const Settings& settings,
                                  std::optional<std::uint64_t>& seed);

}  // namespace bench
