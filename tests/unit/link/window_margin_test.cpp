// How much a sender may write as its peer's window closes.
#include "link/window_margin.hpp"

#include <gtest/gtest.h>

namespace relay {
namespace {

constexpr std::size_t socket_bytes = 100'000;
constexpr std::size_t packet_bytes = 1'000;
constexpr std::size_t frame_bytes = 40'000;

os::SendWindow window_of(std::size_t bytes, std::size_t queued_packets = 0) {
  return {bytes, queued_packets * packet_bytes, queued_packets, packet_bytes};
}

Duration pause_after_a_vain_look(WindowMargin& margin, Time now) {
  EXPECT_EQ(margin.admit(frame_bytes, window_of(0, 3)), 0);
  return margin.next_look(now) - now;
}

TEST(WindowMargin, ThreeQuartersOfAWindowNeedNoSecondLook) {
  WindowMargin margin{socket_bytes};
  EXPECT_EQ(margin.admit(frame_bytes, window_of(socket_bytes)), frame_bytes);
  margin.note_written(frame_bytes);
  EXPECT_TRUE(margin.is_clear_for(35'000));
  EXPECT_FALSE(margin.is_clear_for(35'001));
}

TEST(WindowMargin, TheLastQuarterIsEnteredThreePacketsAtATime) {
  WindowMargin margin{socket_bytes};
  EXPECT_EQ(margin.admit(frame_bytes, window_of(socket_bytes, 60)), 15 * packet_bytes);
  EXPECT_EQ(margin.admit(frame_bytes, window_of(25'000)), 3 * packet_bytes);
  EXPECT_EQ(margin.admit(frame_bytes, window_of(25'000, 2)), packet_bytes);
  EXPECT_EQ(margin.admit(frame_bytes, window_of(25'000, 3)), 0);
}

TEST(WindowMargin, OnlyAWriteThatIsOneLargePacketIgnoresTheMargin) {
  const os::SendWindow closed{.queued_bytes = 3, .queued_packets = 3, .packet_bytes = 60'000};
  WindowMargin margin{socket_bytes};
  EXPECT_EQ(margin.admit(frame_bytes, closed), frame_bytes);
  EXPECT_EQ(margin.admit(100, closed), 0);
}

// The kernel probes a closed window only if it has something to send.
TEST(WindowMargin, AClosedWindowStillGetsPacketsToWaitWith) {
  EXPECT_EQ(WindowMargin{socket_bytes}.admit(frame_bytes, window_of(0)), 3 * packet_bytes);
}

TEST(WindowMargin, AFirstWindowThatIsLargerThanTheSocketIsAllMargin) {
  WindowMargin margin{frame_bytes};
  EXPECT_EQ(margin.admit(frame_bytes, window_of(65'000)), 3 * packet_bytes);
  margin.note_written(64'000);
  EXPECT_EQ(margin.admit(frame_bytes, window_of(frame_bytes)), 3 * packet_bytes);
  margin.note_written(3 * packet_bytes);
  EXPECT_EQ(margin.admit(frame_bytes, window_of(frame_bytes)), 30 * packet_bytes);
}

TEST(WindowMargin, LooksGrowRareInALongWaitAndStartAfreshAfterIt) {
  WindowMargin margin{socket_bytes};
  const Duration first = pause_after_a_vain_look(margin, Time{});
  EXPECT_EQ(pause_after_a_vain_look(margin, Time{} + 10s), 100ms);
  margin.admit(frame_bytes, window_of(socket_bytes));
  EXPECT_EQ(pause_after_a_vain_look(margin, Time{} + 11s), first);
}

TEST(WindowMargin, ManyLooksInAShortWaitDoNotPutOffTheNext) {
  WindowMargin margin{socket_bytes};
  for (int look = 0; look < 100; ++look) pause_after_a_vain_look(margin, Time{} + look * 10us);
  EXPECT_LE(pause_after_a_vain_look(margin, Time{} + 1ms), 1ms);
}

}  // namespace
}  // namespace relay
