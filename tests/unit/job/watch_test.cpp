// A watch whose calls do not reach the process that it is meant for.
#include "job/watch.hpp"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include "../sockets.hpp"
#include "link/reception.hpp"

namespace relay {
namespace {

TEST(Watch, ALostCallIsMadeAgainOnceAProbeIsRefused) {
  // A listener with a full queue drops calls without a word.
  std::optional<os::Socket> listener = test::listen_on_loopback();
  ASSERT_EQ(::listen(listener->descriptor().number(), 0), 0);
  const os::Address address = listener->own_address();
  const os::Socket queued = test::connect_to(address);

  Switchboard switchboard{Secret{"sesame"}, {.timeout = 2s}};
  Time now = Time{} + 1h;
  Watch watch{switchboard, address, {.purpose = Purpose::watch}, Watch::Pace::scouting, now};
  watch.line().receive(now);
  listener.reset();

  while (!watch.line().is_refused() && !watch.has_timed_out()) {
    switchboard.poller.wait(10ms);
    watch.look(now += 100ms);
    watch.line().receive(now);
  }
  EXPECT_TRUE(watch.line().is_refused());
}

TEST(Watch, TimesOutIfAnotherJobHasTakenThePort) {
  Switchboard switchboard{Secret{"sesame"}, {.timeout = 2s}};
  Reception stranger{switchboard.poller, test::listen_on_loopback(), Secret{"another job's"},
                     callees_of_process(0)};
  Time now = Time{} + 1h;
  Watch watch{
      switchboard, stranger.address(), {.purpose = Purpose::watch}, Watch::Pace::eager, now};

  const Time limit = now + 1min;
  while (!watch.has_timed_out() && now < limit) {
    switchboard.poller.wait(1ms);
    stranger.step(now);
    watch.line().receive(now);
    watch.look(now += 50ms);
  }
  EXPECT_TRUE(watch.has_timed_out());
}

}  // namespace
}  // namespace relay
