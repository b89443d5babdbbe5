#include "job/wait.hpp"

#include <gtest/gtest.h>

namespace relay {
namespace {

/// Rank 0 is in finish(), and rank 1 waits in an epoch of a plain conveyor.
class FindDeadlock : public testing::Test {
 protected:
  FindDeadlock() {
    for (Rank rank = 0; rank < 2; ++rank) {
      Wait& wait = waits.emplace_back();
      wait.conveyors_made = 2;
      wait.is_blocked = true;
      wait.stances = {{.conveyor = 0, .is_containers = true}, {.conveyor = 1}};
      Stance& stance = wait.stances[rank];
      stance.is_advanced = stance.is_awaited = stance.is_closed = true;
    }
  }

  bool is_found(bool has_network) const { return find_deadlock(waits, has_network).has_value(); }

  std::vector<Wait> waits;
};

TEST_F(FindDeadlock, NotIfOneIsInALoopOfItsOwn) {
  EXPECT_TRUE(is_found(false));
  waits[1].is_blocked = false;
  EXPECT_FALSE(is_found(false));
}

TEST_F(FindDeadlock, NotWhileAnItemThatWouldEndAWaitMayBeOnTheNetwork) {
  waits[0].stances[1].pushed = 1;
  EXPECT_TRUE(is_found(true));
  waits[1].awaits_items = true;
  EXPECT_FALSE(is_found(true));
  EXPECT_TRUE(is_found(false));
  waits[1].stances[1].pulled = 1;
  EXPECT_TRUE(is_found(true));
}

TEST_F(FindDeadlock, NotWhileAnItemForAHandlerMayBeOnTheNetwork) {
  waits[1].stances[0].pushed = 1;
  EXPECT_FALSE(is_found(true));
}

TEST_F(FindDeadlock, NotWhileWordOfRoomMayBeOnTheNetwork) {
  waits[1].awaits_items = true;
  waits[1].stances[1].is_closed = false;
  EXPECT_FALSE(is_found(true));
  EXPECT_TRUE(is_found(false));
}

TEST_F(FindDeadlock, OnceEveryByteHasReachedItsHost) {
  waits[1].awaits_items = true;
  waits[1].stances[1].is_closed = false;
  waits[0].stances[1].pushed = 1;
  for (Wait& wait : waits) {
    for (Stance& stance : wait.stances) stance.network_balance = 0;
  }
  waits[0].stances[1].network_balance = 64;
  EXPECT_FALSE(is_found(true));
  waits[1].stances[1].network_balance = std::uint64_t{0} - 64;
  EXPECT_TRUE(is_found(true));
  waits[1].stances[0].network_balance.reset();
  EXPECT_FALSE(is_found(true));
}

TEST_F(FindDeadlock, NotIfTheOneThatLeftTheEpochHadVoted) {
  waits[0].stances[1].has_voted = true;
  EXPECT_FALSE(is_found(true));
}

}  // namespace
}  // namespace relay
