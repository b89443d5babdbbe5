// A digest of a file's reads that does not depend on how they are written down.
#pragma once

#include <cstdint>

#include "reads/input_file.hpp"
#include "team/team.hpp"

namespace kmer {

/// Of the reads' names up to a blank, and of their bases in upper case with T for U, in any order.
/// Throws Malformed.
std::uint64_t digest_reads(Team& team, const InputFile& input);

}  // namespace kmer
