// The endgame's tree reaches every rank, and leaves each node by one edge.
#include "route/tree.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "sample_shapes.hpp"

namespace relay {
namespace {

std::vector<Shape> shapes() {
  auto all = samples::small_shapes();
  all.push_back(samples::uniform(1000, 16));
  all.push_back(samples::two_widths(1, 2000, 1500, 1));
  return all;
}

TEST(Tree, ReachesEveryRankOnceFromTheRootAndChildrenKnowTheirParent) {
  for (const Shape& shape : shapes()) {
    SCOPED_TRACE(samples::describe(shape));
    std::vector<Rank> reached{shape.ranks_on(0).front()};
    ASSERT_EQ(tree_position(shape, reached.front()).parent, std::nullopt);
    for (int next = 0; next < std::ssize(reached) && next < shape.size(); ++next) {
      for (const Rank child : tree_position(shape, reached[next]).children) {
        ASSERT_EQ(tree_position(shape, child).parent, reached[next]);
        reached.push_back(child);
      }
    }
    std::sort(reached.begin(), reached.end());
    ASSERT_EQ(std::adjacent_find(reached.begin(), reached.end()), reached.end());
    ASSERT_EQ(std::ssize(reached), shape.size());
  }
}

TEST(Tree, LeavesEachNodeButTheRootsByOneEdge) {
  for (const Shape& shape : shapes()) {
    std::vector<int> edges_out(shape.node_count());
    for (Rank rank = 0; rank < shape.size(); ++rank) {
      const auto parent = tree_position(shape, rank).parent;
      if (parent && !shape.share_node(rank, *parent)) ++edges_out[shape.node_of(rank)];
    }
    std::vector<int> expected(shape.node_count(), 1);
    expected.front() = 0;
    ASSERT_EQ(edges_out, expected) << samples::describe(shape);
  }
}

TEST(Tree, TheWitnessesAreTheRootAndItsChildrenOnOtherNodes) {
  for (const Shape& shape : shapes()) {
    const Rank root = shape.ranks_on(0).front();
    for (Rank rank = 0; rank < shape.size(); ++rank) {
      const TreePosition position = tree_position(shape, rank);
      const bool is_remote_child = position.parent == root && !shape.share_node(rank, root);
      ASSERT_EQ(position.is_witness, rank == root || is_remote_child);
      ASSERT_EQ(position.witness_children, rank == root ? std::min(shape.node_count() - 1, 16) : 0);
    }
  }
}

TEST(Tree, EverySixteenthOfTheNodesHasAWitness) {
  const Shape shape = samples::uniform(256, 1);
  std::vector<int> witnesses(16);
  for (Rank rank = 0; rank < shape.size(); ++rank) {
    witnesses[rank / 16] += tree_position(shape, rank).is_witness ? 1 : 0;
  }
  EXPECT_EQ(std::ranges::count(witnesses, 0), 0);
}

TEST(Tree, FiveHundredNodesAreWithinTwoCrossingsOfTheRoot) {
  const Shape shape = samples::uniform(500, 1);
  for (Rank rank = 1; rank < shape.size(); ++rank) {
    const TreePosition position = tree_position(shape, rank);
    ASSERT_TRUE(tree_position(shape, position.parent.value()).is_witness) << rank;
    ASSERT_LE(position.children.size(), 32U);
  }
}

TEST(Tree, ListsChildrenOnOtherNodesFirst) {
  const std::vector<Rank> expected{3, 6, 1, 2};
  EXPECT_EQ(tree_position(samples::uniform(3, 3), 0).children, expected);
}

}  // namespace
}  // namespace relay
