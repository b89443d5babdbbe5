// What wakes a poller, and what must not.
#include "os/poller.hpp"

#include <gtest/gtest.h>

#include <optional>

namespace relay::os {
namespace {

TEST(Poller, WakesOnceForOneEvent) {
  Poller poller;
  const Bell bell;
  const Readiness readiness{poller, bell.descriptor(), Readiness::Interest::reading};
  bell.ring();
  EXPECT_TRUE(poller.wait(30s));
  EXPECT_TRUE(readiness.readable);
  EXPECT_FALSE(poller.wait(0s));
}

TEST(Poller, ForgetsADescriptorThatHasGone) {
  Poller poller;
  const Bell bell;
  std::optional<Readiness> readiness;
  readiness.emplace(poller, bell.descriptor(), Readiness::Interest::reading);
  bell.ring();
  readiness.reset();
  EXPECT_FALSE(poller.wait(1ms));
}

}  // namespace
}  // namespace relay::os
