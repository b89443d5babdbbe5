// What shows congestion on one connection, and what does not.
#include "link/congestion_watch.hpp"

#include <gtest/gtest.h>

namespace relay {
namespace {

struct CongestionWatchTest : testing::Test {
  bool is_shown_after(std::uint32_t packets, int troubled, std::uint64_t bytes) {
    totals = {totals.bytes + bytes, totals.packets + packets, totals.troubled_packets + troubled};
    return watch.look(totals);
  }

  os::PeerSigns::Totals totals;
  CongestionWatch watch;
};

TEST_F(CongestionWatchTest, TakesHeavyLossAndProgressTwiceRunning) {
  EXPECT_FALSE(is_shown_after(100, 20, 9000));
  EXPECT_TRUE(is_shown_after(100, 20, 9000));
  EXPECT_FALSE(is_shown_after(100, 2, 9000));
}

TEST_F(CongestionWatchTest, SeesNoneOnAConnectionThatGoesDeaf) {
  EXPECT_FALSE(is_shown_after(20, 4, 9000));
  EXPECT_FALSE(is_shown_after(2, 2, 0));
}

TEST_F(CongestionWatchTest, SeesNoneInNeedlessRetries) {
  EXPECT_FALSE(is_shown_after(4, 1, 200));
  EXPECT_FALSE(is_shown_after(4, -1, 200));
}

}  // namespace
}  // namespace relay
