// What the inputs held when the job first saw them. Every process keeps this, whether or not it has
// them, so a host that comes back with an old or empty disk can't change what is counted.
#pragma once

#include <cstdint>
#include <vector>

#include "crew/collectives.hpp"
#include "team/team.hpp"

namespace kmer {

struct FirstContent {
  /// Collective. Tells the newcomers.
  void share(Team& team) {
    for (std::vector<std::uint64_t>* const known : {&fingerprints, &digests, &views}) {
      const relay::Rank giver = least_of(team, known->empty() ? team.size() : team.rank());
      if (giver < team.size())
        *known = result_of(team, team.collectives().broadcast(*known, giver));
    }
  }

  /// Each has one for every input, or none if no attempt has come so far.
  std::vector<std::uint64_t> fingerprints;
  std::vector<std::uint64_t> digests;
  /// Sorted. Each stands for the very files that one of the job's first processes saw.
  std::vector<std::uint64_t> views;
};

}  // namespace kmer
