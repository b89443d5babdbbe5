#include "gateway/congestion_window.hpp"

#include <gtest/gtest.h>

#include "gateway/quota.hpp"

namespace relay {
namespace {

// About those of 256 nodes of 16.
constexpr GatewaySizes sizes{.links = 16, .block_bytes = 8 << 10, .standing = 1, .floating = 53};
constexpr int blocks_in_a_packet = 7;
constexpr CongestionWindow::Path large_packets{.gateways = 16, .packet_bytes = 60'000};

/// Loses a large packet so many times, after so many blocks each.
void lose_steadily(CongestionWindow& window, int times, int blocks_between) {
  for (; times > 0; --times) {
    window.note_moved(blocks_between);
    window.note_lost(blocks_in_a_packet);
  }
}

TEST(CongestionWindow, IgnoresTheLossOfOnePacketInAThousand) {
  CongestionWindow window{sizes, large_packets};
  lose_steadily(window, 100, 1000 * blocks_in_a_packet);
  EXPECT_FALSE(window.is_congested());
  EXPECT_EQ(window.blocks(), Quota::no_window);
}

TEST(CongestionWindow, IsCongestedOnceTwoLossesComeCloseTogether) {
  CongestionWindow window{sizes, large_packets};
  lose_steadily(window, 2, 100);
  EXPECT_TRUE(window.is_congested());
  EXPECT_LT(window.blocks(), sizes.total_credit());
}

TEST(CongestionWindow, SettlesWhereAQueueIsJustFull) {
  for (const int room : {25, 50}) {
    CongestionWindow window{sizes, large_packets};
    int lost = 0;
    int moved = 0;
    for (int round = 0; round < 1000; ++round) {
      const int sent = std::min(window.blocks(), sizes.total_credit());
      window.note_moved(sent);
      window.note_lost(std::max(sent - room, 0));
      moved += sent;
      lost += std::max(sent - room, 0);
    }
    EXPECT_NEAR(window.blocks(), room, 2);
    EXPECT_LT(lost, moved / 50);
  }
}

TEST(CongestionWindow, StaysOpenForAsLongAsLossesGoOn) {
  CongestionWindow window{sizes, large_packets};
  lose_steadily(window, 1000, blocks_in_a_packet);
  EXPECT_NEAR(window.blocks(), 2 * blocks_in_a_packet, 1);
}

TEST(CongestionWindow, IsClearAgainOnceLossesHaveLongStopped) {
  CongestionWindow window{sizes, large_packets};
  lose_steadily(window, 10, 10);
  window.note_moved(20'000);
  EXPECT_FALSE(window.is_congested());
}

TEST(CongestionWindow, GivesANodeAboutTheSameHoweverManyGatewaysItHas) {
  const auto blocks_of_node = [](int gateways) {
    CongestionWindow window{sizes, {.gateways = gateways, .packet_bytes = 9000}};
    lose_steadily(window, 1000, 10);
    return gateways * window.blocks();
  };
  EXPECT_NEAR(blocks_of_node(16), blocks_of_node(4), blocks_of_node(4) / 8.0);
}

TEST(CongestionWindow, LeavesAFewConnectionsOfSmallPacketsToTcp) {
  CongestionWindow window{sizes, {.gateways = 2, .packet_bytes = 1448}};
  lose_steadily(window, 1000, 10);
  EXPECT_TRUE(window.is_congested());
  EXPECT_EQ(window.blocks(), Quota::no_window);
}

TEST(CongestionWindow, AllowsABlockHoweverLargeThatIs) {
  CongestionWindow window{{.links = 1, .block_bytes = 4 << 20}, large_packets};
  lose_steadily(window, 10, 1);
  EXPECT_EQ(window.blocks(), 1);
}

}  // namespace
}  // namespace relay
