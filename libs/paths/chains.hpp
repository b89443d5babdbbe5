// Tells each segment where it lies in its chain, wherever the others are. That takes three messages
// for a segment, and a number of epochs that grows with the logarithm of the longest chain.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "crew/crew.hpp"
#include "paths/port.hpp"

namespace relay::paths {

/// For each end of a segment, the end that it is to be joined to, if that exists. It names this one
/// in turn.
using Partners = std::array<Port, 2>;

struct Place {
  /// The outer end of the chain's first segment.
  Port head;
  std::uint64_t position : 62 = 0;
  /// Whether the segment's back is towards the head.
  bool is_flipped : 1 = false;
  /// Whether the chain is a cycle that was cut at the head.
  bool is_on_cycle : 1 = false;
};

/// Collective.
std::vector<Place> place_in_chains(crew::Crew& crew, std::vector<Partners> partners);

}  // namespace relay::paths
