// Makes attempts until one succeeds: after a loss the survivors regroup and start again from the
// input, and an error in any process stops all of them with one message.
#pragma once

#include "relay/job.hpp"
#include "settings.hpp"

namespace kmer {

/// True if the output has been published.
bool run_with_recovery(relay::Job& job, const Settings& settings);

}  // namespace kmer
