// What wakes a poller, and what must not.
#include "os/poller.hpp"

#include <gtest/gtest.h>
#include <sys/epoll.h>

#include <array>
#include <deque>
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

/// More bells than the poller takes events at once, all of which have rung.
struct Peal {
  explicit Peal(Poller& poller) {
    for (const Bell& bell : bells) {
      flags.emplace_back(poller, bell.descriptor(), Readiness::Interest::reading);
      bell.ring();
    }
  }

  std::array<Bell, 600> bells;
  std::deque<Readiness> flags;
};

TEST(Poller, OneWaitSeesAllThatWereReady) {
  Poller poller;
  const Peal peal{poller};
  EXPECT_TRUE(poller.wait(0s));
  for (const Readiness& flag : peal.flags) EXPECT_TRUE(flag.readable);
}

TEST(Poller, AWaitEndsAlthoughEventsKeepComing) {
  // A new descriptor gets the lowest free number, which gives the poller's away.
  const int epoll = Bell{}.descriptor().number();
  Poller poller;
  Peal peal{poller};
  // Triggered by level they are ready again at once, as if a stranger never stopped ringing.
  for (std::size_t index = 0; index < peal.bells.size(); ++index) {
    epoll_event event{.events = EPOLLIN, .data = {.ptr = &peal.flags[index]}};
    ASSERT_EQ(::epoll_ctl(epoll, EPOLL_CTL_MOD, peal.bells[index].descriptor().number(), &event),
              0);
  }
  EXPECT_TRUE(poller.wait(0s));
  for (const Readiness& flag : peal.flags) EXPECT_TRUE(flag.readable);
}

}  // namespace
}  // namespace relay::os
