// Going on without a host before its timeout, and whom a leaver then still waits for.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "agent_among_peers.hpp"

namespace relay::test {
namespace {

/// One of five, in a job that can do without one host and has a short timeout of 8 s.
class AgentThatCanRecover : public AgentAmongPeers {
 protected:
  AgentThatCanRecover() : AgentAmongPeers(5) {
    RecoveryFlags& flags = ledger.header().recovery;
    flags.has_checkpoints = true;
    flags.spare_nodes = 1;
    flags.short_timeout = 8s;
  }

  void silence(int agent) {
    silent_[agent] = {in.extract(agent).mapped(), out.extract(agent).mapped()};
  }

  void say_while_silent(int agent, PeerMessage::Body body) {
    heal(agent);
    say(agent, std::move(body));
    silence(agent);
  }

  void heal(int agent) { std::tie(in[agent], out[agent]) = silent_.at(agent); }

  /// Agent 1 says that of agent 4, the job goes on without it, and then ends.
  bool leaves_soon_after(Report report, const AgentSet& removed = {}) {
    run_for(10ms);
    report.version = 1;
    report.cause = crash_cause();
    say(1, report);
    core.hear(process, RegroupRequest{}, now);
    say(1, Succession{.lost = set_of({4}), .removed = removed});
    run_for(100ms);
    core.leave(now);
    // Too short for a peer to be late, which takes the longer the longer the timeout is.
    run_for(200ms);
    return core.has_left();
  }

  AgentSet requested() {
    AgentSet agents;
    for (const RemovalRequest& request : last_report().requests) agents.merge(request.agents);
    return agents;
  }

  OrderReply reply() const {
    for (const ToProcess& notice : notices) {
      if (const auto* const found = std::get_if<OrderReply>(&notice)) return *found;
    }
    return {.objection = "no reply"};
  }

 private:
  std::map<int, std::pair<Line*, Line*>> silent_;
};

TEST_F(AgentThatCanRecover, AsksToDropAHostAfterTheShortTimeoutUntilItAnswers) {
  silence(4);
  run_for(7s);
  EXPECT_FALSE(last_report().cause);
  run_for(3s);
  EXPECT_EQ(requested(), set_of({4}));
  EXPECT_TRUE(last_report().unreachable.empty());
  heal(4);
  run_for(1s);
  EXPECT_TRUE(requested().empty());
}

TEST_F(AgentThatCanRecover, DropsNobodyUntilTheRestHaveAnsweredSinceItWasLate) {
  ledger.header().recovery.short_timeout = 3s;
  silence(3);
  silence(4);
  // A write to one shows it to be late, and overdue, before the other has missed a probe.
  say_while_silent(4, Ping{});
  run_for(20s);
  EXPECT_FALSE(last_report().cause);
}

TEST_F(AgentThatCanRecover, GivesTheLastHostBehindAHealingCutTheWholeTimeout) {
  silence(3);
  silence(4);
  run_for(10s);
  heal(3);
  run_for(19s);
  EXPECT_FALSE(last_report().cause);
  run_for(3s);
  EXPECT_EQ(last_report().unreachable, set_of({4}));
  EXPECT_TRUE(requested().empty());
}

TEST_F(AgentThatCanRecover, RefusesToEvictAHostThatAnswersAndRaisesNoAlarm) {
  core.hear(process, Order{.id = 1, .to_evict = {id_of(4)}}, now);
  run_for(500ms);
  EXPECT_FALSE(out[4]->all<Ping>().empty());
  say(4, Pong{});
  run_for(2s);
  EXPECT_THAT(reply().objection, testing::HasSubstr("relay drain"));
  EXPECT_FALSE(last_report().cause);
}

TEST_F(AgentThatCanRecover, EvictsAPausedHostWithoutForce) {
  core.hear(process, Order{.id = 1, .to_evict = {id_of(4)}}, now);
  run_for(1200ms);
  EXPECT_EQ(requested(), set_of({4}));
}

TEST_F(AgentThatCanRecover, AnswersAnEvictionOnlyFromTheDecision) {
  core.hear(process, Order{.id = 1, .to_evict = {id_of(4)}, .is_forced = true}, now);
  run_for(100ms);
  EXPECT_EQ(requested(), set_of({4}));
  EXPECT_FALSE(was_told<OrderReply>());
  say(1, Ruling{{crash_cause(), set_of({4})}, set_of({4}), {}, set_of({4})});
  step();
  EXPECT_EQ(reply().objection, "");
}

TEST_F(AgentThatCanRecover, TakesBackAnEvictionThatTheRulingLeavesNoRoomFor) {
  core.hear(process, Order{.id = 1, .to_evict = {id_of(4)}, .is_forced = true}, now);
  run_for(100ms);
  say(1, Ruling{{crash_cause(), set_of({3})}, set_of({3})});
  run_for(100ms);
  EXPECT_THAT(reply().objection, testing::HasSubstr("commit could be lost"));
  EXPECT_TRUE(requested().empty());
}

TEST_F(AgentThatCanRecover, DoesNotActOnAnOrderThatHasExpiredDuringItsPause) {
  const Time received_at = now - Order::life_of_an_eviction;
  core.hear(process,
            Order{.to_evict = {id_of(4)},
                  .is_forced = true,
                  .received_ticks = received_at.time_since_epoch().count()},
            now);
  run_for(100ms);
  EXPECT_THAT(reply().objection, testing::HasSubstr("expired"));
  EXPECT_FALSE(last_report().cause);
}

TEST_F(AgentThatCanRecover, OwesNoFarewellToASilentHostThatWasDroppedEarly) {
  silence(4);
  EXPECT_TRUE(leaves_soon_after({}, /*removed=*/set_of({4})));
}

TEST_F(AgentThatCanRecover, OwesAFarewellToAHostThatPassedThePauseLimit) {
  silence(4);
  EXPECT_FALSE(leaves_soon_after({.given_up = set_of({4})}));
}

TEST_F(AgentThatCanRecover, OwesAFarewellToAHostThatHadItsWholeTimeoutElsewhere) {
  silence(4);
  EXPECT_FALSE(leaves_soon_after({.unreachable = set_of({4})}));
}

}  // namespace
}  // namespace relay::test
