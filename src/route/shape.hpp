// Which ranks run on which node. Any assignment is allowed, since a regroup leaves ragged ones.
#pragma once

#include <span>
#include <vector>

#include "relay/base/rank.hpp"

namespace relay {

class Shape {
 public:
  /// Nodes are numbered from 0, without gaps. By default no rank has changed since the launch.
  explicit Shape(std::vector<int> node_of_rank, std::span<const Rank> launch_ranks = {});

  /// Consecutive ranks share a node.
  static Shape of_widths(std::span<const int> widths);
  /// The same, with widths that differ by at most one, the wider nodes first.
  static Shape even(int size, int node_count);

  int size() const { return static_cast<int>(node_of_rank_.size()); }
  int node_count() const { return static_cast<int>(ranks_on_node_.size()); }
  int node_of(Rank rank) const { return node_of_rank_[rank]; }
  bool share_node(Rank one, Rank other) const { return node_of(one) == node_of(other); }
  /// In ascending order.
  std::span<const Rank> ranks_on(int node) const { return ranks_on_node_[node]; }
  /// The rank's position in ranks_on(node_of(rank)).
  int local_index(Rank rank) const;
  /// That of the node's first rank. It stays as other nodes come and go.
  Rank launch_rank_of(int node) const { return launch_rank_of_node_[node]; }

 private:
  std::vector<int> node_of_rank_;
  std::vector<std::vector<Rank>> ranks_on_node_;
  std::vector<Rank> launch_rank_of_node_;
};

}  // namespace relay
