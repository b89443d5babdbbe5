// Holds the grids' formulas against each other on any groups, not only those that a plan chooses.
#include "route/grid.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "sample_shapes.hpp"

namespace relay {
namespace {

/// Grids of two and three hops on groups that pay no heed to nodes.
std::vector<std::unique_ptr<Grid>> arbitrary_grids() {
  std::mt19937 random{4};
  std::vector<std::unique_ptr<Grid>> grids;
  for (int count = 0; count < 150; ++count) {
    const int size = 1 + static_cast<int>(random() % 60);
    const int widest = 1 + static_cast<int>(random() % 15);
    const auto lineup = std::make_shared<Lineup>(samples::ragged(size, random));
    Borders borders{0};
    while (borders.back() < size) {
      borders.push_back(std::min(size, borders.back() + 1 + static_cast<int>(random() % widest)));
    }
    for (const int hops : {2, 3}) grids.push_back(make_grid(hops, Groups{lineup, borders}));
  }
  return grids;
}

void check_journey(const Grid& grid, Journey journey) {
  Seat at = journey.sender;
  for (int hop = 0; hop < grid.hops(); ++hop) {
    const Step step = grid.step(hop, journey);
    ASSERT_EQ(std::ranges::count(grid.peers(hop, at), step.to), 1);
    ASSERT_EQ(std::ranges::count(grid.peers(hop, step.to), at), 1);
    ASSERT_LT(step.tag, grid.tag_count(hop, step.to.group));
    const auto named = grid.journey_of(hop, at, step.to, step.tag);
    ASSERT_TRUE(named && named->sender == journey.sender && named->target == journey.target);
    at = step.to;
  }
  ASSERT_EQ(at, journey.target);
}

void check_link_count(const Grid& grid, int hop, Seat seat) {
  const Groups& groups = grid.groups();
  LinkCount listed;
  for (const Seat peer : grid.peers(hop, seat)) {
    ++listed.total;
    if (groups.node_of(seat).contains(groups.place_of(peer))) ++listed.on_node;
    if (peer == seat) listed.to_itself = true;
  }
  const LinkCount counted = grid.links(hop, seat);
  ASSERT_EQ(counted.total, listed.total);
  ASSERT_EQ(counted.on_node, listed.on_node);
  ASSERT_EQ(counted.to_itself, listed.to_itself);
}

TEST(Grid, EveryStepFollowsALinkUnderATagThatNamesItsJourney) {
  for (const auto& grid : arbitrary_grids()) {
    const Groups& groups = grid->groups();
    for (Rank sender = 0; sender < groups.job_size(); ++sender) {
      for (Rank target = 0; target < groups.job_size(); ++target) {
        ASSERT_NO_FATAL_FAILURE(
            check_journey(*grid, {groups.seat_of(sender), groups.seat_of(target)}));
      }
    }
  }
}

TEST(Grid, CountsExactlyTheLinksThatItLists) {
  for (const auto& grid : arbitrary_grids()) {
    for (int hop = 0; hop < grid->hops(); ++hop) {
      for (Rank rank = 0; rank < grid->groups().job_size(); ++rank) {
        ASSERT_NO_FATAL_FAILURE(check_link_count(*grid, hop, grid->groups().seat_of(rank)));
      }
    }
  }
}

TEST(Grid, TwoHopsSpreadTheOverflowOverANarrowGroup) {
  const auto lineup = std::make_shared<Lineup>(samples::two_widths(15, 16, 1, 15));
  const auto grid = make_grid(2, Groups{lineup, lineup->cut_by_node(1, 16)});
  for (int member = 0; member < 15; ++member) EXPECT_EQ(grid->links(0, {15, member}).total, 16 + 1);
}

}  // namespace
}  // namespace relay
