// When an agent may propose a ruling. tests/sim/ has whole jobs.
#include "membership/membership.hpp"

#include <gtest/gtest.h>

#include "jobs.hpp"

namespace relay::test {
namespace {

/// The last of three agents, and the easiest to spare, since the others have two nodes each. Agent
/// 1 has reported, and agent 0 is paused.
bool starts_a_ballot(const EpochByConveyor& possible, bool has_dead_link) {
  Roster roster = spread_roster(5);
  roster.members[3].agent = 1;
  roster.members[4].agent = 2;
  const Electorate electorate{roster};
  NoNetwork network;
  Mesh mesh{network, {3}, 4s};
  Time now = Time{} + 1h;
  // Their kernels answer throughout.
  for (const AgentId peer : {1, 2}) mesh.add({peer}, now + 1h);
  Membership membership{roster, electorate, mesh};

  Report report{.cause = Cause{}, .possible = possible};
  membership.own_report() = report;
  report.version = 1;
  report.vouched = set_of({0, 2});
  membership.hear(1, report, now);
  if (has_dead_link) membership.complain_of(0, now);
  for (const Time end = now + 1min; now < end; now += 50ms) membership.step({}, now);
  return membership.farewell().on_ruling.promised.round > 0;
}

TEST(Membership, WaitsForAPausedAgentOnlyIfThatMayKnowAnEpochToBeDone) {
  EXPECT_TRUE(starts_a_ballot({}, /*has_dead_link=*/false));
  EXPECT_FALSE(starts_a_ballot({1}, /*has_dead_link=*/false));
}

TEST(Membership, TheEndOfADeadLinkThatIsToGoDoesNotRuleWithoutTheEndThatStays) {
  EXPECT_FALSE(starts_a_ballot({1}, /*has_dead_link=*/true));
}

}  // namespace
}  // namespace relay::test
