// The rule for a quorum.
#include "membership/electorate.hpp"

#include <gtest/gtest.h>

#include "jobs.hpp"

namespace relay::test {
namespace {

TEST(Electorate, AQuorumIsMoreThanHalfOrHalfWithTheLowest) {
  const Electorate four{spread_roster(4)};
  EXPECT_TRUE(four.is_quorum(set_of({1, 2, 3}), {}));
  EXPECT_TRUE(four.is_quorum(set_of({0, 3}), {}));
  EXPECT_FALSE(four.is_quorum(set_of({1, 2}), {}));
  EXPECT_FALSE(four.is_quorum(set_of({0}), {}));
}

TEST(Electorate, AnApplicantThatAnInterimKeepsWaitingVotesInItsPlace) {
  const Roster first = spread_roster(3);
  Member replacement = first.members[0];
  replacement.incarnation = 50;
  const Electorate electorate{
      first.after({.lost = set_of({0}), .applicants = {replacement}, .unlisted = set_of({0})})};
  EXPECT_EQ(electorate.number_of(replacement.agent), 0);
  EXPECT_TRUE(electorate.ranks_of(0).empty());
  EXPECT_EQ(electorate.votes_of(electorate.everyone()), 3);
}

TEST(Electorate, ThoseThatLeftCountNeitherForNorAgainst) {
  const Electorate five{spread_roster(5)};
  EXPECT_TRUE(five.is_quorum(set_of({3, 4}), set_of({0, 1})));
  EXPECT_FALSE(five.is_quorum(set_of({0, 1, 2}), set_of({0, 1})));
  EXPECT_TRUE(five.is_quorum(set_of({1, 4}), set_of({0})));
  EXPECT_FALSE(five.is_quorum(set_of({0, 2, 3}), set_of({0})));
  EXPECT_FALSE(five.is_quorum(five.everyone(), five.everyone()));
}

TEST(Electorate, AnAgentHasOneVoteForEachNodeHoweverManyProcesses) {
  Roster roster = spread_roster(6);
  for (const Rank rank : {2, 4}) roster.members[rank].node_key = roster.members[rank].agent = 1;
  for (const Rank rank : {3, 5}) roster.members[rank].agent = 2;
  const Electorate electorate{roster};
  EXPECT_EQ(electorate.ranks_of(0), set_of({0, 2, 4}));
  EXPECT_EQ(electorate.votes_of(set_of({0})), 1);
  EXPECT_EQ(electorate.votes_of(set_of({1})), 3);
  EXPECT_FALSE(electorate.is_quorum(set_of({0}), {}));
}

}  // namespace
}  // namespace relay::test
