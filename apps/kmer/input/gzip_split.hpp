// Lets many processes read one ordinary gzipped file, which has no index.
//
// A block may copy from the 32 KiB of text before it, which a process that starts in the middle
// does not know. So it first inflates its range twice, with two made-up windows that differ in
// every byte. Where the two results agree, the byte is real. Where they differ, the pair says from
// which byte of the window it was copied. Each process can then turn its predecessor's real window
// into its successor's at once, and all inflate for a third time, for real.
#pragma once

#include <optional>

#include "input/inflater.hpp"
#include "input/shares.hpp"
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
