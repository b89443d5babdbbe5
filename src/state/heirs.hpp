// The processes that a repair may give something to hold. They take turns.
#pragma once

#include <cstddef>
#include <deque>
#include <span>
#include <vector>

#include "relay/base/rank.hpp"
#include "state/tolerance.hpp"

namespace relay::state {

class Heirs {
 public:
  /// If all heirs are on one node, each launcher counts as a node, or else each process. Each
  /// planner begins the turns at another place.
  Heirs(std::span<const int> node_of_rank, std::span<const int> launcher_of_rank,
        std::vector<bool> is_heir, int copies, Rank planner);

  bool empty() const { return in_turn_.empty(); }
  std::size_t node_count() const { return node_count_; }
  int node_of(Rank rank) const { return node_of_[rank]; }

  /// Those to add, so that the heirs' copies of a shard have the tolerance of their number, on as
  /// many nodes and launchers as can be.
  std::vector<Rank> top_up(std::span<const Rank> holders);
  /// For the next two.
  Spread start_stripe(int rows) const;
  /// One of the holders that is an heir on a node with room, or nobody. It takes that node.
  Rank keep_one(std::span<const Rank> holders, Spread& stripe) const;
  /// The next heir on a node with room, or nobody. It takes that node.
  Rank add_one(Spread& stripe);
  /// The next to work out blocks for others.
  Rank next_rebuilder() { return in_turn_[rebuilders_turn_++ % in_turn_.size()]; }
  /// From now on, add_one() takes the heirs among those that hold no block first, until they have
  /// their share of so many. A replacement has the room of the process that it replaces, which the
  /// others lack.
  void favour(std::span<const Rank> ranks_without_blocks, std::size_t blocks);

 private:
  Rank next() { return in_turn_[turn_++ % in_turn_.size()]; }
  bool try_to_take(Rank rank, Spread& stripe) const;

  std::vector<int> node_of_;
  /// By node: how many of the heirs' nodes come before it.
  std::vector<int> place_of_node_;
  Tolerance tolerance_;
  std::vector<int> launcher_of_;
  std::vector<bool> is_heir_;
  std::vector<Rank> in_turn_;
  /// Each once for every block that it has room for.
  std::deque<Rank> favoured_;
  std::size_t node_count_ = 0;
  std::size_t launcher_count_ = 0;
  std::size_t turn_ = 0;
  std::size_t rebuilders_turn_ = 0;
  /// For top_up(), which is called for every shard.
  std::vector<Rank> ranks_counted_;
  std::vector<int> launchers_counted_;
};

}  // namespace relay::state
