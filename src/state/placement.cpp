#include "state/placement.hpp"

#include <algorithm>
#include <numeric>

#include "state/store.hpp"

namespace relay::state {

std::vector<std::vector<Rank>> place_copies(std::span<const int> node_of_rank, Rank origin,
                                            int copies) {
  std::vector<int> node_of(node_of_rank.begin(), node_of_rank.end());
  if (std::ranges::max(node_of) == 0) std::iota(node_of.begin(), node_of.end(), 0);
  const int nodes = std::ranges::max(node_of) + 1;
  const int home = node_of[origin];

  std::vector<Rank> others;
  for (Rank rank = 0; rank < std::ssize(node_of); ++rank) {
    if (node_of[rank] != home) others.push_back(rank);
  }
  std::ranges::stable_sort(others, {},
                           [&](Rank rank) { return (node_of[rank] - home + nodes) % nodes; });

  // A node's processes take the others in turn, so a node gets copies in proportion to its size.
  const std::size_t turn = std::count(node_of.begin(), node_of.begin() + origin, home);
  const std::size_t home_size = node_of.size() - others.size();
  std::vector<std::vector<Rank>> by_shard(shards_per_part);
  for (std::size_t shard = 0; shard < shards_per_part; ++shard) {
    std::vector<Rank>& holders = by_shard[shard];
    std::size_t next = turn + shard * home_size;
    while (std::ssize(holders) < std::min(copies, nodes - 1)) {
      const Rank candidate = others[next % others.size()];
      const bool is_node_taken = std::ranges::any_of(
          holders, [&](Rank holder) { return node_of[holder] == node_of[candidate]; });
      if (!is_node_taken) holders.push_back(candidate);
      next += is_node_taken ? 1 : home_size;
    }
  }
  return by_shard;
}

std::vector<Rank> order_makers(std::span<const int> node_of_rank) {
  std::vector<int> seen_by_node(std::ranges::max(node_of_rank) + 1);
  std::vector<int> place_in_node;
  for (const int node : node_of_rank) place_in_node.push_back(seen_by_node[node]++);
  std::vector<Rank> ranks(node_of_rank.size());
  std::iota(ranks.begin(), ranks.end(), 0);
  std::ranges::stable_sort(ranks, {}, [&](Rank rank) { return place_in_node[rank]; });
  return ranks;
}

}  // namespace relay::state
