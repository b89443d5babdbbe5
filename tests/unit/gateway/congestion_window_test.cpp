#include "gateway/congestion_window.hpp"

#include <gtest/gtest.h>

namespace relay {
namespace {

// Those of 256 nodes of 16.
constexpr GatewaySizes sizes{.links = 16, .block_bytes = 8 << 10, .standing = 1, .floating = 53};
constexpr int blocks_in_a_packet = 7;
constexpr CongestionWindow::Path large_packets{.gateways = 16, .packet_bytes = 60'000};

void move(CongestionWindow& window, int blocks) {
  for (; blocks > 0; --blocks) window.note_sent(1);
}

/// Loses a large packet so many times, after so many blocks each.
void lose_steadily(CongestionWindow& window, int times, int blocks_between) {
  for (; times > 0; --times) {
    move(window, blocks_between);
    window.note_lost(blocks_in_a_packet);
  }
}

TEST(CongestionWindow, LeavesTheLimitToMemoryOnAClearNetwork) {
  CongestionWindow window{sizes, large_packets};
  move(window, 2000);
  EXPECT_GE(window.part(), sizes.link_credit());
}

TEST(CongestionWindow, IgnoresTheLossOfOnePacketInAThousand) {
  CongestionWindow window{sizes, large_packets};
  lose_steadily(window, 100, 1000 * blocks_in_a_packet);
  EXPECT_FALSE(window.is_congested());
  EXPECT_GE(window.part(), sizes.link_credit());
}

TEST(CongestionWindow, GivesSmallPartsOnceTwoLossesComeCloseTogether) {
  CongestionWindow window{sizes, large_packets};
  move(window, 2000);
  lose_steadily(window, 2, 100);
  EXPECT_TRUE(window.is_congested());
  EXPECT_LE(window.part(), blocks_in_a_packet);
  EXPECT_GE(window.blocks(), 2 * window.part());
}

TEST(CongestionWindow, StaysSmallButOpenForAsLongAsLossesGoOn) {
  CongestionWindow window{sizes, large_packets};
  lose_steadily(window, 1000, 100 * blocks_in_a_packet);
  EXPECT_TRUE(window.is_congested());
  EXPECT_EQ(window.part(), blocks_in_a_packet);
  EXPECT_GE(window.blocks(), window.part());
}

TEST(CongestionWindow, OpensNoFurtherThanMemoryWhenAHugeBlockEndsACongestion) {
  for (std::size_t mebibytes = 16; mebibytes <= 512; mebibytes += 4) {
    const GatewaySizes huge{.links = 16, .block_bytes = mebibytes << 20};
    CongestionWindow window{huge, {.gateways = 32, .packet_bytes = 1448}};
    window.note_lost(1);
    window.note_sent(1);
    ASSERT_LE(window.blocks(), 2 * huge.total_credit()) << mebibytes;
    ASSERT_LE(window.part(), window.blocks()) << mebibytes;
  }
}

TEST(CongestionWindow, IsClearAgainOnceLossesHaveLongStopped) {
  CongestionWindow window{sizes, large_packets};
  lose_steadily(window, 10, 10);
  move(window, 20'000);
  EXPECT_FALSE(window.is_congested());
  EXPECT_GE(window.part(), sizes.link_credit());
}

TEST(CongestionWindow, GivesANodeAboutTheSameHoweverManyGatewaysItHas) {
  const auto blocks_of_node = [](int gateways) {
    CongestionWindow window{sizes, {.gateways = gateways, .packet_bytes = 9000}};
    lose_steadily(window, 1000, 10);
    return gateways * window.blocks();
  };
  EXPECT_NEAR(blocks_of_node(16), blocks_of_node(4), blocks_of_node(4) / 8);
}

TEST(CongestionWindow, LeavesAFewConnectionsOfSmallPacketsToTcp) {
  CongestionWindow window{sizes, {.gateways = 2, .packet_bytes = 1448}};
  EXPECT_GE(window.part(), sizes.link_credit());
  lose_steadily(window, 1000, 10);
  EXPECT_TRUE(window.is_congested());
  EXPECT_GE(window.part(), sizes.link_credit());
}

TEST(CongestionWindow, AllowsABlockHoweverLargeThatIs) {
  CongestionWindow window{{.links = 1, .block_bytes = 4 << 20}, large_packets};
  lose_steadily(window, 10, 1);
  EXPECT_EQ(window.blocks(), 1);
  EXPECT_EQ(window.part(), 1);
}

}  // namespace
}  // namespace relay
