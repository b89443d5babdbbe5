#include "membership/overlay.hpp"

#include <gtest/gtest.h>

#include <set>

namespace relay {
namespace {

/// How many ranks news reaches from the last, over connections in either direction.
int reach(const Shape& shape, const std::set<Rank>& lost) {
  std::vector<std::vector<Rank>> neighbours(shape.size());
  for (Rank rank = 0; rank < shape.size(); ++rank) {
    for (const Rank successor : Overlay{shape, rank}.successors()) {
      neighbours[rank].push_back(successor);
      neighbours[successor].push_back(rank);
    }
  }
  std::vector<Rank> reached{shape.size() - 1};
  std::set<Rank> seen{reached.front()};
  for (std::size_t next = 0; next < reached.size(); ++next) {
    for (const Rank rank : neighbours[reached[next]]) {
      if (!lost.contains(rank) && seen.insert(rank).second) reached.push_back(rank);
    }
  }
  return static_cast<int>(reached.size());
}

TEST(Overlay, StaysInOnePieceWithoutAnyOneProcess) {
  for (const int nodes : {1, 2, 3, 7, 12, 36}) {
    const Shape shape = Shape::even(36, nodes);
    for (Rank lost = 0; lost + 1 < shape.size(); ++lost) {
      EXPECT_EQ(reach(shape, {lost}), shape.size() - 1) << nodes << " nodes, without " << lost;
    }
  }
}

TEST(Overlay, EachRingPassesThroughEveryOtherNode) {
  const Shape shape = Shape::even(50, 12);
  for (Rank rank = 0; rank < shape.size(); ++rank) {
    const Overlay overlay{shape, rank};
    for (int ring = 0; ring < overlay.ring_count(); ++ring) {
      std::set<int> nodes{shape.node_of(rank)};
      for (int steps = 1; steps < 12; ++steps)
        nodes.insert(shape.node_of(overlay.along_ring(ring, steps)));
      EXPECT_EQ(nodes.size(), 12u);
    }
  }
}

TEST(Overlay, IsSparseInALargeJob) {
  const Shape shape = Shape::even(16384, 1024);
  EXPECT_LE(Overlay(shape, 777).successors().size(), 8u);
}

}  // namespace
}  // namespace relay
