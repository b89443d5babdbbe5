#include "route/tree.hpp"

#include <algorithm>

namespace relay {
namespace {

// So many sockets are written in a row in about the time of one crossing of the network.
constexpr int fan_out = 16;
// A branch with so few nodes below its first needs no further level, which each wave would cross
// twice. So two levels reach 529 nodes. See journal/2221-what-a-restore-waits-for.md.
constexpr int most_leaves = 2 * fan_out;

/// Nodes from `first` up to `end`. The first is the parent of the rest, which lie in up to
/// `fan_out` branches of their own or are leaves. So the witnesses are spread evenly over the job.
struct Branch {
  int first = 0;
  int end = 0;

  int child_count() const {
    const int rest = end - first - 1;
    return first > 0 && rest <= most_leaves ? rest : std::min(rest, fan_out);
  }
  Branch child(int index) const { return {start_of(index), start_of(index + 1)}; }
  int start_of(int index) const { return first + 1 + (end - first - 1) * index / child_count(); }
};

}  // namespace

TreePosition tree_position(const Shape& shape, Rank rank) {
  const int node = shape.node_of(rank);
  const int index = shape.local_index(rank);
  const auto local_ranks = shape.ranks_on(node);

  TreePosition position;
  position.is_tree_deep = shape.node_count() > fan_out + 1;
  if (index > 0) {
    position.parent = local_ranks[(index - 1) / fan_out];
  } else {
    const auto head_of = [&](Branch branch) { return shape.ranks_on(branch.first).front(); };
    Branch branch{0, shape.node_count()};
    int depth = 0;
    for (; branch.first != node; ++depth) {
      position.parent = head_of(branch);
      int child = 0;
      while (branch.child(child).end <= node) ++child;
      branch = branch.child(child);
    }
    for (int child = 0; child < branch.child_count(); ++child) {
      position.children.push_back(head_of(branch.child(child)));
    }
    position.is_witness = depth <= 1;
    position.witness_children = depth == 0 ? position.children.size() : 0;
  }
  const int first = index * fan_out + 1;
  const int end = std::min(first + fan_out, static_cast<int>(local_ranks.size()));
  for (int child = first; child < end; ++child) position.children.push_back(local_ranks[child]);
  return position;
}

}  // namespace relay
