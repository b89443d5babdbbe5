#include "membership/membership.hpp"

#include <gtest/gtest.h>

#include "jobs.hpp"

namespace relay::test {
namespace {

/// Rank 2 of three.
struct LastOfThree : testing::Test {
  void settle() {
    for (int round = 0; round < 3; ++round) membership.tick(now += Membership::settling_time);
  }

  Roster roster = spread_roster(3);
  Shape shape = roster.shape();
  Ledger ledger;
  ConveyorId conveyor = ledger.add_conveyor();
  Membership membership{roster, shape, 2, ledger};
  Time now = Time{} + 1h;
};

TEST_F(LastOfThree, ASilentProcessIsWaitedForUntilItsKernelVouchesForIt) {
  membership.witness_exit(0, now);
  settle();
  EXPECT_EQ(ledger.status(conveyor, 1), Status::working);
  membership.attest(1);
  settle();
  EXPECT_EQ(ledger.status(conveyor, 1), Status::failed);
  EXPECT_EQ(ledger.verdict().value().lost, set_of({0}));
}

TEST_F(LastOfThree, AnEpochThatWasVotedForWaitsForAPausedProcessThatMayKnowItIsDone) {
  ASSERT_TRUE(ledger.vote(conveyor, 1));
  membership.witness_exit(0, now);
  membership.attest(1);
  settle();
  EXPECT_EQ(ledger.status(conveyor, 1), Status::working);
  membership.hear(1, Gossip{.done = {1}, .possible = {1}}, now);
  settle();
  EXPECT_EQ(ledger.status(conveyor, 1), Status::done);
}

TEST_F(LastOfThree, SeeksAMissingRankItselfIfTheOneBeforeItAnswersAndIsThenPaused) {
  membership.hear(0, Gossip{.roll_call = {set_of({0}), set_of({0})}}, now);
  membership.tick(now);
  EXPECT_TRUE(membership.ranks_to_seek(now).empty());
  settle();
  EXPECT_EQ(membership.ranks_to_seek(now), std::vector{1});
}

TEST_F(LastOfThree, TheExitOfProcessesAlreadyLostGivesAMinorityNoQuorum) {
  membership.complain_of(0, now);
  membership.complain_of(1, now);
  settle();
  membership.witness_exit(0, now);
  membership.witness_exit(1, now);
  membership.ask_to_regroup({}, now);
  settle();
  EXPECT_FALSE(membership.successor());
  EXPECT_TRUE(membership.refusal());
}

TEST(Membership, OneOfAMinorityIsRefusedAtOnceWhenAnotherHasBeenAndLeaves) {
  const Roster roster = spread_roster(7);
  const Shape shape = roster.shape();
  const RankSet majority = set_of({0, 1, 2, 3});
  Ledger ledger;
  Membership membership{roster, shape, 4, ledger};
  const Gossip last_words{
      .view = {.lost = majority}, .verdict = Verdict{{}, majority}, .was_anyone_refused = true};
  membership.hear(5, Farewell{.gossip = last_words}, Time{});
  membership.ask_to_regroup({}, Time{});
  membership.tick(Time{});
  EXPECT_TRUE(membership.refusal());
}

TEST(Membership, AMinorityIsNotFollowedAgainstHostsThatStillAnswer) {
  const Roster roster = spread_roster(5);
  const Shape shape = roster.shape();
  const Gossip drawn_as_the_cut_healed{.view = {.lost = set_of({0, 1, 2})}};
  for (const bool do_they_answer : {false, true}) {
    Ledger ledger;
    Membership membership{roster, shape, 3, ledger};
    membership.hear(4, drawn_as_the_cut_healed, Time{}, do_they_answer ? set_of({0}) : RankSet{});
    EXPECT_EQ(membership.is_lost(0), !do_they_answer);
    EXPECT_EQ(membership.is_absent(4), do_they_answer);
  }
}

TEST(Membership, ADeadLinksListIsFollowedEvenIfItLeavesNoQuorum) {
  const Roster roster = spread_roster(6);
  const Shape shape = roster.shape();
  Ledger ledger;
  Membership membership{roster, shape, 5, ledger};
  const Gossip gossip{
      .view = {.gone = set_of({0, 1}), .complaints = {{3, 2}}, .lost = set_of({0, 1, 2})}};
  membership.hear(4, gossip, Time{}, /*within_reach=*/set_of({2}));
  EXPECT_FALSE(membership.is_absent(4));
  membership.tick(Time{} + Membership::settling_time);
  EXPECT_TRUE(membership.is_lost(2));
}

TEST(Membership, OnceAFirewallIsSightedEachProcessSeeksItsMissingNodeMates) {
  Roster roster = spread_roster(4);
  roster.members[0].node_key = roster.members[1].node_key;
  const Shape shape = roster.shape();
  Ledger ledger;
  Membership membership{roster, shape, 1, ledger};
  const RankSet next = set_of({2});
  membership.hear(2, Gossip{.view = {.is_firewall_sighted = true}, .roll_call = {next, next}},
                  Time{});
  membership.tick(Time{});
  EXPECT_EQ(membership.ranks_to_seek(Time{} + Membership::settling_time), std::vector{0});
}

TEST_F(LastOfThree, OneThatWasGivenUpOnCannotAccuseAnother) {
  membership.give_up_on(0, "was paused", now);
  membership.hear(0, Gossip{.view = {.gone = set_of({1})}}, now);
  membership.attest(1);
  settle();
  EXPECT_EQ(ledger.verdict().value().lost, set_of({0}));
}

TEST_F(LastOfThree, OneThatKnowsItWasGivenUpOnAcceptsEvenAMinoritysList) {
  membership.hear(0, Gossip{.view = {.gone = set_of({2})}}, now);
  membership.hear(0, Gossip{.view = {.gone = set_of({2}), .lost = set_of({1, 2})}}, now);
  settle();
  EXPECT_EQ(ledger.verdict().value().cause.reason, Reason::excluded);
  EXPECT_EQ(ledger.verdict().value().lost, set_of({1, 2}));
}

TEST(Membership, TheEndOfADeadLinkAcceptsItsLossEvenIfTheRestHaveNoQuorum) {
  const Roster roster = spread_roster(4);
  const Shape shape = roster.shape();
  Ledger ledger;
  Membership membership{roster, shape, 3, ledger};
  Gossip gossip{.view = {.gone = set_of({0}), .complaints = {{2, 3}}},
                .roll_call = {.present = set_of({1, 2, 3})}};
  membership.hear(1, gossip, Time{});
  gossip.view.lost = set_of({0, 3});
  membership.hear(1, gossip, Time{});
  EXPECT_TRUE(membership.is_lost(3));
  EXPECT_FALSE(membership.is_absent(1));
}

TEST(Membership, OneThatHasYetToAnswerAnAccusationDoesNotAcceptAMinoritysList) {
  const Roster roster = spread_roster(4);
  const Shape shape = roster.shape();
  Ledger ledger;
  Membership membership{roster, shape, 0, ledger};
  Gossip gossip{.view = {.complaints = {{3, 0}, {3, 2}}}};
  membership.hear(3, gossip, Time{});
  gossip.view.lost = set_of({0, 2});
  membership.hear(3, gossip, Time{});
  EXPECT_FALSE(membership.is_lost(0));
}

TEST(Membership, OneThatWakesToTheAccusationsOfAMinorityDoesNotAcceptItsList) {
  const Roster roster = spread_roster(5);
  const Shape shape = roster.shape();
  Ledger ledger;
  Membership membership{roster, shape, 2, ledger};
  const RankSet minority = set_of({3, 4});
  Gossip gossip{.view = {.complaints = {{3, 0}, {3, 1}, {3, 2}, {4, 2}}},
                .roll_call = {minority, minority}};
  membership.hear(3, gossip, Time{});
  gossip.view.lost = set_of({0, 1, 2});
  membership.hear(3, gossip, Time{});
  EXPECT_FALSE(membership.is_lost(2));
}

/// What `teller` says once it has taken a quorum's list from `leaver`, which has since left.
Gossip list_of_a_shrunken_quorum(const Roster& roster, Rank teller, Rank leaver,
                                 const RankSet& named) {
  const Shape shape = roster.shape();
  Ledger ledger;
  Membership membership{roster, shape, teller, ledger};
  membership.hear(leaver, Gossip{.view = {.lost = named}}, Time{});
  Gossip gossip = membership.gossip();
  gossip.view.exited.insert(leaver);
  return gossip;
}

TEST(Membership, OneThatAQuorumNamedAcceptsItsLossAfterSomeOfThemHaveLeft) {
  const Roster roster = spread_roster(4);
  const Shape shape = roster.shape();
  Ledger ledger;
  Membership membership{roster, shape, 3, ledger};
  membership.hear(1, list_of_a_shrunken_quorum(roster, 1, 0, set_of({2, 3})), Time{});
  EXPECT_TRUE(membership.is_lost(3));
}

TEST(Membership, AQuorumsListIsFollowedAgainstHostsThatAnswerAfterSomeOfItHaveLeft) {
  const Roster roster = spread_roster(5);
  const Shape shape = roster.shape();
  Ledger ledger;
  Membership membership{roster, shape, 4, ledger};
  // A list of one node would be followed anyway, as a dead link's.
  const RankSet named = set_of({0, 1});
  const Gossip gossip = list_of_a_shrunken_quorum(roster, 3, 2, named);
  membership.hear(3, gossip, Time{}, /*within_reach=*/named);
  EXPECT_TRUE(membership.is_lost(0));
}

TEST(Membership, AQuorumsListIsFollowedAgainstHostsThatAnswerAfterLaterLosses) {
  const Roster roster = spread_roster(5);
  const Shape shape = roster.shape();
  Ledger ledger;
  Membership membership{roster, shape, 2, ledger};
  const RankSet named = set_of({3, 4});
  const Gossip gossip{.view = {.gone = set_of({0}), .lost = set_of({0, 3, 4})}, .upheld = named};
  membership.hear(1, gossip, Time{}, /*within_reach=*/named);
  EXPECT_TRUE(membership.is_lost(3));
}

TEST_F(LastOfThree, TheRegroupWaitsForACloseThatWasLostIfTheQuorumNeedsIt) {
  membership.witness().note_tether(0, Tether::open);
  membership.witness_exit(1, now);
  membership.note_refusal(0, Refusal::anonymous, /*is_call_needed=*/true, now);
  membership.ask_to_regroup({}, now);
  membership.tick(now);
  membership.tick(now += 600ms);
  settle();
  ASSERT_FALSE(membership.refusal() || membership.successor());
  membership.witness().note_tether(0, Tether::closed);
  settle();
  EXPECT_TRUE(membership.successor());
}

TEST_F(LastOfThree, TheFarewellsOfAnotherSideGiveAMinorityNoQuorum) {
  const Farewell cast_out{.gossip = Gossip{.view = {.lost = set_of({0, 1})}}};
  membership.hear(0, cast_out, now);
  membership.hear(1, cast_out, now);
  membership.ask_to_regroup({}, now);
  settle();
  EXPECT_FALSE(membership.successor());
  EXPECT_TRUE(membership.refusal());
}

TEST_F(LastOfThree, TwoThatJudgeAnAccusationDifferentlyEndWithOneList) {
  membership.complain_of(1, now);
  membership.attest(0);
  membership.tick(now += 1s);
  ASSERT_TRUE(membership.is_lost(1));
  EXPECT_FALSE(ledger.verdict());

  Gossip harsher{.view = membership.gossip().view};
  harsher.view.lost.insert(0);
  membership.hear(0, harsher, now);
  settle();
  EXPECT_EQ(ledger.verdict().value().lost, set_of({0, 1}));
}

TEST_F(LastOfThree, AProcessThatComesBackHavingGivenUpOnItselfAndMostOthersIsNotBelieved) {
  membership.hear(1, Gossip{.view = {.lost = set_of({0, 1})}}, now);
  membership.attest(0);
  settle();
  EXPECT_EQ(ledger.verdict().value().lost, set_of({1}));
}

TEST_F(LastOfThree, AListThatNamesItsTellerIsNotTakenWithoutARollCall) {
  const RankSet teller = set_of({1});
  membership.hear(1, Gossip{.view = {.lost = teller}, .verdict = Verdict{{}, teller}}, now);
  settle();
  EXPECT_FALSE(ledger.verdict());
  membership.witness_exit(0, now);
  settle();
  EXPECT_EQ(ledger.verdict().value().lost, set_of({0, 1}));
}

TEST_F(LastOfThree, ARefuserGetsTimeToObjectAfterTheLastProcessIsFound) {
  membership.hear(1, Gossip{.view = {.refused = set_of({0})}}, now);
  settle();
  membership.attest(1);
  membership.tick(now);
  EXPECT_FALSE(membership.is_lost(0));
  settle();
  EXPECT_TRUE(membership.is_lost(0));
}

TEST_F(LastOfThree, TheOutcomeOfOneThatIsAboutToLeaveIsLearntWithoutAnAlarm) {
  Ledger leavers_ledger;
  leavers_ledger.learn_done({1});
  ASSERT_TRUE(ledger.vote(conveyor, 1));
  membership.hear(0, Membership{roster, shape, 0, leavers_ledger}.outcome(), now);
  EXPECT_EQ(ledger.status(conveyor, 1), Status::done);
  EXPECT_FALSE(membership.is_alarmed());
}

TEST_F(LastOfThree, ALinkAloneIsBlamedOnlyOnceEveryProcessHasAnswered) {
  ledger.raise_alarm({Reason::broken_link, "closed"});
  membership.tick(now);
  membership.attest(0);
  membership.attest(1);
  settle();
  EXPECT_FALSE(ledger.verdict());

  const RankSet others = set_of({0, 1});
  membership.hear(0, Gossip{.roll_call = {others, others}, .cause = membership.gossip().cause},
                  now);
  settle();
  EXPECT_EQ(ledger.verdict().value().cause.reason, Reason::broken_link);
}

TEST_F(LastOfThree, ARegroupExplainsTheLinksThatItsCallerLetGoOf) {
  ledger.raise_alarm({Reason::broken_link, "let go"});
  membership.tick(now);
  membership.ask_to_regroup({}, now);
  membership.attest(0);
  membership.attest(1);
  settle();
  EXPECT_EQ(ledger.verdict().value().cause.reason, Reason::regrouping);
}

/// Rank 2 of three, which was admitted together with rank 1.
struct Newcomer : testing::Test {
  static Roster roster_with_one_veteran() {
    Roster roster = spread_roster(3);
    roster.previous_ranks.front() = 0;
    return roster;
  }

  void regroup_without_the_veteran() {
    membership.give_up_on(0, "was cut off", now);
    membership.ask_to_regroup({}, now);
    const RankSet mate = set_of({1});
    for (int round = 0; round < 4; ++round) {
      membership.hear(1, Gossip{membership.gossip().view, {mate, mate, mate}}, now);
      membership.tick(now += Membership::settling_time);
    }
  }

  Roster roster = roster_with_one_veteran();
  Shape shape = roster.shape();
  Ledger ledger;
  Membership membership{roster, shape, 2, ledger};
  Time now = Time{} + 1h;
};

TEST_F(Newcomer, CountsTowardsAQuorumOnceAllHaveEntered) {
  EXPECT_TRUE(membership.is_gathering());
  membership.hear(1, Gossip{.entered = set_of({0, 1}), .is_calm = true}, now);
  EXPECT_FALSE(membership.is_gathering());
  EXPECT_FALSE(ledger.is_halted());
  regroup_without_the_veteran();
  EXPECT_TRUE(membership.successor());
}

TEST_F(Newcomer, DoesNotCountWhileAVeteranMayHaveEnteredARivalGeneration) {
  membership.hear(1, Gossip{.entered = set_of({1}), .is_calm = true}, now);
  regroup_without_the_veteran();
  EXPECT_FALSE(membership.is_gathering());
  EXPECT_TRUE(membership.refusal());
}

}  // namespace
}  // namespace relay::test
