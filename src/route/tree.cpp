#include "route/tree.hpp"

#include <algorithm>

namespace relay {
namespace {

// Two levels reach 273 nodes and three reach 4,369, while no process writes to more than 16
// sockets in a row.
constexpr int fan_out = 16;

int parent_index(int index) {
  return (index - 1) / fan_out;
}

template <typename Visit>
void for_each_child_index(int index, int count, Visit visit) {
  const int first = index * fan_out + 1;
  for (int child = first; child < std::min(first + fan_out, count); ++child) visit(child);
}

}  // namespace

TreePosition tree_position(const Shape& shape, Rank rank) {
  const int node = shape.node_of(rank);
  const int index = shape.local_index(rank);
  const auto local_ranks = shape.ranks_on(node);
  const auto head_of = [&](int any_node) { return shape.ranks_on(any_node).front(); };

  TreePosition position;
  if (index > 0) {
    position.parent = local_ranks[parent_index(index)];
  } else {
    if (node > 0) position.parent = head_of(parent_index(node));
    for_each_child_index(node, shape.node_count(),
                         [&](int child) { position.children.push_back(head_of(child)); });
  }
  for_each_child_index(index, static_cast<int>(local_ranks.size()),
                       [&](int child) { position.children.push_back(local_ranks[child]); });
  return position;
}

}  // namespace relay
