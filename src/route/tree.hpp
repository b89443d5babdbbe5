// The tree over which the endgame sums its counts. It leaves each node by one edge.
#pragma once

#include <optional>
#include <vector>

#include "route/shape.hpp"

namespace relay {

struct TreePosition {
  /// Nothing at the root.
  std::optional<Rank> parent;
  /// Those on other nodes come first, so that news sets out on its longest paths first.
  std::vector<Rank> children;
};

TreePosition tree_position(const Shape& shape, Rank rank);

}  // namespace relay
