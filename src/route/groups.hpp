// A partition of the ranks into the groups that a grid is built on. Normally a group is a node.
#pragma once

#include <memory>
#include <vector>

#include "route/lineup.hpp"

namespace relay {

/// A process, as the grid knows it.
struct Seat {
  int group = 0;
  int member = 0;

  bool operator==(const Seat&) const = default;
};

/// Both ends are included.
struct GroupRange {
  int first = 0;
  int last = 0;
};

/// What can be told of a partition without a look at each process.
struct GroupsSummary {
  int count = 0;
  int min_width = 0;
  int max_width = 0;
  /// A mixed group has members on several nodes, so a hop within it may cross the network.
  int mixed_groups = 0;
  int ranks_in_mixed_groups = 0;
};

GroupsSummary summarize(const Lineup& lineup, const Borders& borders);

class Groups {
 public:
  Groups(std::shared_ptr<const Lineup> lineup, Borders borders);

  const GroupsSummary& summary() const { return summary_; }
  int count() const { return summary_.count; }
  int job_size() const { return lineup_->size(); }
  Stretch places_of(int group) const { return {borders_[group], borders_[group + 1]}; }
  int width_of(int group) const { return places_of(group).width(); }

  int place_of(Seat seat) const { return borders_[seat.group] + seat.member; }
  Seat seat_at(int place) const { return {group_at_[place], place - borders_[group_at_[place]]}; }
  Rank rank_of(Seat seat) const { return lineup_->rank_at(place_of(seat)); }
  Seat seat_of(Rank rank) const { return seat_at(lineup_->place_of(rank)); }

  Stretch node_of(Seat seat) const { return lineup_->node_at(place_of(seat)); }
  /// The groups that have a member on the node.
  GroupRange groups_on(Stretch node) const {
    return {group_at_[node.begin], group_at_[node.end - 1]};
  }

 private:
  std::shared_ptr<const Lineup> lineup_;
  Borders borders_;
  GroupsSummary summary_;
  std::vector<int> group_at_;
};

}  // namespace relay
