// Runs the phase to an outcome: once, or with --recover again after each loss.
#pragma once

#include "relay/base/error.hpp"
#include "relay/job.hpp"
#include "relay_bench/outcome.hpp"
#include "relay_bench/settings.hpp"

namespace bench {

/// Leaves `job` at its latest generation.
Outcome attempt_phase(relay::Job& job, const Settings& settings);

/// The outcome of a process whose job never formed.
Outcome outcome_of(const relay::StartupError& error);

}  // namespace bench
