#include "job/vigil.hpp"

#include <gmock/gmock.h>

#include <set>

namespace relay {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// A process that waits. Its neighbour rank 1 answers at once, and rank 2 never does.
struct Waiting {
  explicit Waiting(std::optional<Duration> pause_limit) : vigil({4s, pause_limit}, attendance) {}

  void wait_for(Duration span, Duration rank_1_away = 0s) {
    for (const Time end = now + span; now < end; now = vigil.next_review()) {
      attendance.last_call = now;
      const Vigil::Findings findings = vigil.review({1, 2}, now);
      vigil.hear_pong(1, rank_1_away, now);
      reported.insert(findings.to_report.begin(), findings.to_report.end());
      past_limit.insert(findings.past_pause_limit.begin(), findings.past_pause_limit.end());
    }
  }

  Time now = Time{} + 1h;
  Attendance attendance;
  Vigil vigil;
  std::set<Rank> reported;
  std::set<Rank> past_limit;
};

TEST(Vigil, ALongWaitNamesThePausedAndNotThoseStuckBehindThem) {
  Waiting waiting{std::nullopt};
  waiting.wait_for(5min);
  EXPECT_THAT(waiting.reported, ElementsAre(2));
  EXPECT_THAT(waiting.past_limit, IsEmpty());
}

TEST(Vigil, NamesAProcessThatAnswersWhileItsApplicationIsAway) {
  Waiting waiting{std::nullopt};
  waiting.wait_for(1min, /*rank_1_away=*/10min);
  EXPECT_THAT(waiting.reported, ElementsAre(1, 2));
}

TEST(Vigil, ThePauseLimitStrikesAfterItsTimeAndNotBefore) {
  Waiting waiting{20s};
  waiting.wait_for(19s);
  EXPECT_THAT(waiting.past_limit, IsEmpty());
  waiting.wait_for(4s);
  EXPECT_THAT(waiting.past_limit, ElementsAre(2));
}

TEST(Vigil, BlamesNobodyForItsOwnPause) {
  Waiting waiting{20s};
  waiting.wait_for(1s);
  waiting.now += 1h;
  waiting.wait_for(1s);
  EXPECT_THAT(waiting.past_limit, IsEmpty());
}

}  // namespace
}  // namespace relay
