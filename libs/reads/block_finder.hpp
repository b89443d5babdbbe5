// Finds where a block starts in the middle of a gzipped file. Nothing marks the place, so this
// tries every bit until what follows looks like a block's header and inflates to text.
#pragma once

#include <cstdint>
#include <optional>

#include "crew/attendant.hpp"
#include "reads/file.hpp"

namespace relay::reads {

/// A bit at or soon after byte `offset`. It is a guess, if a very good one: only inflating up to it
/// proves it. Finds only blocks with codes of their own, which is nearly all in a file of reads.
std::optional<std::uint64_t> guess_block_start(crew::Attendant& attendant, const File& file,
                                               std::uint64_t offset);

}  // namespace relay::reads
