#include "membership/view.hpp"

#include <gmock/gmock.h>

#include "jobs.hpp"

namespace relay::test {
namespace {

using testing::ElementsAre;

const Shape four_pairs = Shape::even(8, 4);
const RankSet everyone = set_of({0, 1, 2, 3, 4, 5, 6, 7});

TEST(View, AnAccusedNodeThatNobodyReachesIsLostWhole) {
  const View view{.complaints = {{2, 1}}};
  EXPECT_EQ(name_the_lost(view, four_pairs, set_of({0, 1, 4, 5, 6, 7})), set_of({2, 3}));
}

TEST(View, ADeadLinkCostsOneEndOnly) {
  const View view{.complaints = {{0, 1}, {1, 0}}};
  EXPECT_EQ(name_the_lost(view, four_pairs, everyone), set_of({2, 3}));
}

TEST(View, ANodeThatAccusesSeveralHealthyOnesIsLostItself) {
  const View view{.complaints = {{0, 1}, {0, 2}}};
  EXPECT_EQ(name_the_lost(view, four_pairs, everyone), set_of({0, 1}));
}

TEST(View, AComplaintFromALostNodeCountsForNothing) {
  const View view{.complaints = {{0, 1}}, .lost = set_of({0, 1})};
  EXPECT_EQ(written_off(view, four_pairs), set_of({0, 1}));
}

TEST(View, ManyAccusersAtOnceLeaveTheSameFewInAnyOrder) {
  const Shape shape = Shape::even(100, 100);
  View upwards;
  View downwards;
  for (int accuser = 1; accuser < 100; ++accuser) {
    upwards.merge({.complaints = {{accuser, 0}}}, shape);
    downwards.merge({.complaints = {{100 - accuser, 0}}}, shape);
  }
  EXPECT_EQ(upwards.complaints.size(), 3U);
  EXPECT_EQ(upwards, downwards);
  EXPECT_FALSE(upwards.merge({.complaints = {{50, 0}}}, shape));
}

TEST(View, AnAccuserThatIsLostMakesRoomForAnother) {
  const Shape shape = Shape::even(8, 8);
  View view{.complaints = {{1, 0}, {2, 0}, {3, 0}}, .lost = set_of({1, 2, 3})};
  EXPECT_TRUE(view.merge({.complaints = {{7, 0}}}, shape));
  EXPECT_TRUE(written_off(view, shape).contains(0));
}

TEST(View, ASuccessionGivesTheSameRosterToAnyoneWhoHasTheLast) {
  const Roster roster = spread_roster(4);
  const Member replacement{.incarnation = 77, .launch_rank = 1};
  const Member spare{.incarnation = 55, .launch_rank = 4};
  const Member one_too_many{.incarnation = 66, .launch_rank = 5};
  const Roster next = successor_of(
      roster, {.lost = set_of({1, 3}), .applicants = {spare, one_too_many, replacement}});
  const Roster derived = roster_after(roster, succession_between(roster, next));
  EXPECT_EQ(Roster::fields(derived), Roster::fields(next));
}

TEST(View, OfTwoHalvesOnlyTheOneWithTheLowestRankHasAQuorum) {
  EXPECT_TRUE(has_quorum({.lost = set_of({1, 2})}, spread_roster(4), true));
  EXPECT_FALSE(has_quorum({.lost = set_of({0, 3})}, spread_roster(4), true));
}

TEST(View, WitnessedExitsAreNotCountedTowardsAQuorum) {
  const RankSet most = set_of({0, 1, 2});
  EXPECT_FALSE(has_quorum({.lost = most}, spread_roster(4), true));
  EXPECT_TRUE(has_quorum({.exited = most, .lost = most}, spread_roster(4), true));
}

TEST(View, TwoSidesThatDisagreeOnWhetherAllHaveEnteredDoNotBothHaveAQuorum) {
  Roster roster = spread_roster(4);
  roster.previous_ranks = {Roster::newcomer, Roster::newcomer, 2, 3};
  EXPECT_TRUE(has_quorum({.lost = set_of({2, 3})}, roster, /*have_all_entered=*/true));
  EXPECT_FALSE(has_quorum({.lost = set_of({0, 1})}, roster, /*have_all_entered=*/false));
}

TEST(View, AReplacementTakesTheFreeSeatBeforeASpare) {
  View view{.lost = set_of({1})};
  view.add(Member{.incarnation = 50, .launch_rank = 3});
  view.add(Member{.incarnation = 60, .launch_rank = 1});
  const Roster next = successor_of(spread_roster(3), view);
  EXPECT_THAT(next.previous_ranks, ElementsAre(0, Roster::newcomer, 2));
  EXPECT_EQ(next.members[1].incarnation, 60u);
}

}  // namespace
}  // namespace relay::test
