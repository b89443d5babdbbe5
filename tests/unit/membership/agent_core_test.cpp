// One agent among peers whose every message is written by hand. tests/sim/ has whole jobs.
#include "membership/agent_core.hpp"

#include <gtest/gtest.h>

#include "agent_among_peers.hpp"

namespace relay::test {
namespace {

using enum Connection::State;

const Report death_of_agent_3{
    .version = 1, .cause = crash_cause(), .gone = set_of({3}), .dead = set_of({3})};

TEST_F(AgentAmongPeers, PassesOnOneQuestionAboutAQueueAtATimeAndCountsTheAnswers) {
  const auto ask = [&] {
    say(1, QueueQuery{0});
    run_for(100ms);
    return out[1]->all<QueueState>().back().times_emptied;
  };
  const auto count_questions = [&] {
    return std::ranges::count_if(
        notices, [](const ToProcess& each) { return std::holds_alternative<QueueQuery>(each); });
  };
  EXPECT_EQ(ask(), 0U);
  EXPECT_EQ(ask(), 0U);
  EXPECT_EQ(count_questions(), 1);
  core.hear(process, QueueEmptied{}, now);
  EXPECT_EQ(ask(), 1U);
  EXPECT_EQ(count_questions(), 2);
}

TEST_F(AgentAmongPeers, KeepsItsVoteIfItsProcessWasExcluded) {
  EXPECT_TRUE(stays_once_its_process_has_left_excluded());
}

class AgentWithOnePeer : public AgentAmongPeers {
 protected:
  AgentWithOnePeer() : AgentAmongPeers(2) {}
};

TEST_F(AgentWithOnePeer, LeavesIfItsProcessWasExcluded) {
  EXPECT_FALSE(stays_once_its_process_has_left_excluded());
}

TEST_F(AgentAmongPeers, HasNoDoubtsOfOneThatAnotherSawDie) {
  reset_connections_with(3);
  say(1, death_of_agent_3);
  run_for(1s);
  EXPECT_FALSE(last_report().has_doubts);
}

TEST_F(AgentAmongPeers, NorOfOneThatAnotherHasGivenUp) {
  reset_connections_with(3);
  say(1, Report{.version = 1, .cause = crash_cause(), .given_up = set_of({3})});
  run_for(1s);
  EXPECT_FALSE(last_report().has_doubts);
}

TEST_F(AgentAmongPeers, VouchesForNobodyFromBeforeALongPauseOfItsOwn) {
  say(1, Report{.version = 1, .cause = crash_cause(), .unreachable = set_of({3})});
  run_for(1s);
  ASSERT_TRUE(last_report().vouched.contains(3));
  in.erase(3);
  out.erase(3);
  now += 100s;
  step();
  EXPECT_FALSE(last_report().vouched.contains(3));
}

TEST_F(AgentAmongPeers, ButWaitsForAFarewellThatAnotherHasHad) {
  reset_connections_with(3);
  say(1, Report{.version = 1, .cause = crash_cause(), .gone = set_of({3})});
  run_for(1s);
  EXPECT_TRUE(last_report().has_doubts);
}

/// It has no quorum, and was paused just before it would have ruled. Agent 1 is on its side, and
/// answers only when the test says so.
class WokenAgent : public AgentAmongPeers {
 protected:
  WokenAgent() : AgentAmongPeers(5) {
    say(1, Report{.version = 1, .cause = crash_cause(), .given_up = set_of({2, 3, 4})});
    run_for(200ms);
    to_ally = out.extract(1).mapped();
    in.erase(1);
    now += 10s;
  }

  std::optional<RankSet> lost() const {
    for (const ToProcess& notice : notices) {
      if (const auto* const ruling = std::get_if<Ruling>(&notice)) return ruling->verdict.lost;
    }
    return std::nullopt;
  }

  Line* to_ally = nullptr;
};

TEST_F(WokenAgent, KeepsNobodyWhoHasNotAnsweredSince) {
  run_for(35s);
  EXPECT_EQ(lost(), set_of({1, 2, 3, 4}));
}

TEST_F(WokenAgent, RulesAsSoonAsTheRestOfItsSideHaveAnswered) {
  run_for(1s);
  EXPECT_FALSE(lost());
  to_ally->acknowledge();
  run_for(100ms);
  EXPECT_EQ(lost(), set_of({2, 3, 4}));
}

TEST_F(WokenAgent, RulesEvenIfItIsPausedAfterEveryStep) {
  for (int round = 0; round < 3; ++round, now += 10s) {
    step();
    to_ally->acknowledge();
  }
  EXPECT_EQ(lost(), set_of({2, 3, 4}));
}

TEST_F(AgentAmongPeers, SaysWhatALeaverKnewToBeDoneWhenItSaysThatThatHasGone) {
  const EpochByConveyor done{1};
  say(1, Report{.version = 1, .cause = crash_cause()});
  run_for(100ms);
  say(3, Farewell{{.version = 1, .done = done, .possible = done, .has_left = true}});
  run_for(100ms);
  ASSERT_TRUE(last_report().gone.contains(3));
  for (const Report& report : out[1]->all<Report>()) {
    if (!report.gone.contains(3)) continue;
    EXPECT_EQ(report.done, done);
  }
}

/// Agent 3's process has died, all know the list, and this agent's process asks to regroup.
class AgentWithoutReplacement : public AgentAmongPeers {
 protected:
  void ask(bool waits_only_for_expected, bool is_expected) {
    say(1, Report{.version = 1, .cause = crash_cause()});
    say(2, Report{.version = 1, .cause = crash_cause()});
    say_of_the_dead(is_expected);
    say(1, Ruling{.verdict = {.cause = crash_cause(), .lost = set_of({3})}});
    run_for(1s);
    core.hear(process, RegroupRequest{10'000, false, {}, waits_only_for_expected}, now);
  }

  void say_of_the_dead(bool is_expected) {
    Report report{.version = ++version_, .cause = crash_cause(), .exited = set_of({3})};
    report.expects_applicant = is_expected;
    say(3, report);
  }

  bool is_ready_after(Duration span) {
    run_for(span);
    return last_report().is_ready;
  }

 private:
  decltype(Report::version) version_ = 0;
};

TEST_F(AgentWithoutReplacement, DoesNotWaitForOneThatNobodyExpects) {
  ask(/*waits_only_for_expected=*/true, /*is_expected=*/false);
  EXPECT_TRUE(is_ready_after(100ms));
}

TEST_F(AgentWithoutReplacement, WaitsAllTheSameIfTheProgramSaysSo) {
  ask(/*waits_only_for_expected=*/false, /*is_expected=*/false);
  EXPECT_FALSE(is_ready_after(9s));
  EXPECT_TRUE(is_ready_after(2s));
}

TEST_F(AgentWithoutReplacement, WaitsUntilItIsNoLongerExpected) {
  ask(/*waits_only_for_expected=*/true, /*is_expected=*/true);
  EXPECT_FALSE(is_ready_after(3s));
  say_of_the_dead(/*is_expected=*/false);
  EXPECT_TRUE(is_ready_after(100ms));
}

TEST_F(AgentWithoutReplacement, DoesNotWaitForEverForOneThatIsExpected) {
  ask(/*waits_only_for_expected=*/true, /*is_expected=*/true);
  EXPECT_FALSE(is_ready_after(9s));
  EXPECT_TRUE(is_ready_after(2s));
}

TEST_F(AgentAmongPeers, ANoticeInARegroupHoldsInTheNextGenerationWhileAnotherHostStays) {
  const SharedFlag& has_notice = ledger.header().recovery.has_notice;
  say(1, Report{.version = 1, .cause = Cause{Reason::regrouping}});
  core.give_notice(now);
  run_for(100ms);
  ASSERT_TRUE(has_notice);
  core.hear(process, RegroupRequest{}, now);
  say(1, Succession{});
  run_for(100ms);
  ASSERT_EQ(core.roster()->generation, 1);
  EXPECT_TRUE(has_notice);

  const PeerMessage theirs{core.roster()->id, 1, Report{.version = 1, .has_notice = true}};
  for (auto& [agent, line] : in) line->inbox.push_back(wire::encode(theirs));
  run_for(100ms);
  EXPECT_FALSE(has_notice);
}

TEST_F(AgentAmongPeers, RemembersADeathThatTheSuccessionHasMissed) {
  core.hear(process, RegroupRequest{}, now);
  reset_connections_with(3);
  say(1, death_of_agent_3);
  say(2, Succession{});
  run_for(1s);
  ASSERT_EQ(core.roster()->generation, 1);
  EXPECT_TRUE(last_report().gone.contains(3));
}

TEST_F(AgentAmongPeers, RemembersATimeoutOfANewcomerThatTheSuccessionHasMissed) {
  connect(8);
  core.hear(process, RegroupRequest{}, now);
  in[8]->state = out[8]->state = failed;
  run_for(40s);
  const Member newcomer{.incarnation = 9, .launch_rank = 3, .node_key = 9, .agent = id_of(8)};
  say(1, Succession{.lost = set_of({3}), .applicants = {newcomer}, .agents = {{id_of(8)}}});
  run_for(1s);
  ASSERT_EQ(core.roster()->generation, 1);
  EXPECT_EQ(last_report().unreachable, set_of({3}));
}

TEST_F(AgentAmongPeers, LearnsFromANewcomerWhatAQuorumHasDecided) {
  connect(8);
  core.hear(process, RegroupRequest{}, now);
  const Member newcomer{.incarnation = 9, .launch_rank = 3, .node_key = 9, .agent = id_of(8)};
  Succession succession{.lost = set_of({3}), .applicants = {newcomer}, .agents = {{id_of(8)}}};
  succession.minority = set_of({1});
  say(8, succession);
  run_for(100ms);
  EXPECT_EQ(core.roster()->generation, 0);
  succession.minority = {};
  say(8, succession);
  run_for(100ms);
  EXPECT_EQ(core.roster()->generation, 1);
}

TEST_F(AgentAmongPeers, TakesNoNewcomerForARivalThatHasGoneOnFromThisGeneration) {
  core.hear(process, RegroupRequest{}, now);
  const Member restarted{.incarnation = 9, .launch_rank = 3, .node_key = 4, .agent = id_of(3)};
  say(1, Succession{.lost = set_of({3}), .applicants = {restarted}});
  run_for(100ms);
  const Roster next = core.roster()->after({.lost = set_of({0})});
  in[3]->inbox.push_back(wire::encode(PeerMessage{next.id, next.generation, PackedRoster{next}}));
  run_for(100ms);
  EXPECT_EQ(core.roster()->id, next.id);
}

TEST_F(AgentAmongPeers, ShowsALongSleeperThatItHadJoinedItsGeneration) {
  const Member restarted{.incarnation = 9, .launch_rank = 0, .node_key = 1, .agent = id_of(0)};
  EmptyLedger its_ledger;
  core.enrol(restarted, /*is_applicant=*/true, {30s}, its_ledger);
  say(1, Succession{.lost = set_of({0}), .applicants = {restarted}});
  run_for(100ms);
  const std::uint64_t slept_in = core.roster()->id;
  for (const RankSet& lost : {set_of({3}), RankSet{}}) {
    core.hear(restarted.incarnation, RegroupRequest{}, now);
    in[1]->inbox.push_back(wire::encode(
        PeerMessage{core.roster()->id, core.roster()->generation, Succession{.lost = lost}}));
    run_for(100ms);
  }
  ASSERT_EQ(core.roster()->generation, 3);
  out[3]->sent.clear();
  in[3]->inbox.push_back(wire::encode(PeerMessage{slept_in, 1, Pong{}}));
  run_for(100ms);
  ASSERT_EQ(out[3]->all<Succession>().size(), 1U);
  EXPECT_EQ(out[3]->all<Succession>().front().lost, set_of({3}));
}

TEST_F(AgentAmongPeers, RefusesARegroupByTheHostsThatStillCount) {
  say(3, Farewell{{.version = 1, .has_left = true}});
  say(1, Report{.version = 1, .cause = crash_cause(), .given_up = set_of({1, 2})});
  core.hear(process, RegroupRequest{}, now);
  run_for(5s);
  ASSERT_TRUE(was_told<Refusal>());
  EXPECT_TRUE(std::get<Refusal>(notices.back()).why.starts_with("only 1 of 3 "));
}

TEST_F(AgentAmongPeers, TakesBackItsApplicationAsSoonAsAMemberIsLate) {
  EmptyLedger its_ledger;
  core.enrol({.incarnation = 9, .agent = id_of(0)}, /*is_applicant=*/true, {30s}, its_ledger);
  say(1, Succession{.lost = set_of({0}), .agents = {{id_of(1)}}});
  run_for(1s);
  ASSERT_FALSE(out[1]->all<JoinRequest>().empty());
  ASSERT_EQ(out[1]->all<JoinRequest>().back().connected.size(), 3U);
  in.erase(3);
  out.erase(3);
  run_for(10s);
  EXPECT_EQ(out[1]->all<JoinRequest>().back().connected.size(), 2U);
}

TEST_F(AgentAmongPeers, LetsAPausedEndOfADeafLinkHoldBackNoOtherNews) {
  for (int generation = 0; generation < 2; ++generation) {
    core.hear(process, SilentLink{3}, now);
    core.hear(process, Cause{Reason::broken_link}, now);
    run_for(1s);
    core.hear(process, RegroupRequest{}, now);
    if (generation == 0) say(1, Succession{});
    step();
  }
  ASSERT_EQ(last_report().requests.size(), 1U);
  EXPECT_FALSE(last_report().has_doubts);
  const Report abort{.version = 1, .cause = Cause{Reason::aborted}};
  for (const int agent : {1, 2})
    in[agent]->inbox.push_back(wire::encode(PeerMessage{core.roster()->id, 1, abort}));
  out[1]->sent.clear();
  run_for(2s);
  EXPECT_TRUE(last_report().requests.empty());
  EXPECT_FALSE(out[1]->all<Proposal<Ruling>>().empty());
}

TEST_F(AgentAmongPeers, RepeatsTheRulingWithItsFarewell) {
  out[3]->is_flushed = false;
  say(1, Ruling{.verdict = {crash_cause(), set_of({3})}, .named = set_of({3})});
  run_for(100ms);
  core.leave(now);
  ASSERT_TRUE(out[3]->all<Ruling>().empty());
  out[3]->is_flushed = true;
  run_for(100ms);
  EXPECT_EQ(out[3]->all<Ruling>().size(), 1U);
  EXPECT_EQ(out[3]->all<Farewell>().size(), 1U);
}

TEST_F(AgentAmongPeers, GetsTheSuccessionThroughALinkThatIsFullWheneverThePeerAsks) {
  core.hear(process, RegroupRequest{}, now);
  say(1, Succession{});
  run_for(100ms);
  for (int round = 0; round < 3; ++round) {
    out[3]->is_flushed = false;
    say(3, Pong{});
    run_for(50ms);
    out[3]->is_flushed = true;
    run_for(50ms);
  }
  EXPECT_FALSE(out[3]->all<Succession>().empty());
}

TEST_F(AgentAmongPeers, BlamesNoNodeForALinkToAProcessThatIsDead) {
  core.hear(process, DeadLink{3}, now);
  run_for(1s);
  say(3, Report{.version = 1, .cause = crash_cause(), .exited = set_of({3})});
  run_for(1s);
  EXPECT_TRUE(last_report().unreachable.empty());
}

TEST_F(AgentAmongPeers, BlamesEveryNodeWhoseLiveProcessCannotBeCalled) {
  for (const int agent : {2, 3}) {
    core.hear(process, DeadLink{agent}, now);
    say(agent, Report{.version = 1, .cause = Cause{Reason::broken_link}});
  }
  run_for(1s);
  EXPECT_EQ(last_report().unreachable, set_of({2, 3}));
}

TEST_F(AgentAmongPeers, RefusesARegroupToAProcessThatTheGenerationTookForAbsent) {
  // It had not asked when the others went on with it.
  say(1, Succession{});
  run_for(100ms);
  ASSERT_FALSE(was_told<Refusal>());
  core.hear(process, RegroupRequest{}, now);
  run_for(100ms);
  EXPECT_TRUE(was_told<Refusal>());
}

TEST_F(AgentAmongPeers, ReportsItsOwnProcessThatAnotherHasGivenUp) {
  say(1, Ruling{.verdict = {crash_cause(), set_of({2})}});
  say(3, Report{.version = 1, .cause = crash_cause(), .expelled = set_of({0})});
  run_for(1s);
  EXPECT_TRUE(last_report().expelled.contains(0));
}

TEST_F(AgentAmongPeers, ForgetsWhatAnOutsiderSaidTooEarlyWhenItForgetsTheOutsider) {
  const auto ask_too_early = [&](int outsider) {
    connect(outsider);
    in[outsider]->inbox.push_back(wire::encode(PeerMessage{roster.after({}).id, 1, JoinRequest{}}));
    step();
  };
  ask_too_early(8);
  reset_connections_with(8);
  run_for(40s);
  ask_too_early(9);
  say(1, Succession{});
  EXPECT_NO_THROW(run_for(100ms));
  EXPECT_EQ(core.roster()->generation, 1);
}

TEST_F(AgentAmongPeers, ForgetsNoOutsiderWhoseMessagesAreYetToBeHeard) {
  connect(8);
  connect(9);
  // All in one step: a new generation, and then the last words of one that has gone.
  say(1, Succession{});
  for (const int outsider : {8, 9})
    in[outsider]->inbox.push_back(wire::encode(PeerMessage{roster.after({}).id, 1, JoinRequest{}}));
  in[8]->inbox.push_back(wire::encode(PeerMessage{.body = Farewell{}}));
  in[8]->state = finished;
  EXPECT_NO_THROW(run_for(100ms));
}

TEST_F(AgentAmongPeers, CallsAgainIfAChallengeIsNotFollowedByAWelcome) {
  run_for(2s);
  out[3]->state = failed;
  run_for(300ms);
  Line& call = network.calls_to(id_of(3)).back();
  call.state = greeting;
  run_for(3s);
  ASSERT_FALSE(call.is_hung_up);
  call.is_challenged = true;
  run_for(2s);
  EXPECT_TRUE(call.is_hung_up);
  EXPECT_NE(&network.calls_to(id_of(3)).back(), &call);
}

TEST_F(AgentAmongPeers, ReportsBeforeItVotes) {
  say(1, Report{.version = 1, .cause = crash_cause(), .exited = set_of({1})});
  say(1, Proposal<Ruling>{{1, 1}});
  out[1]->sent.clear();
  step();
  ASSERT_EQ(out[1]->all<Vote<Ruling>>().size(), 1U);
  const auto is_a_vote = [](const wire::Bytes& bytes) {
    return std::holds_alternative<Vote<Ruling>>(wire::decode<PeerMessage>(bytes).value().body);
  };
  out[1]->sent.erase(std::ranges::find_if(out[1]->sent, is_a_vote), out[1]->sent.end());
  EXPECT_EQ(out[1]->all<Report>().size(), 1U);
}

}  // namespace
}  // namespace relay::test
