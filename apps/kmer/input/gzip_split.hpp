// Lets many processes read one ordinary gzipped file, which has no index.
#pragma once

#include <optional>

#include "input/shares.hpp"
#include "reads/inflater.hpp"
#include "team/team.hpp"

namespace kmer {

/// Collective. Turns this process's range, if it has one, into a share and adds that to `shares`.
/// Returns false everywhere, and adds nothing, if any range can't be entered or is damaged.
bool enter_gzip_ranges(Team& team, const Pool& pool, const std::optional<Range>& range,
                       std::vector<Share>& shares);

/// Collective, once those shares have been read. Returns at the pool's first process the first
/// place, if any, in whose range a member ends that does not match its checksum.
std::optional<int> find_bad_checksum(Team& team, const Pool& pool, const Checksums& own);

}  // namespace kmer
