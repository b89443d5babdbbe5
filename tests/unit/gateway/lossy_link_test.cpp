// Which streams retry sooner after losses.
#include <gtest/gtest.h>

#include "gateway_rig.hpp"

namespace relay::test {
namespace {

Gateway::Settings settings_for(int links) {
  return {.sizes = {.links = links,
                    .block_bytes = rig_block_bytes,
                    .pool = 40,
                    .burst = 8,
                    .standing = 16,
                    .floating = 16}};
}

/// A node that sends to two others.
struct Fork : Rig {
  Fork()
      : sender(add_node(settings_for(2))),
        lossy(connect(sender, add_node(settings_for(1)))),
        clean(connect(sender, add_node(settings_for(1)))) {
    lossy.near.to_push = clean.near.to_push = endless;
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
  Fork fork;
  fork.run_for(300ms);
  EXPECT_FALSE(fork.lossy.near.out.retries_sooner);
  fork.lose_steadily();
  EXPECT_TRUE(fork.lossy.near.out.retries_sooner);
  EXPECT_TRUE(fork.lossy.far.out.retries_sooner);
  EXPECT_FALSE(fork.clean.near.out.retries_sooner);
  EXPECT_FALSE(fork.clean.far.out.retries_sooner);
}

}  // namespace
}  // namespace relay::test
