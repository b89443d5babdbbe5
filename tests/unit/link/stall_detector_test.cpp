// What is a stall, and what is only a busy, idle or paused connection.
#include "link/stall_detector.hpp"

#include <gtest/gtest.h>

namespace relay {
namespace {

using enum Stream::Health;

/// The verdict after 3 s of looks. `signs_at` is given the time since the first.
Stream::Health verdict(auto signs_at) {
  StallDetector detector;
  Stream::Health health = sound;
  for (Duration time{}; time <= 3s; time += 500ms) {
    health = detector.look(signs_at(time), Time{1h} + time);
  }
  return health;
}

TEST(StallDetector, FindsDataOrAProbeThatGetsNoAnswer) {
  for (const bool is_data : {false, true}) {
    EXPECT_EQ(verdict([&](Duration time) {
                return os::PeerSigns{.silence = time, .is_waiting = true, .is_resending = is_data};
              }),
              stalled);
  }
}

TEST(StallDetector, FindsDataThatGetsNoFurtherThoughThePeerIsHeard) {
  EXPECT_EQ(
      verdict([](Duration) { return os::PeerSigns{.is_waiting = true, .is_resending = true}; }),
      stalled);
}

TEST(StallDetector, DoesNotCountTheIdleTimeBeforeAPacket) {
  EXPECT_EQ(verdict([](Duration time) {
              return os::PeerSigns{.silence = 1h + time, .is_waiting = time >= 2s};
            }),
            waiting);
}

TEST(StallDetector, LeavesAloneALossyConnectionThatGetsOn) {
  EXPECT_EQ(verdict([](Duration time) {
              return os::PeerSigns{.is_waiting = true,
                                   .is_resending = true,
                                   .delivered_bytes = static_cast<std::uint64_t>(time / 1s)};
            }),
            waiting);
}

TEST(StallDetector, LeavesAloneAPeerThatAnswersAndHasNoRoom) {
  EXPECT_EQ(verdict([](Duration) { return os::PeerSigns{.silence = 300ms, .is_waiting = true}; }),
            waiting);
}

TEST(StallDetector, GivesASlowPathItsRoundTrips) {
  EXPECT_EQ(verdict([](Duration time) {
              return os::PeerSigns{.silence = time, .is_waiting = true, .round_trip = 2s};
            }),
            waiting);
}

/// For a connection that was answered after 3 s, and `later` has waited as long again.
Stream::Health verdict_after_a_late_answer(bool was_data, Duration later) {
  StallDetector detector;
  Time now{1h};
  detector.look({.is_waiting = true}, now);
  const std::uint64_t delivered = was_data ? 1000 : 0;
  detector.look({.delivered_bytes = delivered}, now += 3s);
  const os::PeerSigns signs{.silence = 1h, .is_waiting = true, .delivered_bytes = delivered};
  detector.look(signs, now += later);
  return detector.look(signs, now + 3s);
}

TEST(StallDetector, TakesAConnectionWhoseDataGotThroughLateForSlow) {
  EXPECT_EQ(verdict_after_a_late_answer(/*was_data=*/true, 1s), waiting);
  EXPECT_EQ(verdict_after_a_late_answer(/*was_data=*/false, 1s), stalled);
  EXPECT_EQ(verdict_after_a_late_answer(/*was_data=*/true, 1min), stalled);
}

/// For a connection that has waited 2 s, beside one whose data took `wait` from the same moment.
Stream::Health verdict_beside_a_delivery(Duration wait) {
  StallDetector::Delivery beside;
  StallDetector own;
  StallDetector other;
  const Time start{1h};
  Stream::Health health = sound;
  for (Duration time{}; time <= 2s; time += 250ms) {
    other.look({.silence = 1h, .is_waiting = time < wait, .delivered_bytes = time < wait ? 0U : 9U},
               start + time, &beside);
    health = own.look({.silence = 1h, .is_waiting = true}, start + time, &beside);
  }
  return health;
}

TEST(StallDetector, WaitsWithTheConnectionsBesideItButDoesNotTakeAStallBack) {
  EXPECT_EQ(verdict_beside_a_delivery(250ms), stalled);
  EXPECT_EQ(verdict_beside_a_delivery(1250ms), waiting);
  EXPECT_EQ(verdict_beside_a_delivery(2s), stalled);
}

}  // namespace
}  // namespace relay
