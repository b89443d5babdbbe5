// A digest of a file's reads that does not depend on how they are written down.
#pragma once

#include <cstdint>
#include <limits>

#include "input/input_file.hpp"

namespace kmer {

/// Of the reads' names up to a blank, and of their bases in upper case with T for U, in order. It
/// covers only the first `most_bytes` of those. Throws Malformed.
std::uint64_t digest_reads(const InputFile& input, const File& file, Team* team,
                           std::size_t most_bytes = std::numeric_limits<std::size_t>::max());

}  // namespace kmer
