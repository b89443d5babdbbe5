// What wakes a poller, and what must not.
#include "os/poller.hpp"

#include <gtest/gtest.h>

#include <optional>

namespace relay::os {
namespace {

TEST(Poller, WakesForWritingThatWasPutOffAndNoSooner) {
  Poller poller;
  const Bell silent;
  Readiness readiness{poller, silent.descriptor(), Readiness::Interest::reading};
  const Time until = Clock::now() + 20ms;
  readiness.put_off_writing(until);
  while (!poller.wait(1h)) continue;
  EXPECT_TRUE(readiness.writable);
  EXPECT_GE(Clock::now(), until);
  EXPECT_FALSE(poller.wait(0s));
}

TEST(Poller, ForgetsADescriptorThatHasGone) {
  Poller poller;
  const Bell silent;
  std::optional<Readiness> readiness;
  readiness.emplace(poller, silent.descriptor(), Readiness::Interest::reading);
  readiness->put_off_writing(Clock::now());
  readiness.reset();
  EXPECT_FALSE(poller.wait(1ms));
}

}  // namespace
}  // namespace relay::os
