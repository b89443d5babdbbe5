#include "route/rank_tree.hpp"

#include <gtest/gtest.h>

#include <utility>
#include <vector>

namespace relay {
namespace {

TEST(RankTree, VisitsTheRanksInOrderOverFewLevelsAndChildren) {
  for (const int size : {1, 2, 16, 17, 255, 256, 257, 4096, 16'000, 65'536}) {
    Rank next = 0;
    std::vector<std::pair<Rank, int>> ranks_and_depths{{0, 0}};
    while (!ranks_and_depths.empty()) {
      const auto [rank, depth] = ranks_and_depths.back();
      ranks_and_depths.pop_back();
      ASSERT_EQ(rank, next++);
      ASSERT_LE(depth, 4);
      std::vector<Rank> children = RankTree{rank, size}.children;
      ASSERT_LE(children.size(), 60U);
      for (; !children.empty(); children.pop_back()) {
        ASSERT_EQ(RankTree(children.back(), size).parent, rank);
        ranks_and_depths.emplace_back(children.back(), depth + 1);
      }
    }
    EXPECT_EQ(next, size);
    EXPECT_FALSE(RankTree(0, size).parent);
  }
}

}  // namespace
}  // namespace relay
