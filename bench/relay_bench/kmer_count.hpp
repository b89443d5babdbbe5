// The run of --kmers: counting {k-mer, 1} through a HashMap that starts empty and outgrows the
// cache.
#pragma once

#include <cstdint>
#include <optional>

#include "relay/job.hpp"
#include "relay_bench/settings.hpp"
#include "relay_bench/timed_run.hpp"

namespace bench {

/// As run_timed_epochs().
TimedRun run_kmer_count(const relay::Job& job, const Settings& settings,
                        std::optional<std::uint64_t>& seed);

}  // namespace bench
