// Each broken promise is planted in a record, and the checker must catch it.
#include <gmock/gmock.h>

#include <thread>

#include "pretend_job.hpp"

namespace chaos {
namespace {

using relay::Reason;

const Ranks everyone{0, 1, 2, 3};

MATCHER(IsClean, "has no findings") {
  *result_listener << arg.describe_findings();
  return arg.findings.empty();
}

MATCHER_P2(Finds, promise, words, "") {
  *result_listener << arg.describe_findings();
  return std::ranges::any_of(arg.findings, [&](const Finding& finding) {
    return finding.promise == promise && finding.text.find(words) != std::string::npos;
  });
}

/// Rank 0 has pushed three items to rank 1.
class PlantedInDelivery : public testing::Test {
 protected:
  void pull(std::initializer_list<int> sequence) {
    for (const int index : sequence) job[1].note_pulled(items[index], 0);
  }

  Report end_well() {
    job.advance(everyone);
    job.tell_done(everyone);
    return job.check_after_leaving(everyone);
  }

  PretendJob job;
  std::vector<Item> items{job.push(0, 1), job.push(0, 1), job.push(0, 1)};
};

TEST_F(PlantedInDelivery, NothingIsClean) {
  pull({0, 1, 2});
  const Report report = end_well();
  EXPECT_THAT(report, IsClean());
  EXPECT_EQ(report.items_delivered, 3);
}

TEST_F(PlantedInDelivery, DroppedItem) {
  pull({0, 2});
  EXPECT_THAT(end_well(), Finds("P1", "never item 1"));
}

TEST_F(PlantedInDelivery, DroppedLastItem) {
  pull({0, 1});
  EXPECT_THAT(end_well(), Finds("P1", "only 2 items of 3"));
}

TEST_F(PlantedInDelivery, RepeatedItem) {
  pull({0, 1, 1, 2});
  EXPECT_THAT(end_well(), Finds("P1", "item 1 again"));
}

TEST_F(PlantedInDelivery, ReorderedItemsEvenInAFailedEpoch) {
  pull({0, 2, 1});
  job.log_fault("kill 3");
  job.tell_failed({0, 1, 2}, {3});
  EXPECT_THAT(job.check_after_leaving({0, 1, 2}), Finds("P2", "item 2 before item 1"));
}

TEST_F(PlantedInDelivery, AFailedEpochMayDeliverAPrefix) {
  pull({0, 1});
  job.log_fault("kill 0");
  job.tell_failed({1, 2, 3}, {0});
  EXPECT_THAT(job.check_after_leaving({1, 2, 3}), IsClean());
}

TEST_F(PlantedInDelivery, GapOrRepeatInAFailedEpoch) {
  pull({0, 0, 2});
  job.log_fault("kill 0");
  job.tell_failed({1, 2, 3}, {0});
  const Report report = job.check_after_leaving({1, 2, 3});
  EXPECT_THAT(report, Finds("P1", "item 0 again"));
  EXPECT_THAT(report, Finds("P1", "never item 1"));
}

TEST_F(PlantedInDelivery, AlteredItem) {
  items[1].is_final ^= 1;
  pull({0, 1, 2});
  EXPECT_THAT(end_well(), Finds("P1", "altered"));
}

TEST_F(PlantedInDelivery, ItemAtTheWrongTarget) {
  pull({0, 1, 2});
  job[2].note_pulled(items[0], 0);
  EXPECT_THAT(end_well(), Finds("P1", "not for it"));
}

TEST_F(PlantedInDelivery, ItemThatWasNeverAccepted) {
  pull({0, 1, 2});
  job[1].note_pulled(job[0].next_item(1, /*is_final=*/false), 0);
  EXPECT_THAT(end_well(), Finds("P1", "pulled 4 items of 3"));
}

TEST_F(PlantedInDelivery, ItemOfAnEarlierEpoch) {
  pull({0, 1, 2});
  job.advance(everyone);
  job.tell_done(everyone);
  for (const Rank rank : everyone) job[rank].begin_epoch();
  pull({0});
  EXPECT_THAT(end_well(), Finds("P1", "an item of epoch 1"));
}

TEST_F(PlantedInDelivery, DoneBeforeTheLastPull) {
  pull({0, 1});
  job.advance(everyone);
  job.tell_done({3});
  pull({2});
  job.advance({1});
  job.tell_done({0, 1, 2});
  EXPECT_THAT(job.check_after_leaving(everyone), Finds("P3", "after the first done"));
}

TEST_F(PlantedInDelivery, DoneAlthoughTheTargetDiedBeforeItsNextAdvance) {
  job.advance(everyone);
  pull({0, 1, 2});
  job.log_fault("kill 1");
  job.tell_done({0, 2, 3});
  EXPECT_THAT(job.check_after_leaving({0, 2, 3}), Finds("P3", "did not call advance()"));
}

TEST_F(PlantedInDelivery, DoneAlthoughOneNeverClosed) {
  pull({0, 1, 2});
  job.advance({0, 1, 2});
  job.log_fault("kill 3");
  job.tell_done({0, 1, 2});
  EXPECT_THAT(job.check_after_leaving({0, 1, 2}), Finds("P3", "never closed"));
}

class PlantedInFailure : public testing::Test {
 protected:
  PretendJob job;
};

TEST_F(PlantedInFailure, NothingIsCleanAndTimed) {
  job.log_fault("kill host3  # by name");
  job.tell_failed({0, 1, 2}, {3});
  job.regroup({0, 1, 2});
  const Report report = job.check_after_leaving({0, 1, 2});
  EXPECT_THAT(report, IsClean());
  EXPECT_EQ(report.crash_delays.size(), 3);
}

TEST_F(PlantedInFailure, ListThatNamesTheHealthy) {
  job.log_fault("kill 3");
  job.tell_failed({0, 1}, {2, 3});
  EXPECT_THAT(job.check_after_leaving({0, 1, 2}), Finds("P4", "2 was not lost"));
}

TEST_F(PlantedInFailure, ListThatOmitsTheLost) {
  job.log_fault("kill 2-3");
  job.tell_failed({0, 1}, {3});
  EXPECT_THAT(job.check_after_leaving({0, 1}), Finds("P4", "omits 2"));
}

TEST_F(PlantedInFailure, ALaterLossMayBeLeftOutOfEveryListButNotOfOne) {
  job.log_fault("kill 3");
  job.log_fault("kill 2");
  job.tell_failed({0}, {3});
  job.tell_failed({1}, {2, 3});
  EXPECT_THAT(job.check_after_leaving({0, 1}), Finds("P4", "rank 1 was told of 2-3"));

  PretendJob agreed;
  agreed.log_fault("kill 3");
  agreed.log_fault("kill 2");
  agreed.tell_failed({0, 1}, {3});
  EXPECT_THAT(agreed.check_after_leaving({0, 1}), IsClean());
}

TEST_F(PlantedInFailure, ListsMayDifferOnlyWhileNoMajorityOfAgentsRuns) {
  for (const auto& [stopped, is_clean] : {std::pair{"0-1", true}, {"0", false}}) {
    PretendJob paused;
    paused.log_fault(std::string{"stop-agent "} + stopped);
    paused.log_fault("kill 3");
    paused.tell_failed({2}, {3});
    paused.log_fault("kill 1");
    paused.log_fault(std::string{"continue-agent "} + stopped);
    paused.tell_failed({0}, {1, 3});
    EXPECT_EQ(paused.check_after_leaving({0, 2}).findings.empty(), is_clean) << stopped;
  }
}

TEST_F(PlantedInFailure, StoppedAgentTakenForALoss) {
  job.log_fault("stop-agent 3", 3 * PretendJob::timeout);
  job.tell_failed({0, 1, 2}, {3});
  EXPECT_THAT(job.check_after_leaving(everyone), Finds("P5", "3 was not lost"));
}

TEST_F(PlantedInFailure, StoppedAgentHoldsBackOnlyTheExitsOfItsOwnNode) {
  job.log_fault("stop-agent 1");
  job.log_fault("kill 1-3");
  job.tell_failed({0}, {3});
  EXPECT_THAT(job.check_after_leaving({0}), Finds("P4", "but it omits 2"));
}

TEST_F(PlantedInFailure, AgentThatWokeBeforeTheNextLossHoldsNothingBack) {
  job.log_fault("stop-agent 1");
  job.log_fault("kill 1");
  job.log_fault("continue-agent 1");
  job.log_fault("kill 3");
  job.tell_failed({0, 2}, {3});
  EXPECT_THAT(job.check_after_leaving({0, 2}), Finds("P4", "but it omits 1"));
}

TEST_F(PlantedInFailure, ProcessesOfAKilledAgentMustAllBeNamed) {
  PretendJob whole{{0, 1, 2, 2}};
  whole.log_fault("kill-agent 2-3");
  whole.tell_failed({0, 1}, {2, 3});
  whole.tell_failed({2, 3}, {2, 3}, Reason::excluded);
  EXPECT_THAT(whole.check_after_leaving(everyone), IsClean());

  PretendJob partial{{0, 1, 2, 2}};
  partial.log_fault("kill-agent 2-3");
  partial.tell_failed({0, 1}, {3});
  EXPECT_THAT(partial.check_after_leaving(everyone), Finds("P4", "omits 2"));
}

TEST_F(PlantedInFailure, CutOfTwoThirdsOfTheTimeoutTakenForALoss) {
  job.log_fault("cut 3", PretendJob::timeout * 2 / 3);
  job.tell_failed({0, 1, 2}, {3});
  EXPECT_THAT(job.check_after_leaving(everyone), Finds("P4", "3 was not lost"));
}

TEST_F(PlantedInFailure, TwoBriefCutsTakenForALoss) {
  job.log_fault("cut 3", 3);
  job.log_fault("heal", 2);
  job.log_fault("cut 3", 1);
  job.tell_failed({0, 1, 2}, {3});
  EXPECT_THAT(job.check_after_leaving(everyone), Finds("P4", "3 was not lost"));
}

TEST_F(PlantedInFailure, EndOfADeadLinkThatAThirdCouldBridge) {
  job.log_fault("mute 2 3", PretendJob::timeout);
  job.tell_failed({0, 1, 2}, {3});
  EXPECT_THAT(job.check_after_leaving({0, 1, 2}), Finds("P4", "3 was not lost"));
}

TEST_F(PlantedInFailure, EndOfADeadLinkThatAPausedThirdCouldBridge) {
  job.log_fault("stop-agent 0", 2 * PretendJob::timeout);
  job.log_fault("cut 1-2 3", PretendJob::timeout);
  job.tell_failed({1, 2}, {3});
  EXPECT_THAT(job.check_after_leaving({}), Finds("P4", "3 was not lost"));
}

TEST_F(PlantedInFailure, ADeadLinkCountsOnlyFromTheLossOfItsLastThird) {
  for (const Seconds age : {PretendJob::timeout / 2, PretendJob::timeout}) {
    PretendJob four;
    four.log_fault("cut 1-2 3", 2 * PretendJob::timeout);
    four.log_fault("cut 0 3", age);
    four.tell_failed({0, 1, 2}, {3});
    EXPECT_EQ(testing::Value(four.check_after_leaving({0, 1, 2}), Finds("P4", "3 was not lost")),
              age < PretendJob::timeout);
  }
}

TEST_F(PlantedInFailure, TwoListsOnOneSide) {
  job.log_fault("cut 2 3", PretendJob::timeout);
  job.tell_failed({0}, {2});
  job.tell_failed({1}, {3});
  EXPECT_THAT(job.check_after_leaving(everyone), Finds("P4", "rank 1 was told of 3"));
}

TEST_F(PlantedInFailure, ListThatNamesOwnSide) {
  job.log_fault("cut 3", PretendJob::timeout);
  job.tell_failed({0, 1}, {2, 3});
  EXPECT_THAT(job.check_after_leaving(everyone), Finds("P4", "2 was not lost"));
}

TEST_F(PlantedInFailure, SurvivorThatIsNeverTold) {
  job.log_fault("kill 3");
  job.tell_failed({0, 1}, {3});
  EXPECT_THAT(job.check_after_leaving({0, 1}), Finds("hang", "rank 2"));
}

TEST_F(PlantedInFailure, PauseTakenForALoss) {
  job.log_fault("stop 3");
  job.tell_failed({0, 1, 2}, {3});
  EXPECT_THAT(job.check_after_leaving(everyone), Finds("P5", "3 was not lost"));
}

TEST_F(PlantedInFailure, BriefCutTakenForALoss) {
  job.log_fault("cut 3", PretendJob::timeout / 4);
  job.log_fault("heal");
  job.tell_failed({0, 1, 2}, {3});
  EXPECT_THAT(job.check_after_leaving(everyone), Finds("P4", "3 was not lost"));
}

TEST_F(PlantedInFailure, FailureWithoutAFault) {
  job.tell_failed(everyone, {}, Reason::broken_link);
  EXPECT_THAT(job.check_after_leaving(everyone), Finds("P5", "no connection was reset"));
}

TEST_F(PlantedInFailure, SideThatDisagreesOnTheOutcome) {
  job.advance(everyone);
  job.log_fault("kill 3");
  job.tell_done({0});
  job.tell_failed({1, 2}, {3});
  EXPECT_THAT(job.check_after_leaving({0, 1, 2}), Finds("P6", "rank 0 had that epoch done"));
}

TEST_F(PlantedInFailure, CutDoesNotExcuseTwoOutcomesAmongThoseThatGoOnTogether) {
  job.advance(everyone);
  job.log_fault("cut 2-3", PretendJob::timeout);
  job.log_fault("heal");
  job.tell_done({2});
  job[2].begin_epoch();
  job.tell_failed({0, 1, 2}, {3});
  job.regroup({0, 1, 2});
  EXPECT_THAT(job.check_after_leaving(everyone), Finds("P6", "rank 2 had that epoch done"));
}

TEST_F(PlantedInFailure, RegroupWithoutAHealthyProcess) {
  job.log_fault("kill 3");
  job.tell_failed({0, 1, 2}, {3});
  job.regroup({0, 1});
  EXPECT_THAT(job.check_after_leaving({0, 1, 2}), Finds("regroup", "without the healthy 2"));
}

TEST_F(PlantedInFailure, BothHalvesGoOn) {
  job.log_fault("cut 0-1", PretendJob::timeout);
  job.tell_failed({0, 1}, {2, 3});
  job.tell_failed({2, 3}, {0, 1});
  job.regroup({0, 1});
  job.regroup({2, 3});
  const Report report = job.check_after_leaving(everyone);
  EXPECT_THAT(report, Finds("regroup", "the minority 2-3"));
  EXPECT_THAT(report, Finds("regroup", "two sides"));
}

TEST_F(PlantedInFailure, MinorityThatKeepsSeatsForTheMajority) {
  job.log_fault("cut 0-1", PretendJob::timeout);
  job.tell_failed({2, 3}, {0, 1});
  job.regroup_by_an_interim({2, 3});
  EXPECT_THAT(job.check_after_leaving(everyone), Finds("regroup", "the minority 2-3"));
}

TEST_F(PlantedInFailure, MinorityThatEntersAnInterimAndEnds) {
  job.log_fault("cut 0-1", PretendJob::timeout);
  job.tell_failed({2, 3}, {}, relay::Reason::regrouping);
  job.enter_with_seats({2, 3});
  job.tell_failed({2, 3}, {0, 1});
  EXPECT_THAT(job.check_after_leaving({2, 3}), Finds("regroup", "the minority 2-3"));
}

TEST_F(PlantedInFailure, OnlyThoseLostBeforeARegroupCeaseToCount) {
  for (const bool is_before : {false, true}) {
    PretendJob halved;
    const auto strike = [&](const std::string& ranks) {
      halved.log_fault("kill " + ranks);
      halved.log_fault("kill-agent " + ranks);
    };
    halved.tell_failed(everyone, {}, relay::Reason::regrouping);
    if (is_before) strike("0");
    halved.enter_with_seats({1, 2, 3});
    std::this_thread::sleep_for(std::chrono::milliseconds{300});
    strike(is_before ? "1" : "0-1");
    halved.tell_failed({2, 3}, {0, 1});
    halved.regroup({2, 3}, 2);
    EXPECT_EQ(testing::Value(halved.check_after_leaving({2, 3}), Finds("regroup", "minority")),
              !is_before);
  }
}

/// Node 0 has only a seat in an interim. Then others die with their agents, and the rest are
/// refused.
bool is_refusal_wrong(std::optional<Seconds> age_of_replacement, const Ranks& dead) {
  PretendJob three{{0, 1, 2, 2}};
  const Ranks refused = Ranks{1, 2, 3} - dead;
  three.tell_failed({0, 1, 2, 3}, {}, relay::Reason::regrouping);
  three.log_fault("kill 0");
  const Seconds start = now();
  if (age_of_replacement) three.start_replacement(0);
  std::this_thread::sleep_for(std::chrono::duration<double>{age_of_replacement.value_or(0)});
  three.enter_with_seats({1, 2, 3});
  // After a stall, this is not the story that was asked for.
  if (age_of_replacement == 0 && now() > start + 0.9) return is_refusal_wrong(0, dead);
  std::this_thread::sleep_for(std::chrono::milliseconds{300});
  for (const Rank rank : dead) {
    if (rank != 0) three.log_fault("kill " + std::to_string(rank));
    three.log_fault("kill-agent " + std::to_string(rank));
  }
  three.tell_failed(refused, dead | Ranks{0});
  three[*refused.begin()].note_refusal("too few");
  return testing::Value(three.check_after_leaving(refused), Finds("regroup", "had the right"));
}

TEST_F(PlantedInFailure, InAnInterimANodeVotesIfItsReplacementIsWaiting) {
  EXPECT_TRUE(is_refusal_wrong(1.1, {1}));
  EXPECT_FALSE(is_refusal_wrong(std::nullopt, {1}));
}

TEST_F(PlantedInFailure, AReplacementThatHasOnlyJustStartedMayOrMayNotBeWaiting) {
  EXPECT_FALSE(is_refusal_wrong(0, {1}));
  EXPECT_TRUE(is_refusal_wrong(0, {2, 3}));
  EXPECT_FALSE(is_refusal_wrong(0, {0, 2, 3}));
  EXPECT_TRUE(is_refusal_wrong(std::nullopt, {0, 2, 3}));
}

TEST_F(PlantedInFailure, ANodeWhoseReplacementWasSurelyWaitingCountsThoughItDies) {
  PretendJob four;
  four.tell_failed(everyone, {}, relay::Reason::regrouping);
  four.log_fault("kill 0-1");
  four.start_replacement(0);
  four.start_replacement(1);
  std::this_thread::sleep_for(std::chrono::milliseconds{2000});
  four.enter_with_seats({2, 3});
  std::this_thread::sleep_for(std::chrono::milliseconds{300});
  four.log_fault("kill-agent 0");
  four.log_fault("kill 2");
  four.log_fault("kill-agent 2");
  four.tell_failed({3}, {0, 1, 2});
  four.regroup({3}, 2);
  EXPECT_TRUE(testing::Value(four.check_after_leaving({3}), Finds("regroup", "the minority 3")));
}

TEST_F(PlantedInFailure, InAnInterimOneVacantNodeMayVoteWhileAnotherDoesNotCount) {
  for (const bool is_replaced : {false, true}) {
    PretendJob four;
    four.tell_failed(everyone, {}, relay::Reason::regrouping);
    four.log_fault("kill 0-1");
    four.log_fault("kill-agent 0");
    if (is_replaced) four.start_replacement(1);
    four.enter_with_seats({2, 3});
    std::this_thread::sleep_for(std::chrono::milliseconds{300});
    four.log_fault("kill 2");
    four.log_fault("kill-agent 2");
    four.tell_failed({3}, {0, 1, 2});
    four.regroup({3}, 2);
    EXPECT_EQ(testing::Value(four.check_after_leaving({3}), Finds("regroup", "the minority 3")),
              !is_replaced);
  }
}

TEST_F(PlantedInFailure, MajorityThatIsRefused) {
  job.log_fault("cut 3", PretendJob::timeout);
  job.tell_failed({0, 1, 2}, {3});
  job[0].note_refusal("too few");
  EXPECT_THAT(job.check_after_leaving(everyone), Finds("regroup", "had the right to go on"));
}

TEST_F(PlantedInFailure, ANamedNodeThatCountsAgainstTheRegroup) {
  job.log_fault("cut 0", PretendJob::timeout);
  job.tell_failed({1, 2, 3}, {0});
  std::this_thread::sleep_for(std::chrono::milliseconds{1500});
  job.log_fault("kill-agent 3");
  job[1].note_refusal("too few");
  EXPECT_THAT(job.check_after_leaving({}), Finds("regroup", "had the right to go on"));
}

TEST_F(PlantedInFailure, MajorityOfNewcomersThatIsRefused) {
  job.replace_all_but_rank_0();
  job.log_fault("cut 0", PretendJob::timeout);
  job[1].note_refusal("too few");
  EXPECT_THAT(job.check_after_leaving({}), Finds("regroup", "had the right to go on"));
}

/// Rank 0 is replaced in a job that shrinks to two nodes, and in a later generation they are
/// parted.
class PlantedInATie : public testing::TestWithParam<Rank> {
 protected:
  void replace_rank_0(int launcher_pid) {
    job.log_fault("kill 0,2,3");
    job.tell_failed({1}, {0, 2, 3});
    job.start(0, launcher_pid);
    job.enter({0, 1}, 1, {Lineup::newcomer, 1});
  }

  /// The parameter is the rank that goes on.
  void expect_the_tie_to_go_to(Rank rightful) {
    const Rank winner = GetParam();
    job.enter({0, 1}, 2, {0, 1});
    job.log_fault("cut 0", PretendJob::timeout);
    job.tell_failed({0}, {1});
    job.tell_failed({1}, {0});
    job[1 - winner].note_refusal("too few");
    job.regroup({winner}, 3);
    const Report report = job.check_after_leaving({0, 1});
    EXPECT_EQ(testing::Value(report, Finds("regroup", "the minority")), winner != rightful);
    EXPECT_EQ(testing::Value(report, Finds("regroup", "had the right")), winner != rightful);
  }

  PretendJob job;
};

TEST_P(PlantedInATie, ANewLauncherLosesIt) {
  replace_rank_0(/*launcher_pid=*/1);
  expect_the_tie_to_go_to(1);
}

TEST_P(PlantedInATie, AReplacementUnderTheOldLauncherWinsIt) {
  replace_rank_0(/*launcher_pid=*/0);
  expect_the_tie_to_go_to(0);
}

TEST_P(PlantedInATie, ANewLauncherWinsItAfterACommit) {
  replace_rank_0(/*launcher_pid=*/1);
  job[1].note_keeping({}, 1, true);
  job[1].note_commit({.phase = 1, .stamp = 1});
  expect_the_tie_to_go_to(0);
}

TEST_P(PlantedInATie, ANewLauncherLosesItAfterAMereRestore) {
  replace_rank_0(/*launcher_pid=*/1);
  job[1].note_keeping({}, 1, true);
  job[1].note_commit({.is_restore = true});
  job[1].note_failed_step(Moment::committing);
  expect_the_tie_to_go_to(1);
}

TEST_P(PlantedInATie, ANewLauncherWinsItAfterACommitOfAJobThatDidNotStartAfresh) {
  replace_rank_0(/*launcher_pid=*/1);
  job[1].note_keeping({.may_start_afresh = true}, 1, true);
  job[1].note_commit({.is_restore = true, .phase = 1, .stamp = 1});
  job[1].note_commit({.phase = 2, .stamp = 3, .previous_stamp = 1});
  expect_the_tie_to_go_to(0);
}

INSTANTIATE_TEST_SUITE_P(EachWinner, PlantedInATie, testing::Values(0, 1));

TEST_F(PlantedInFailure, MostProcessesOnFewNodesAreAMinority) {
  PretendJob uneven{{0, 1, 1, 1}};
  uneven.log_fault("cut 0", PretendJob::timeout);
  uneven.tell_failed({0}, {1, 2, 3});
  uneven.tell_failed({1, 2, 3}, {0});
  uneven[0].note_refusal("too few");
  uneven.regroup({1, 2, 3});
  const Report report = uneven.check_after_leaving(everyone);
  EXPECT_THAT(report, Finds("regroup", "the minority 1-3"));
  EXPECT_THAT(report, Finds("regroup", "nodes 0 had the right to go on"));
}

TEST_F(PlantedInFailure, DeadProcessesCostNoVoteEvenBesideACut) {
  job.log_fault("kill 1-2");
  job.log_fault("cut 0", PretendJob::timeout);
  job.tell_failed({3}, {0, 1, 2});
  job[3].note_refusal("too few");
  EXPECT_THAT(job.check_after_leaving({0, 3}), Finds("regroup", "nodes 1-3 had the right"));
}

TEST_F(PlantedInFailure, DeadProcessesBehindACutGiveNoVote) {
  job.log_fault("kill 0-2");
  job.log_fault("cut 3", PretendJob::timeout);
  job.tell_failed({3}, {0, 1, 2});
  job.regroup({3});
  EXPECT_THAT(job.check_after_leaving({3}), Finds("regroup", "the minority 3"));
}

TEST_F(PlantedInFailure, KilledAgentsCountButDoNotVote) {
  for (const bool goes_on : {false, true}) {
    PretendJob halved;
    halved.log_fault("kill 0-1");
    halved.log_fault("kill-agent 0-1");
    halved.tell_failed({2, 3}, {0, 1});
    goes_on ? halved.regroup({2, 3}) : halved[2].note_refusal("too few");
    EXPECT_EQ(halved.check_after_leaving({2, 3}).findings.empty(), !goes_on);
  }
}

TEST_F(PlantedInFailure, NodesThatLeftDoNotCount) {
  job.log_fault("kill 1");
  job.log_fault("kill-agent 1");
  job.tell_failed({0, 2, 3}, {1});
  job.check_after_leaving({2, 3});
  job[0].note_refusal("too few");
  EXPECT_THAT(job.check_after_leaving({0}), Finds("regroup", "nodes 0 had the right"));
}

TEST_F(PlantedInFailure, ListThatNamesAHealthyNewcomer) {
  job.replace_all_but_rank_0();
  job.tell_failed({0, 1, 2}, {3});
  EXPECT_THAT(job.check_after_leaving({}), Finds("P4", "but 3 was not lost"));
}

TEST_F(PlantedInFailure, RivalThatFinishedNoEpochIsStillASecondGenerationAndNoExcuse) {
  job.replace_all_but_rank_0(/*does_last_join_a_rival=*/true);
  job.tell_failed({0, 1}, {2, 3});
  const Report report = job.check_after_leaving({});
  EXPECT_THAT(report, Finds("P4", "but 2-3 was not lost"));
  EXPECT_THAT(report, Finds("regroup", "two sides"));
}

TEST_F(PlantedInFailure, VeteransThatWentOnWithoutTheObserverMayNotBeNamedEither) {
  job.log_fault("cut 2-3", PretendJob::timeout + 1);
  job.tell_failed({0, 1}, {2, 3});
  job.regroup({0, 1});
  job.log_fault("heal");
  job.advance({});
  Lineup rival;
  rival.generation = 1;
  rival.launch_ranks = rival.previous_ranks = rival.nodes = {0, 1, 2, 3};
  rival.hosts = {"host0", "host1", "host2", "host3"};
  job[3].note_joined(rival, 3);
  job[3].begin_epoch();
  job.tell_failed({3}, {0, 1, 2});
  EXPECT_THAT(job.check_after_leaving({}), Finds("P4", "but 0-2 was not lost"));
}

TEST_F(PlantedInFailure, CutThatHealedBeforeAGenerationWithNewcomersIsNoExcuse) {
  struct Case {
    const char* cut;
    Seconds cut_age;
    Seconds heal_age;
  };
  constexpr Seconds timeout = PretendJob::timeout;
  for (const Case& test : {Case{"cut 3 0-1", timeout + 1, 0}, Case{"cut 3 0-1", timeout - 2, 0},
                           Case{"cut 3 0-1", timeout + 3, 2}, Case{"cut 3", timeout + 1, 0}}) {
    PretendJob healed;
    healed.log_fault(test.cut, test.cut_age);
    healed.log_fault("heal", test.heal_age);
    healed.replace_all_but_rank_0();
    healed.tell_failed({0, 1}, {2, 3});
    EXPECT_THAT(healed.check_after_leaving({}), Finds("P4", "but 2-3 was not lost"));
  }
}

TEST_F(PlantedInFailure, FaultNotedLateIsExcusedOnlyByClockSkew) {
  job.tell_failed({0, 1, 2}, {3});
  job.log_fault("kill 3");
  EXPECT_THAT(job.check_after_leaving({0, 1, 2}), Finds("P4", "3 was not lost"));
  EXPECT_THAT(job.check_after_leaving({}, /*clock_skew=*/10), IsClean());
}

TEST_F(PlantedInFailure, RecordThatIsMissingIsExcusedOnlyIfItsHostWasDestroyed) {
  job.lose_record(3);
  job.log_fault("kill host3");
  job.tell_failed({0, 1, 2}, {3});
  EXPECT_THAT(job.check_after_leaving({0, 1, 2}), Finds("record", "ranks 3 left no record"));
  job.log_fault("destroy host3", PretendJob::timeout);
  EXPECT_THAT(job.check_after_leaving({}), IsClean());
}

TEST_F(PlantedInFailure, FaultLogThatMakesNoSense) {
  job.log_fault("kill nosuchhost");
  EXPECT_THROW(job.check_after_leaving(everyone), std::runtime_error);
}

/// Each has restored nothing, and committed phases 1 and 2. A commit's stamp is ten times its
/// phase.
class PlantedInState : public testing::Test {
 protected:
  static constexpr const char* gone = "the committed state is gone";

  void commit_twice(const StateSettings& settings = {},
                    const std::vector<int>& nodes = {0, 1, 2, 3}) {
    settings_ = settings;
    for (const Rank rank : everyone) {
      job[rank].note_keeping(settings, nodes[rank]);
      job[rank].note_commit({.is_restore = true});
      job[rank].note_commit({.phase = 1, .stamp = 10});
      job[rank].note_commit({.phase = 2, .stamp = 20, .previous_stamp = 10});
    }
  }

  void lose(const Ranks& victims) {
    survivors_ = everyone - victims;
    job.log_fault("kill " + to_text(victims));
    job.tell_failed(survivors_, victims);
    job.regroup(survivors_);
    for (const Rank rank : survivors_) job[rank].note_keeping(settings_, rank);
  }

  void restore(const Ranks& ranks, std::uint64_t phase, std::uint64_t stamp,
               std::uint64_t previous = 0) {
    for (const Rank rank : ranks) job[rank].note_commit({true, phase, stamp, previous});
  }

  void abort(const Ranks& ranks, const std::string& message) {
    for (const Rank rank : ranks) {
      job[rank].begin_epoch();
      job[rank].note_failure({Reason::aborted, {}, message});
    }
  }

  Report check() { return job.check_after_leaving(survivors_); }

  PretendJob job;

 private:
  StateSettings settings_;
  Ranks survivors_ = everyone;
};

TEST_F(PlantedInState, TheLastCommitIsClean) {
  commit_twice();
  lose({3});
  restore({0, 1, 2}, 2, 20);
  EXPECT_THAT(check(), IsClean());
}

TEST_F(PlantedInState, ACommitThatNobodyWasToldOfIsClean) {
  commit_twice();
  lose({3});
  restore({0, 1, 2}, 3, 30, 20);
  EXPECT_THAT(check(), IsClean());
}

TEST_F(PlantedInState, WrongContents) {
  commit_twice();
  job[1].note_commit({.phase = 3, .stamp = 30, .error = "the array"});
  EXPECT_THAT(check(), Finds("P11", "wrong contents in the array"));
}

TEST_F(PlantedInState, UndoingWhatOnlyAVictimWasToldOf) {
  commit_twice();
  job[3].note_commit({.phase = 3, .stamp = 30, .previous_stamp = 20});
  lose({3});
  restore({0, 1, 2}, 2, 20);
  EXPECT_THAT(check(), Finds("P11", "undid a commit"));
}

TEST_F(PlantedInState, AnotherTryAtThePhaseThatWasDone) {
  commit_twice();
  lose({3});
  restore({0, 1, 2}, 2, 21, 10);
  EXPECT_THAT(check(), Finds("P11", "not built on"));
}

TEST_F(PlantedInState, ANextPhaseOfAnotherTry) {
  commit_twice();
  lose({3});
  restore({0, 1, 2}, 3, 30, 21);
  EXPECT_THAT(check(), Finds("P11", "not built on"));
}

TEST_F(PlantedInState, AMixOfTwoPhases) {
  commit_twice();
  lose({3});
  restore({0, 1}, 2, 20);
  restore({2}, 3, 30, 20);
  EXPECT_THAT(check(), Finds("P11", "another commit than the rest"));
}

TEST_F(PlantedInState, AMixOfTwoTriesAtOnePhase) {
  commit_twice();
  lose({3});
  restore({0, 1}, 3, 30, 20);
  restore({2}, 3, 31, 20);
  EXPECT_THAT(check(), Finds("P11", "another commit than the rest"));
}

TEST_F(PlantedInState, GoneWithTwoNodesIsClean) {
  commit_twice();
  lose({2, 3});
  abort({0, 1}, gone);
  EXPECT_THAT(check(), IsClean());
}

TEST_F(PlantedInState, GoneWithTwoProcessesOfOneNode) {
  commit_twice({}, {0, 0, 1, 1});
  lose({2, 3});
  abort({0, 1}, gone);
  EXPECT_THAT(check(), Finds("P11", "do not explain"));
}

TEST_F(PlantedInState, GoneInSpiteOfTwoCopies) {
  commit_twice({.copies = 2});
  lose({2, 3});
  abort({0, 1}, gone);
  EXPECT_THAT(check(), Finds("P11", "do not explain"));
}

TEST_F(PlantedInState, GoneInSpiteOfADirectory) {
  commit_twice({.has_directory = true});
  lose({2, 3});
  abort({0, 1}, gone);
  EXPECT_THAT(check(), Finds("P11", "do not explain"));
}

TEST_F(PlantedInState, GoneOnlyForSome) {
  commit_twice();
  lose({2, 3});
  abort({0}, gone);
  restore({1}, 2, 20);
  EXPECT_THAT(check(), Finds("P11", "but others were not"));
}

TEST_F(PlantedInState, AnAbortForAnotherReason) {
  commit_twice();
  lose({2, 3});
  abort({0, 1}, "a record ends too soon");
  EXPECT_THAT(check(), Finds("P11", "do not explain"));
}

TEST_F(PlantedInState, StartingAfreshWithoutNeed) {
  commit_twice({.may_start_afresh = true});
  lose({3});
  restore({0, 1, 2}, 0, 0);
  EXPECT_THAT(check(), Finds("P11", "undid a commit"));
}

TEST_F(PlantedInState, StartingAfreshWithoutLeave) {
  commit_twice();
  lose({2, 3});
  restore({0, 1}, 0, 0);
  EXPECT_THAT(check(), Finds("P11", "undid a commit"));
}

}  // namespace
}  // namespace chaos
