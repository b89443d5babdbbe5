#include "bootstrap/paced_broadcast.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>
#include <vector>

namespace relay::bootstrap {
namespace {

using testing::ElementsAre;

struct Hosts {
  Hosts(int count, std::size_t message_bytes)
      : broadcast(count, message_bytes,
                  {[this](int host) { told.push_back(host); },
                   [this](int host) { return served.contains(host); }}) {}

  std::vector<int> told;
  std::set<int> served;
  PacedBroadcast broadcast;
};

constexpr Time start{};
constexpr std::size_t large_bytes = 2 * PacedBroadcast::window_bytes;

TEST(PacedBroadcast, TellsASmallJobAtOnce) {
  Hosts hosts{64, 4000};
  hosts.broadcast.step(start);
  EXPECT_EQ(hosts.told.size(), 64U);
  EXPECT_TRUE(hosts.broadcast.is_done());
  EXPECT_EQ(hosts.broadcast.deadline(), never);
}

TEST(PacedBroadcast, TellsAnotherForEachThatHasAcknowledged) {
  Hosts hosts{4, large_bytes};
  hosts.broadcast.step(start);
  hosts.broadcast.step(hosts.broadcast.deadline());
  EXPECT_THAT(hosts.told, ElementsAre(0, 1));
  hosts.served.insert(1);
  hosts.broadcast.step(hosts.broadcast.deadline());
  EXPECT_THAT(hosts.told, ElementsAre(0, 1, 2));
  EXPECT_FALSE(hosts.broadcast.is_done());
}

TEST(PacedBroadcast, GetsPastHostsThatNeverAnswer) {
  Hosts hosts{4, large_bytes};
  hosts.broadcast.step(start);
  hosts.broadcast.step(start + PacedBroadcast::patience);
  EXPECT_THAT(hosts.told, ElementsAre(0, 1, 2, 3));
  EXPECT_TRUE(hosts.broadcast.is_done());
}

}  // namespace
}  // namespace relay::bootstrap
