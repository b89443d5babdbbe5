// No ring is lost, and only one that finds its owner asleep costs a system call.
#include "link/doorbell.hpp"

#include <gtest/gtest.h>

namespace relay {
namespace {

struct ArmedDoorbell : testing::Test {
  ArmedDoorbell() { doorbell.arm(); }

  bool has_sounded() { return poller.wait(0s); }

  Doorbell doorbell;
  os::Poller poller;
  os::Readiness readiness{poller, doorbell.bell(), os::Readiness::Interest::reading};
};

TEST_F(ArmedDoorbell, ARingBeforeTheSleepIsSilentAndForbidsIt) {
  doorbell.ring();
  EXPECT_FALSE(has_sounded());
  EXPECT_FALSE(doorbell.fall_asleep());
}

TEST_F(ArmedDoorbell, OnlyTheFirstRingInASleepSounds) {
  ASSERT_TRUE(doorbell.fall_asleep());
  doorbell.ring();
  EXPECT_TRUE(has_sounded());
  doorbell.ring();
  EXPECT_FALSE(has_sounded());
}

}  // namespace
}  // namespace relay
