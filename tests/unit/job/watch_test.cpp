// A watch whose first call is lost on the way.
#include "job/watch.hpp"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include "../sockets.hpp"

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

}  // namespace
}  // namespace relay
