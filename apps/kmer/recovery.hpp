// Makes attempts until one succeeds: after a loss the survivors regroup and start again from the
// input, and an error in any process stops all of them with one message.
#pragma once

#include "relay/job.hpp"
#include "settings.hpp"

namespace kmer {

/// Returns the exit code, which is 0 if the output has been published.
int run_with_recovery(relay::Job& job, const Settings& settings);

}  // namespace kmer
