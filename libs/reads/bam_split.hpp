// Lets many processes read one BAM file, with or without an index. It exists only if has_htslib.
//
// BGZF can be entered at any block, but a record may begin anywhere in one. So each process guesses
// the first record of its range and of the next, and has htslib read from one to the other. The
// first range starts at the top of the file, so if all arrive exactly, all guesses are right.
// See journal/293-sharing-bam.md.
#pragma once

#include <optional>

#include "crew/attendant.hpp"
#include "reads/share.hpp"

namespace relay::reads {

/// Nothing if a guess fails or the range is damaged. Then no range of that file may be used.
std::optional<Share> survey_bam_range(crew::Attendant& attendant, const Range& range);

}  // namespace relay::reads
