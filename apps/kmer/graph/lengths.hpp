// The usual figures on the lengths of all unitigs.
#pragma once

#include <cstdint>

#include "graph/segments.hpp"
#include "team/team.hpp"

namespace kmer {

struct Lengths {
  std::uint64_t unitigs = 0;
  std::uint64_t bases = 0;
  /// Half of all bases are in unitigs at least this long.
  std::uint64_t n50 = 0;
  std::uint64_t longest = 0;
};

/// Collective. Only the lead gets the figures.
Lengths measure(Team& team, const Segments& unitigs);

}  // namespace kmer
