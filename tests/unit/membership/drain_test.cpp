// When a host's notice is given up, and what is then left of it.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "agent_among_peers.hpp"

namespace relay::test {
namespace {

class AgentWithNotice : public AgentAmongPeers {
 protected:
  AgentWithNotice() {
    flags.has_checkpoints = true;
    let_paths_pass_their_test(2);
  }

  void say_now(int agent, PeerMessage::Body body) {
    const PeerMessage message{core.roster()->id, core.roster()->generation, std::move(body)};
    in[agent]->inbox.push_back(wire::encode(message));
  }

  /// Returns how many the agent has asked for.
  int fail_every_hand_over() {
    int tries = 0;
    for (run_for(2s); is_halted() && tries < 100; run_for(2s)) {
      ++tries;
      EXPECT_TRUE(flags.has_notice);
      core.hear(process, RegroupRequest{}, now);
      say_now(1, Succession{});
      step();
      let_paths_pass_their_test(2);
      core.hear(process, FailedHandOver{"no room"}, now);
    }
    return tries;
  }

  std::string last_objection() const {
    std::string objection;
    for (const ToProcess& notice : notices) {
      if (const auto* const reply = std::get_if<OrderReply>(&notice)) objection = reply->objection;
    }
    return objection;
  }

  bool is_halted() { return ledger.header().is_halted; }

  RecoveryFlags& flags = ledger.header().recovery;
};

class AgentBesideALeaver : public AgentAmongPeers {
 protected:
  /// The process sees its link with the leaver close before anything else.
  Cause cause_once_one_has_left(bool has_notice) {
    const Cause closed{Reason::broken_link, "a link has closed"};
    core.hear(process, closed, now);
    for (const int agent : {1, 2}) say(agent, Report{.version = 1, .cause = closed});
    const RankSet leaver = set_of({3});
    say(3, Farewell{{.version = 1,
                     .exited = leaver,
                     .left = leaver,
                     .withdrawn = leaver,
                     .has_left = true,
                     .has_notice = has_notice}});
    run_for(400ms);
    for (const int agent : {1, 2}) say(agent, Vote<Ruling>{.promised = {1, 0}});
    run_for(100ms);
    return out[1]->all<Proposal<Ruling>>().at(1).value.value().verdict.cause;
  }
};

TEST_F(AgentBesideALeaver, CallsItADrainIfThatHadNotice) {
  EXPECT_EQ(cause_once_one_has_left(/*has_notice=*/true), drain_cause());
}

TEST_F(AgentBesideALeaver, AndOtherwiseDoesNot) {
  EXPECT_EQ(cause_once_one_has_left(/*has_notice=*/false), leaving_cause());
}

TEST_F(AgentWithNotice, CallsAnOrderOffAfterAFewFailedHandOvers) {
  for (const std::uint64_t id : {1, 2}) {
    core.hear(process, Order{.id = id}, now);
    EXPECT_EQ(fail_every_hand_over(), Drain::most_tries);
    EXPECT_THAT(last_objection(), testing::HasSubstr("no room"));
    EXPECT_FALSE(flags.has_notice);
    EXPECT_FALSE(last_report().has_notice);
    EXPECT_FALSE(core.drain().has_notice());
  }
}

TEST_F(AgentWithNotice, ThatMustGoGivesUpAfterAsManyAndIsNoHeir) {
  core.give_notice(now);
  EXPECT_EQ(fail_every_hand_over(), Drain::most_tries);
  EXPECT_TRUE(core.drain().failure());
  EXPECT_TRUE(last_report().has_notice);
}

TEST_F(AgentWithNotice, ThatMustGoWaitsForAnotherToCallOffItsOrder) {
  for (const int agent : {1, 2, 3})
    say(agent, Report{.version = 2, .has_notice = true, .may_stay = agent == 3});
  core.give_notice(now);
  run_for(1s);
  EXPECT_FALSE(core.drain().failure());
  EXPECT_FALSE(flags.has_notice);
  say(3, Report{.version = 3});
  run_for(1s);
  EXPECT_TRUE(flags.has_notice);
}

TEST_F(AgentWithNotice, WaitsForACommitUntilItsTimeIsUp) {
  flags.notice_wait = 15s;
  flags.commit_due = now + 10s;
  core.give_notice(now);
  run_for(14s);
  EXPECT_TRUE(flags.leaves_at_commit);
  EXPECT_FALSE(is_halted());
  run_for(2s);
  EXPECT_TRUE(is_halted());
  EXPECT_TRUE(flags.has_notice);
}

TEST_F(AgentWithNotice, WaitsForNoCommitThatWouldComeTooLate) {
  flags.notice_wait = 15s;
  flags.commit_due = now + 20s;
  core.give_notice(now);
  run_for(1s);
  EXPECT_TRUE(is_halted());
}

TEST_F(AgentWithNotice, NorForOneThatIsOverdue) {
  flags.notice_wait = 15s;
  flags.commit_overdue = now + 3s;
  core.give_notice(now);
  run_for(2s);
  EXPECT_FALSE(is_halted());
  run_for(2s);
  EXPECT_TRUE(is_halted());
}

TEST_F(AgentWithNotice, NorIfItHoldsTheJobBack) {
  flags.notice_wait = 15s;
  core.give_notice(now);
  say(1, TooSlow{});
  run_for(1s);
  EXPECT_TRUE(is_halted());
  EXPECT_TRUE(flags.is_slow);
}

TEST_F(AgentWithNotice, KeepsItsSpareForAnOrderThatIsCalledOff) {
  EmptyLedger spare_ledger;
  core.enrol({.incarnation = 99, .launch_rank = 4, .agent = id_of(0)}, /*is_applicant=*/true, {30s},
             spare_ledger);
  core.hear(process, Order{.id = 1}, now);
  run_for(1s);
  EXPECT_THAT(last_report().applicants, testing::IsEmpty());
  for (const int agent : {1, 2, 3}) say(agent, Report{.version = 2, .has_notice = true});
  run_for(1s);
  EXPECT_THAT(last_report().applicants, testing::SizeIs(1));
}

}  // namespace
}  // namespace relay::test
