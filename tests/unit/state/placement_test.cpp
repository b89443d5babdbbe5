#include "state/placement.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "state/store.hpp"

namespace relay::state {
namespace {

std::vector<int> nodes_of_sizes(const std::vector<int>& sizes) {
  std::vector<int> node_of;
  for (int node = 0; node < std::ssize(sizes); ++node)
    node_of.insert(node_of.end(), sizes[node], node);
  return node_of;
}

std::vector<std::size_t> shards_held(const std::vector<int>& node_of, int copies) {
  std::vector<std::size_t> held(node_of.size());
  for (Rank origin = 0; origin < std::ssize(node_of); ++origin) {
    for (const auto& holders : place_copies(node_of, origin, copies)) {
      for (const Rank holder : holders) ++held[holder];
    }
  }
  return held;
}

TEST(Placement, AShardAndItsCopiesAreAllOnDifferentNodes) {
  for (const auto& node_of :
       {nodes_of_sizes({4, 3}), nodes_of_sizes({16, 1, 1, 5}), std::vector{0, 1, 2, 0, 1, 2, 0}}) {
    const int nodes = std::ranges::max(node_of) + 1;
    for (int copies = 0; copies <= nodes; ++copies) {
      for (Rank origin = 0; origin < std::ssize(node_of); ++origin) {
        for (const auto& holders : place_copies(node_of, origin, copies)) {
          std::set used{node_of[origin]};
          for (const Rank holder : holders) EXPECT_TRUE(used.insert(node_of[holder]).second);
          EXPECT_EQ(std::ssize(holders), std::min(copies, nodes - 1));
        }
      }
    }
  }
}

TEST(Placement, OnEqualNodesAllHoldTheSame) {
  for (const auto& sizes : {std::vector(1, 5), std::vector(3, 4), std::vector(40, 16)}) {
    for (const std::size_t held : shards_held(nodes_of_sizes(sizes), 2)) {
      EXPECT_EQ(held, 2 * shards_per_part);
    }
  }
}

TEST(Placement, TheLastProcessOfANodeDoesNotGetAWholeNodesCopies) {
  std::vector sizes(20, 16);
  sizes[7] = 1;
  EXPECT_LE(std::ranges::max(shards_held(nodes_of_sizes(sizes), 1)), shards_per_part + 2);
}

}  // namespace
}  // namespace relay::state
