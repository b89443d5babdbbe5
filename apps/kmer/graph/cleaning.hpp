// Removes the traces of sequencing errors from the graph.
//
// A unitig is *short* if the rules call it so. One is *stronger* than another if its mean count
// is higher; in a tie, if it is longer; and then if its text sorts first. One *outweighs* another
// if it is stronger, and the other's mean count is at most a given ratio of its own.
// A round removes, at once:
// - every *tip*: a short unitig with no edge at one end, whose other end has edges and shares its
//   side of the junction with a unitig that outweighs it;
// - every other short unitig that is the weak arm of a *bubble*: a short one that outweighs it runs
//   between the same sides of the same two junctions.
// What remains is compacted again. Rounds repeat until one removes nothing.
#pragma once

#include <cstdint>

#include "graph/segments.hpp"
#include "team/team.hpp"

namespace kmer {

struct CleaningRules {
  /// At most 1. It counts to six decimals.
  double ratio = 0;
  /// The most k-mers in a short tip, and in a short arm of a bubble.
  std::uint64_t tip_kmers = 0;
  std::uint64_t bubble_kmers = 0;
};

/// For the whole job.
struct Cleaning {
  std::uint64_t tips = 0;
  std::uint64_t bubbles = 0;
  std::uint64_t rounds = 0;
};

/// Collective. Takes and leaves unitigs as compact() spells them.
Cleaning clean(Team& team, Segments& unitigs, const CleaningRules& rules);

}  // namespace kmer
