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

TEST(PauseMonitor, BlamesNobodyForItsOwnPause) {
  Waiting waiting{20s};
  waiting.wait_for(1s);
  waiting.now += 1h;
  waiting.wait_for(1s);
  EXPECT_THAT(waiting.past_limit(), ElementsAre());
}

}  // namespace
}  // namespace relay::test
