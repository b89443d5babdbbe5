// What a launcher makes of its placement.
#include "bootstrap/rank_layout.hpp"

#include <gtest/gtest.h>

namespace relay::bootstrap {
namespace {

bool can_afford_signing(int hosts, int launchers_each, int processes_each) {
  RankLayout layout;
  for (std::uint64_t host = 0; host < static_cast<std::uint64_t>(hosts); ++host) {
    layout.shares.insert(layout.shares.end(), launchers_each,
                         {.process_count = processes_each, .cores_key = host << 32});
  }
  return layout.placements().back().can_afford_signing();
}

TEST(Placement, OnlyAMachineWithHundredsOfLaunchersCannotAffordSigning) {
  EXPECT_TRUE(can_afford_signing(1, 512, 1));
  EXPECT_TRUE(can_afford_signing(1, 512, 8));
  EXPECT_TRUE(can_afford_signing(2000, 1, 512));
  EXPECT_TRUE(can_afford_signing(250, 8, 128));
  EXPECT_FALSE(can_afford_signing(1, 513, 1));
  EXPECT_FALSE(can_afford_signing(2, 500, 4));
}

}  // namespace
}  // namespace relay::bootstrap
