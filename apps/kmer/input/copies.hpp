// Makes sure that all processes read the same bytes, whether they share a file or have copies.
#pragma once

#include <cstdint>
#include <span>

#include "input/input_file.hpp"
#include "team/team.hpp"

namespace kmer {

/// Collective. It returns nowhere unless the inputs are the same everywhere. Copies are read in
/// full for that, each by the processes that see it. Files that all see are not read.
///
/// With `needs_digest` they are, and the result is a digest of all the content. Otherwise it is 0.
std::uint64_t compare_copies(Team& team, std::span<const InputFile> inputs, bool needs_digest);

}  // namespace kmer
