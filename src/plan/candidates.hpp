// The grids that are worth a closer look for a shape, in tiers by their use of the network.
#pragma once

#include <optional>
#include <vector>

#include "route/lineup.hpp"

namespace relay {

struct Candidate {
  int hops = 0;
  Borders borders;
};

/// Candidates that cross the network about equally often.
struct Tier {
  /// The most on any route.
  int network_crossings = 0;
  /// Those with fewer hops come first.
  std::vector<Candidate> candidates;
};

/// The best tier comes first. Leaves out grids that are sure to pass `max_neighbours`, or
/// whose groups alone would pass `max_in_group`.
std::vector<Tier> candidate_tiers(const Lineup& lineup, int node_count, std::optional<int> hops,
                                  int max_neighbours, int max_in_group);

}  // namespace relay
