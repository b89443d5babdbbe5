// When an agent may propose a ruling. tests/sim/ has whole jobs.
#include "membership/membership.hpp"

#include <gtest/gtest.h>

#include "jobs.hpp"

namespace relay::test {
namespace {

struct Conduct {
  bool starts_a_ballot;
  bool tells_its_processes;
};

/// The last of three agents, and the easiest to spare, since the others have two nodes each. Agent
/// 1 has reported, and agent 0 is paused.
Conduct conduct_for(const EpochByConveyor& possible, bool has_dead_link) {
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

  // A loss that names nobody would be a reason of its own to wait for the paused agent.
  Report report{.cause = Cause{Reason::aborted}, .possible = possible};
  membership.own_report() = report;
  report.version = 1;
  report.vouched = set_of({0, 2});
  membership.hear(1, report, now);
  if (has_dead_link) membership.complaints().complain_of(0, now);
  for (const Time end = now + 1min; now < end; now += 50ms) membership.step({}, now);
  return {membership.farewell().on_ruling.promised.round > 0, membership.ruling().has_value()};
}

TEST(Membership, WaitsForAPausedAgentOnlyIfThatMayKnowAnEpochToBeDone) {
  EXPECT_TRUE(conduct_for({}, /*has_dead_link=*/false).starts_a_ballot);
  EXPECT_FALSE(conduct_for({1}, /*has_dead_link=*/false).starts_a_ballot);
}

TEST(Membership, TheEndOfADeadLinkThatIsToGoDoesNotRuleWithoutTheEndThatStays) {
  for (const EpochByConveyor& possible : {EpochByConveyor{}, EpochByConveyor{1}}) {
    const Conduct conduct = conduct_for(possible, /*has_dead_link=*/true);
    EXPECT_FALSE(conduct.starts_a_ballot);
    EXPECT_TRUE(conduct.tells_its_processes);
  }
}

/// Of agent 1 of four, whose process has died, while agent 0 waits for a replacement.
bool is_vote_needed(const AgentSet& cut_off, bool can_be_replaced = true) {
  const Roster roster = spread_roster(4);
  const Electorate electorate{roster};
  NoNetwork network;
  Mesh mesh{network, {2}, 4s};
  Time now = Time{} + 1h;
  for (const AgentId peer : {1, 3, 4}) mesh.add({peer}, now + 1h);
  Membership membership{roster, electorate, mesh};
  membership.own_report() = {.cause = crash_cause(), .exited = set_of({1})};
  for (const int agent : cut_off.ranks()) membership.complaints().complain_of(agent, now);
  const Report report{.version = 1, .cause = crash_cause(), .awaits_replacements = true};
  membership.hear(0, report, now);
  for (const Time end = now + 1s; now < end; now += 50ms) membership.step({}, now);
  return membership.needs_own_vote(can_be_replaced);
}

TEST(Membership, AnAgentMakesWayForItsReplacementOnlyIfTheRestAreAQuorumWithoutIt) {
  EXPECT_FALSE(is_vote_needed({}));
  EXPECT_TRUE(is_vote_needed(set_of({2, 3})));
}

TEST(Membership, AnAgentThatNobodyCanStartAgainMakesNoWay) {
  EXPECT_TRUE(is_vote_needed({}, /*can_be_replaced=*/false));
}

/// The last of some agents, whose links with all the others are deaf. They have reported.
struct DeafEnd {
  explicit DeafEnd(int size, const AgentSet& accused_by_all, Duration others_answer_for = 1h)
      : roster(spread_roster(size)) {
    for (int agent = 1; agent < size; ++agent)
      mesh.add({static_cast<AgentId>(agent)}, now + others_answer_for);
    membership.emplace(roster, electorate, mesh);
    membership->own_report() = {.cause = deafness_cause()};
    for (int agent = 0; agent + 1 < size; ++agent) {
      membership->complaints().note_dead_link(agent);
      const AgentSet accused = accused_by_all - set_of({agent});
      membership->hear(
          agent, Report{.version = 1, .cause = deafness_cause(), .unreachable = accused}, now);
    }
  }

  const std::optional<Ruling>& ruling_after(Duration span) {
    for (const Time end = now + span; now < end; now += 50ms) {
      membership->look_for_trouble(now);
      membership->step({}, now);
    }
    return membership->ruling();
  }

  const Roster roster;
  const Electorate electorate{roster};
  NoNetwork network;
  Mesh mesh{network, {static_cast<AgentId>(roster.size())}, 4s};
  Time now = Time{} + 1h;
  std::optional<Membership> membership;
};

TEST(Membership, TheEndOfADeafLinkThatHasNoQuorumGivesTheOtherTimeToDecide) {
  DeafEnd end{2, set_of({1})};
  ASSERT_FALSE(end.ruling_after(1s));
  end.membership->hear(0, Ruling{{deafness_cause(), set_of({1})}, set_of({1})}, end.now);
  EXPECT_EQ(end.ruling_after(50ms).value().verdict.lost, set_of({1}));
}

TEST(Membership, AndNamesItselfIfTheOthersArePausedBeforeTheyDo) {
  for (const int size : {2, 3}) {
    DeafEnd end{size, set_of({size - 1})};
    EXPECT_EQ(end.ruling_after(2s).value().verdict.lost, set_of({size - 1}));
  }
}

TEST(Membership, ButNotIfTheyHaveFallenSilent) {
  for (const Duration answer_for : {0ms, 250ms}) {
    DeafEnd end{3, set_of({2}), answer_for};
    EXPECT_EQ(end.ruling_after(2s).value().verdict.lost, set_of({0, 1}));
  }
}

TEST(Membership, ButNotIfTheyHaveNoQuorumEither) {
  DeafEnd end{3, set_of({0, 1, 2})};
  EXPECT_EQ(end.ruling_after(2s).value().verdict.lost, set_of({0, 1}));
}

}  // namespace
}  // namespace relay::test
