// Whom a long wait is put down to, and when the pause limit strikes.
#include "membership/pause_monitor.hpp"

#include <gmock/gmock.h>

#include "jobs.hpp"

namespace relay::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

/// An agent whose process waits. Of agent 1 only the kernel answers, and agent 2 does at once.
struct Waiting {
  explicit Waiting(std::optional<Duration> pause_limit) {
    for (const AgentId peer : {2, 3}) mesh.add({peer}, now);
    membership.emplace(roster, electorate, mesh);
    monitor.emplace(roster, *membership, Timeouts{4s, pause_limit});
  }

  void wait_for(Duration span, const Presence& of_agent_2 = {.is_any_waiting = true}) {
    for (const Time end = now + span; now < end; now = monitor->deadline()) {
      if (!is_cut_off) const_cast<PeerStatus&>(membership->status_of(1)).answered_at = now;
      last_line = monitor->review({.is_any_waiting = true}, now).value_or(last_line);
      monitor->hear(2, of_agent_2, now);
    }
  }

  /// It is noticed only as it heals.
  void cut_for(Duration span) {
    is_cut_off = true;
    wait_for(span);
    is_cut_off = false;
    const_cast<PeerStatus&>(membership->status_of(1)).troubled_at = now;
  }

  /// That agent's only process has gone.
  void hear_of_exit(int agent, bool is_ready = false) {
    Report report;
    report.version = 1;
    report.exited.insert(agent);
    report.is_ready = is_ready;
    membership->hear(agent, report, now);
  }

  void raise_alarm() { membership->own_report().cause = crash_cause(); }

  std::vector<Rank> past_limit() {
    return (membership->own_report().given_up | membership->own_report().expelled).ranks();
  }

  /// Then not even the kernel of agent 1 answers.
  bool is_cut_off = false;
  Time now = Time{} + 1h;
  const Roster roster = spread_roster(3);
  const Electorate electorate{roster};
  NoNetwork network;
  Mesh mesh{network, {1}, 4s};
  std::optional<Membership> membership;
  std::optional<PauseMonitor> monitor;
  std::string last_line;
};

const Presence long_away{.absences = {{2, 600'000}}};

TEST(PauseMonitor, ALongWaitNamesThePausedAndNotThoseStuckBehindThem) {
  Waiting waiting{std::nullopt};
  waiting.wait_for(5min);
  EXPECT_THAT(waiting.last_line, HasSubstr("waiting for rank 1 ("));
  EXPECT_THAT(waiting.past_limit(), ElementsAre());
}

TEST(PauseMonitor, NamesAProcessWhoseAgentAnswersWhileItIsAway) {
  Waiting waiting{std::nullopt};
  waiting.wait_for(1min, long_away);
  EXPECT_THAT(waiting.last_line, HasSubstr(name_ranks(waiting.roster, {1, 2})));
}

TEST(PauseMonitor, ThePauseLimitStrikesAfterItsTimeAndNotBefore) {
  Waiting waiting{20s};
  waiting.wait_for(19s, long_away);
  EXPECT_THAT(waiting.past_limit(), ElementsAre());
  waiting.wait_for(4s, long_away);
  EXPECT_THAT(waiting.past_limit(), ElementsAre(1, 2));
}

TEST(PauseMonitor, ThePauseLimitLeavesACutToTheTimeout) {
  Waiting waiting{20s};
  waiting.is_cut_off = true;
  waiting.wait_for(1min);
  EXPECT_THAT(waiting.past_limit(), ElementsAre());
}

TEST(PauseMonitor, ACutThatCatchesOnlyTheAnswerDoesNotCountTowardsTheLimit) {
  Waiting waiting{2s};
  auto& status = const_cast<PeerStatus&>(waiting.membership->status_of(1));
  waiting.is_cut_off = true;
  waiting.wait_for(500ms);
  status.has_lost_a_write = true;
  waiting.wait_for(3s);
  waiting.is_cut_off = false;
  status.has_lost_a_write = false;
  waiting.wait_for(1500ms);
  EXPECT_THAT(waiting.past_limit(), ElementsAre());
  waiting.wait_for(1s);
  EXPECT_THAT(waiting.past_limit(), ElementsAre(1));
}

TEST(PauseMonitor, RecurringLossesTakeOnlyTheirOwnTimeOffALongLimit) {
  Waiting waiting{60s};
  for (int loss = 0; loss < 5; ++loss) {
    waiting.wait_for(10s);
    waiting.cut_for(1s);
  }
  waiting.wait_for(9s);
  EXPECT_THAT(waiting.past_limit(), ElementsAre());
  waiting.wait_for(6s);
  EXPECT_THAT(waiting.past_limit(), ElementsAre(1));
}

TEST(PauseMonitor, AnAnswerHasTimeToArriveAfterACutAtTheEndOfALongLimit) {
  Waiting waiting{60s};
  waiting.wait_for(59s);
  waiting.cut_for(3s);
  waiting.wait_for(5s);
  EXPECT_THAT(waiting.past_limit(), ElementsAre());
  waiting.wait_for(3s);
  EXPECT_THAT(waiting.past_limit(), ElementsAre(1));
}

TEST(PauseMonitor, BlamesNobodyForItsOwnPause) {
  Waiting waiting{20s};
  waiting.wait_for(1s);
  waiting.now += 1h;
  waiting.wait_for(1s);
  EXPECT_THAT(waiting.past_limit(), ElementsAre());
}

TEST(PauseMonitor, ThePauseLimitStrikesAnAgentWithoutProcessesThatHoldsUpARegroup) {
  Waiting waiting{20s};
  waiting.hear_of_exit(1);
  waiting.raise_alarm();
  waiting.wait_for(19s);
  EXPECT_THAT(waiting.past_limit(), ElementsAre());
  waiting.wait_for(4s);
  EXPECT_THAT(waiting.past_limit(), ElementsAre(1));
}

TEST(PauseMonitor, ALongWaitForAnAgentWithoutProcessesIsLogged) {
  Waiting waiting{std::nullopt};
  waiting.hear_of_exit(1);
  waiting.raise_alarm();
  waiting.wait_for(5min);
  EXPECT_THAT(waiting.last_line, HasSubstr("waiting for rank 1 ("));
  EXPECT_THAT(waiting.past_limit(), ElementsAre());
}

TEST(PauseMonitor, AnAgentWithoutProcessesHasTheWholeLimitFromTheAlarm) {
  Waiting waiting{20s};
  waiting.wait_for(1s);
  waiting.hear_of_exit(1);
  waiting.wait_for(1min);
  EXPECT_EQ(waiting.last_line, "");
  waiting.raise_alarm();
  waiting.wait_for(19s);
  EXPECT_THAT(waiting.past_limit(), ElementsAre());
  waiting.wait_for(4s);
  EXPECT_THAT(waiting.past_limit(), ElementsAre(1));
}

TEST(PauseMonitor, AReadyAgentWithoutProcessesIsGivenUpOnlyIfItsVoteIsNeeded) {
  Waiting waiting{20s};
  waiting.hear_of_exit(1, true);
  waiting.raise_alarm();
  waiting.wait_for(1min);
  EXPECT_THAT(waiting.past_limit(), ElementsAre());
  // This one answers, and so it stays.
  waiting.hear_of_exit(2);
  waiting.wait_for(23s, {});
  EXPECT_THAT(waiting.past_limit(), ElementsAre(1));
}

TEST(PauseMonitor, AnAgentThatHasSaidFarewellIsNotWaitedFor) {
  Waiting waiting{20s};
  Farewell farewell;
  farewell.report.version = 1;
  farewell.report.exited.insert(1);
  farewell.report.has_left = true;
  waiting.membership->hear(1, farewell, waiting.now);
  waiting.raise_alarm();
  waiting.wait_for(1min);
  EXPECT_EQ(waiting.last_line, "");
  EXPECT_THAT(waiting.past_limit(), ElementsAre());
}

}  // namespace
}  // namespace relay::test
