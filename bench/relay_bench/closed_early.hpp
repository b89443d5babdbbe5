// The run of --close-early: in each epoch a process pushes to one target until it is first refused,
// and then closes. It shows whether the later hops go on waiting for the item that never comes.
#pragma once

#include <cstdint>
#include <optional>

#include "relay_bench/timed_run.hpp"

namespace bench {

/// As run_timed_epochs().
TimedRun run_closed_early(const relay::Job& job, const Settings& settings,
                          std::optional<std::uint64_t>& seed);

}  // namespace bench
