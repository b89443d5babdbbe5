// Who has a seat in the next generation.
#include <gmock/gmock.h>

#include <limits>

#include "../membership/jobs.hpp"
#include "roster/packed_roster.hpp"

namespace relay::test {
namespace {

using testing::ElementsAre;

TEST(Roster, AReplacementTakesTheFreeSeatBeforeASpare) {
  const Roster next = spread_roster(3).after(
      {set_of({1}),
       {{.incarnation = 50, .launch_rank = 3}, {.incarnation = 60, .launch_rank = 1}}});
  EXPECT_THAT(next.previous_ranks, ElementsAre(0, Roster::newcomer, 2));
  EXPECT_EQ(next.members[1].incarnation, 60U);
}

TEST(Roster, ThoseInNoListKeepTheirSeatsInAnInterim) {
  const Roster sent = spread_roster(4).after(
      {.lost = set_of({0, 2}),
       .applicants = {{.incarnation = 50, .launch_rank = 0}, {.incarnation = 60, .launch_rank = 2}},
       .unlisted = set_of({2})});
  const Roster next = PackedRoster{sent}.unpack().value();
  EXPECT_EQ(next.size(), 3);
  EXPECT_EQ(next.full_size(), 4);
  EXPECT_THAT(next.shown().previous_ranks, ElementsAre(Roster::newcomer, 1, 2, 3));
  EXPECT_EQ(next.shown_ranks(set_of({1, 2})), set_of({1, 3}));
  EXPECT_THAT(next.after({}).previous_ranks, ElementsAre(0, 1, 3));
  EXPECT_FALSE(next.after({}).interim);
}

TEST(Roster, RivalGenerationsHaveDifferentIds) {
  const Roster roster = spread_roster(3);
  EXPECT_EQ(roster.after({set_of({1})}).id, roster.after({set_of({1})}).id);
  EXPECT_NE(roster.after({set_of({1})}).id, roster.after({set_of({2})}).id);
  EXPECT_NE(roster.after({}).id, roster.after({}).after({}).id);
}

TEST(Roster, OneWhoseSuccessorCouldNotBeNumberedIsRefused) {
  Roster roster = spread_roster(1);
  EXPECT_TRUE(roster.is_well_formed());
  roster.generation = std::numeric_limits<int>::max();
  EXPECT_FALSE(roster.is_well_formed());
}

}  // namespace
}  // namespace relay::test
