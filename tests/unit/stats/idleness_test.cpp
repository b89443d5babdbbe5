// A process is idle only while all of its conveyors are.
#include "stats/idleness.hpp"

#include <gtest/gtest.h>

namespace relay::insight {
namespace {

struct FakeSource final : IdleMeter::Source {
  std::uint64_t activity() const override { return moves; }

  std::uint64_t moves = 0;
};

struct IdleMeterTest : testing::Test {
  IdleMeterTest() {
    meter.add(unused);
    meter.add(used);
    meter.count(used, /*is_held_up=*/false, now);
  }

  /// Ten milliseconds, most of which pass before the unused conveyor's call returns.
  void take_turn(bool is_held_up) {
    meter.count(unused, /*is_held_up=*/false, now += 9ms);
    meter.count(used, is_held_up, now += 1ms);
  }

  IdleMeter meter;
  FakeSource unused;
  FakeSource used;
  Time now = Time{} + 1h;
};

TEST_F(IdleMeterTest, TimeInWhichAnotherConveyorMovedIsWork) {
  ++used.moves;
  take_turn(/*is_held_up=*/false);
  EXPECT_EQ(meter.take().waiting, 1ms);
}

TEST_F(IdleMeterTest, AllOfATurnIsBlockedWhileOneConveyorIsHeldUp) {
  take_turn(/*is_held_up=*/true);
  meter.take();
  take_turn(/*is_held_up=*/true);
  const Idleness idleness = meter.take();
  EXPECT_EQ(idleness.blocked, 10ms);
  EXPECT_EQ(idleness.waiting, 0ms);
}

TEST_F(IdleMeterTest, AConveyorThatIsNoLongerAdvancedCountsOnlyOnce) {
  take_turn(/*is_held_up=*/true);
  ++used.moves;
  meter.take();
  for (int turn = 0; turn < 3; ++turn) meter.count(unused, /*is_held_up=*/false, now += 1ms);
  const Idleness idleness = meter.take();
  EXPECT_EQ(idleness.blocked, 0ms);
  EXPECT_EQ(idleness.waiting, 2ms);
}

}  // namespace
}  // namespace relay::insight
