// Whom each process keeps an eye on and gossips with, whatever conveyors there are. The graph is
// sparse, has short paths, and stays in one piece when several processes or nodes drop out of it.
#pragma once

#include <vector>

#include "os/clock.hpp"
#include "route/shape.hpp"

namespace relay {

class Overlay {
 public:
  Overlay(const Shape& shape, Rank self);

  /// The ranks that this process calls: a few on its own node, and the next on each ring.
  std::vector<Rank> successors() const;

  /// A ring passes through every node once, in an order that differs between the processes of a
  /// node.
  int ring_count() const { return static_cast<int>(strides_.size()); }
  /// For `steps` from 1 to the number of other nodes.
  Rank along_ring(int ring, int steps) const;

  /// Whether this process looks further along a ring when its successor falls silent. After a
  /// partition that puts a clock on every unreachable node at once, not one timeout after another.
  bool is_scout() const;
  /// How long a host must be silent before it is probed, and before scouts look past it. Both take
  /// packets in proportion to the nodes, so in a very large job they would feed any congestion that
  /// had only made answers late.
  Duration hesitation(Duration timeout) const;

 private:
  const Shape& shape_;
  Rank self_;
  int local_index_;
  std::vector<int> strides_;
};

}  // namespace relay
