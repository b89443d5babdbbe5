// The job's ranks in one row: node by node, the widest nodes first. A position in it is a *place*.
// Groups are stretches of this row, so "on my node" and "in my group" are both ranges of places.
#pragma once

#include <algorithm>
#include <vector>

#include "route/shape.hpp"

namespace relay {

/// The places from `begin` up to, but not including, `end`.
struct Stretch {
  int begin = 0;
  int end = 0;

  int width() const { return end - begin; }
  bool contains(int place) const { return begin <= place && place < end; }
  int overlap(Stretch other) const {
    return std::max(0, std::min(end, other.end) - std::max(begin, other.begin));
  }
};

/// The places at which groups begin, in ascending order, and then the job's size.
using Borders = std::vector<int>;

class Lineup {
 public:
  explicit Lineup(const Shape& shape);

  int size() const { return static_cast<int>(rank_at_.size()); }
  Rank rank_at(int place) const { return rank_at_[place]; }
  int place_of(Rank rank) const { return place_of_[rank]; }
  /// The node that holds this place.
  Stretch node_at(int place) const { return node_at_[place]; }
  bool is_one_node(Stretch stretch) const { return stretch.end <= node_at(stretch.begin).end; }

  /// Makes each node a group, except that one wider than `max_width` is split, and that those
  /// narrower than `min_width` are pooled. The pool is cut evenly into groups of `min_width` or a
  /// little more; if it is too small for one, it takes in the narrowest of the other nodes.
  Borders cut_by_node(int min_width, int max_width) const;
  /// Pools every node.
  Borders cut_evenly(int min_width) const;

 private:
  std::vector<Rank> rank_at_;
  std::vector<int> place_of_;
  std::vector<Stretch> node_at_;
};

}  // namespace relay
