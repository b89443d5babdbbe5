#include "route/shape.hpp"

#include <algorithm>
#include <utility>

namespace relay {

Shape::Shape(std::vector<int> node_of_rank, std::span<const Rank> launch_ranks)
    : node_of_rank_(std::move(node_of_rank)) {
  for (Rank rank = 0; rank < size(); ++rank) {
    if (node_of(rank) >= node_count()) ranks_on_node_.resize(node_of(rank) + 1);
    ranks_on_node_[node_of(rank)].push_back(rank);
  }
  for (const std::vector<Rank>& ranks : ranks_on_node_) {
    launch_rank_of_node_.push_back(launch_ranks.empty() ? ranks[0] : launch_ranks[ranks[0]]);
  }
}

Shape Shape::of_widths(std::span<const int> widths) {
  std::vector<int> node_of_rank;
  int node = 0;
  for (const int width : widths) node_of_rank.insert(node_of_rank.end(), width, node++);
  return Shape{std::move(node_of_rank)};
}

Shape Shape::even(int size, int node_count) {
  std::vector<int> widths(node_count, size / node_count);
  for (int node = 0; node < size % node_count; ++node) ++widths[node];
  return of_widths(widths);
}

int Shape::local_index(Rank rank) const {
  const auto ranks = ranks_on(node_of(rank));
  return static_cast<int>(std::lower_bound(ranks.begin(), ranks.end(), rank) - ranks.begin());
}

}  // namespace relay
