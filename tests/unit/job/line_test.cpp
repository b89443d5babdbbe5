// A line to a peer whose kernel takes connections, and which never begins the handshake.
#include "job/line.hpp"

#include <gmock/gmock.h>

#include "../sockets.hpp"

namespace relay {
namespace {

constexpr Duration pause_limit = 4s;

struct StalledCall {
  explicit StalledCall(std::optional<Duration> limit)
      : switchboard(Secret{"sesame"}, {.timeout = 30s, .pause_limit = limit}) {}

  /// Returns whether one more connection reaches the peer. The line's time stands still meanwhile.
  [[nodiscard]] bool connect() {
    const std::size_t count_before = connections.size();
    return test::eventually(switchboard.poller, [&] {
      line.receive(now);
      if (auto connection = listener.accept()) connections.push_back(std::move(*connection));
      return connections.size() > count_before && line.last_answer(now);
    });
  }

  bool is_connected_after(Duration span) {
    now += span;
    line.receive(now);
    return line.last_answer(now).has_value();
  }

  os::Socket listener = test::listen_on_loopback();
  std::vector<os::Socket> connections;
  Switchboard switchboard;
  Line line{switchboard, listener.own_address(), {.purpose = Purpose::control}, {}};
  Time now = Time{} + 1h;
};

TEST(Line, AStalledHandshakeIsDialledAfreshBeforeThePauseLimit) {
  StalledCall call{pause_limit};
  ASSERT_TRUE(call.connect());
  EXPECT_TRUE(call.is_connected_after(pause_limit / 4));
  ASSERT_FALSE(call.is_connected_after(pause_limit / 2));
  EXPECT_TRUE(call.connect());
}

TEST(Line, FreshAttemptsDoNotFillTheQueueOfAPausedPeer) {
  StalledCall call{pause_limit};
  ASSERT_TRUE(call.connect());
  while (!call.is_connected_after(pause_limit)) {
    // Past the back-off.
    call.now += 1s;
    ASSERT_TRUE(call.connect());
    ASSERT_LT(call.connections.size(), 20U);
  }
}

TEST(Line, WithoutAPauseLimitAHandshakeWaitsForEver) {
  StalledCall call{std::nullopt};
  ASSERT_TRUE(call.connect());
  EXPECT_TRUE(call.is_connected_after(24h));
}

}  // namespace
}  // namespace relay
