// Splits that heal at about the timeout, or are open one way, so that the sides hear each other.
#include <gmock/gmock.h>

#include "jobs.hpp"
#include "membership/blame.hpp"
#include "membership/membership.hpp"

namespace relay::test {
namespace {

TEST(Blame, FallsOnTheSmallerSideOfASplitEvenIfTheLargerHasTheWorstNode) {
  const std::vector<Complaint> complaints{{0, 4}, {0, 5}, {0, 6}, {1, 4}, {2, 5}, {3, 6}};
  EXPECT_EQ(blame_for(complaints, {}, Shape::even(7, 7)), set_of({4, 5, 6}));
}

TEST(Blame, SparesTheHalfWithTheLowestRank) {
  const std::vector<Complaint> complaints{{0, 1}, {0, 2}, {3, 1}, {3, 2}};
  EXPECT_EQ(blame_for(complaints, {}, Shape::even(4, 4)), set_of({1, 2}));
}

TEST(Blame, DoesNotTakeTwoBadNodesForASplit) {
  const std::vector<Complaint> complaints{{0, 1}, {0, 2}, {0, 3}, {1, 4}, {1, 5}};
  EXPECT_EQ(blame_for(complaints, {}, Shape::even(6, 6)), set_of({0, 1}));
}

TEST(Blame, SeesASplitThroughTheFewAccusersThatAreKept) {
  // Nodes 0 to 11 are one side, and 12 to 19 the other. Three of each have accused all the others.
  std::vector<Complaint> complaints;
  for (int accused = 0; accused < 20; ++accused) {
    const int first = accused < 12 ? 12 : 0;
    for (int accuser = first; accuser < first + enough_accusers; ++accuser) {
      complaints.push_back({accuser, accused});
    }
  }
  EXPECT_EQ(blame_for(complaints, {}, Shape::even(20, 20)),
            set_of({12, 13, 14, 15, 16, 17, 18, 19}));
}

TEST(Blame, LeavesNoDeadLinkInATriangle) {
  EXPECT_EQ(blame_for({{0, 1}, {0, 2}, {1, 2}}, {}, Shape::even(3, 3)), set_of({1, 2}));
}

class FivePairs : public testing::Test {
 protected:
  static Roster in_pairs(Roster roster) {
    for (Rank rank = 1; rank < roster.size(); rank += 2) {
      roster.members[rank].node_key = roster.members[rank - 1].node_key;
    }
    return roster;
  }

  const Roster roster = in_pairs(spread_roster(10));
  const Shape shape = roster.shape();
  const Gossip minoritys_list{.view = {.lost = set_of({0, 1, 2, 3, 4, 5})}};
  Ledger ledger;
};

TEST_F(FivePairs, TheTellerOfAMinoritysListIsGivenUpOnWithItsNodeMates) {
  Membership membership{roster, shape, 0, ledger};
  membership.hear(8, minoritys_list, Time{});
  EXPECT_EQ(membership.gossip().view.gone, set_of({8, 9}));
}

TEST_F(FivePairs, ANodeMatesListIsFollowedEvenAgainstHostsThatAnswer) {
  Membership membership{roster, shape, 9, ledger};
  membership.hear(8, minoritys_list, Time{}, /*within_reach=*/set_of({0}));
  EXPECT_FALSE(membership.is_absent(8));
  EXPECT_TRUE(membership.is_lost(0));
}

TEST_F(FivePairs, OneThatIsAccusedSeeksTheOthersThatAre) {
  Membership membership{roster, shape, 1, ledger};
  membership.hear(8, Gossip{.view = {.complaints = {{4, 0}, {4, 1}}}}, Time{});
  EXPECT_THAT(membership.ranks_to_seek(Time{} + Membership::settling_time), testing::Contains(2));
}

TEST_F(FivePairs, ALinkThatHealedIsNotJudgedBeforeTheRestOfItsCutCanTimeOut) {
  Membership membership{roster, shape, 2, ledger};
  const auto call_the_roll = [&](Time now) {
    for (Rank rank = 0; rank < roster.size(); ++rank) membership.attest(rank);
    membership.tick(now);
  };
  membership.complain_of(0, Time{});
  call_the_roll(Time{} + 900ms);
  membership.hear(4, Gossip{.view = {.complaints = {{2, 0}}}}, Time{} + 900ms);
  call_the_roll(Time{} + 1500ms);
  EXPECT_EQ(membership.gossip().view.lost, set_of({0, 1}));
}

}  // namespace
}  // namespace relay::test
