// Which streams retry sooner after losses, and which are paced.
#include <gtest/gtest.h>

#include "gateway_rig.hpp"

namespace relay::test {
namespace {

constexpr CongestionWindow::Path few_connections{.gateways = 1, .packet_bytes = 1448};
constexpr CongestionWindow::Path many_connections{.gateways = 1000, .packet_bytes = 1448};

Gateway::Settings settings_for(int links, const CongestionWindow::Path& path) {
  return {.sizes = {.links = links,
                    .block_bytes = rig_block_bytes,
                    .pool = 40,
                    .burst = 8,
                    .standing = 16,
                    .floating = 16},
          .path = path};
}

/// A node that sends to two others, on streams that can retry sooner.
struct Fork : Rig {
  explicit Fork(const CongestionWindow::Path& path)
      : sender(add_node(settings_for(2, path))),
        lossy(connect(sender, add_node(settings_for(1, path)))),
        clean(connect(sender, add_node(settings_for(1, path)))) {
    for (const Connection& link : {lossy, clean}) {
      link.near.out.can_retry_sooner = link.far.out.can_retry_sooner = true;
      link.near.to_push = endless;
    }
  }

  void lose_steadily() {
    for (const Time end = now() + 400ms; now() < end; run_for(10ms)) {
      lossy.near.out.lost_bytes += 50'000;
    }
  }

  Node& sender;
  Connection lossy;
  Connection clean;
};

TEST(LossyLink, RetriesSoonerAtBothEndsAndLeavesOtherLinksAlone) {
  Fork fork{few_connections};
  fork.run_for(300ms);
  EXPECT_FALSE(fork.lossy.near.out.retries_sooner);
  fork.lose_steadily();
  EXPECT_TRUE(fork.lossy.near.out.retries_sooner);
  EXPECT_TRUE(fork.lossy.far.out.retries_sooner);
  EXPECT_FALSE(fork.clean.near.out.retries_sooner);
  EXPECT_FALSE(fork.clean.far.out.retries_sooner);
}

TEST(LossyLink, IsPacedAmongFewConnectionsOnlyIfItCannotRetrySooner) {
  for (const bool can_retry_sooner : {false, true}) {
    Fork fork{few_connections};
    fork.lossy.near.out.can_retry_sooner = can_retry_sooner;
    fork.lose_steadily();
    EXPECT_EQ(fork.lossy.near.out.is_paced, !can_retry_sooner);
  }
}

TEST(LossyLink, IsPacedAmongManyConnections) {
  Fork fork{many_connections};
  fork.lose_steadily();
  EXPECT_TRUE(fork.lossy.near.out.is_paced);
}

}  // namespace
}  // namespace relay::test
