// What a launcher makes of its placement.
#include "bootstrap/rank_layout.hpp"

#include <gtest/gtest.h>

#include "bootstrap/rendezvous_client.hpp"

namespace relay::bootstrap {
namespace {

bool can_afford_signing(int hosts, int launchers_each, int processes_each) {
  RankLayout layout;
  for (std::uint64_t host = 0; host < static_cast<std::uint64_t>(hosts); ++host) {
    layout.shares.insert(
        layout.shares.end(), launchers_each,
        {.process_count = processes_each, .cores_key = host << 32, .kernel_key = host});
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

TEST(Placement, LaunchersWithCoresOfTheirOwnAreCountedOnce) {
  RankLayout layout;
  for (std::uint64_t host = 0; host < 800; ++host) {
    for (std::uint64_t socket = 0; socket < 4; ++socket) {
      layout.shares.push_back(
          {.process_count = 64, .cores_key = host << 32 | (4 * host + socket), .kernel_key = host});
    }
  }
  EXPECT_TRUE(layout.placements().back().can_afford_signing());
}

// They announce no cores.
TEST(Placement, AgentsUnderAnotherLauncherAreNotTakenForOneMachine) {
  RankLayout layout;
  for (std::uint64_t host = 0; host < 2000; ++host)
    layout.shares.push_back({.process_count = 64, .kernel_key = host});
  EXPECT_TRUE(layout.placements().back().can_afford_signing());
}

TEST(Placement, NamespacesOfOneKernelAreOneMachine) {
  RankLayout layout;
  for (std::uint64_t space = 0; space < 1000; ++space)
    layout.shares.push_back({.cores_key = space << 32, .kernel_key = 1});
  layout.shares.push_back({.kernel_key = 2});
  EXPECT_FALSE(layout.placements().front().can_afford_signing());
  EXPECT_TRUE(layout.placements().back().can_afford_signing());
}

TEST(Placement, EveryAgentAnnouncesItsKernel) {
  os::Poller poller;
  const RendezvousClient client{poller,
                                {.address = RendezvousAddress::on_this_host(),
                                 .startup_timeout = [](int) { return Duration{1s}; }},
                                Clock::now()};
  EXPECT_EQ(client.config().node.kernel_key, os::kernel_key());
}

}  // namespace
}  // namespace relay::bootstrap
