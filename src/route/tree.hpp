// The tree over which the endgame sums its counts. It leaves each node by one edge.
#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "route/shape.hpp"

namespace relay {

struct TreePosition {
  /// Nothing at the root.
  std::optional<Rank> parent;
  /// Those on other nodes come first, so that news sets out on its longest paths first.
  std::vector<Rank> children;
  /// The *witnesses* are the root and its children on other nodes. They are the last to vote.
  bool is_witness = false;
  /// How many of the children, from the first on, are witnesses.
  std::size_t witness_children = 0;
  /// Some node of the job has no witness, and so is more than one crossing from the root.
  bool is_tree_deep = false;
};

TreePosition tree_position(const Shape& shape, Rank rank);

}  // namespace relay
