// A link that nobody waits for is seldom probed, and one that is needed again as often as before.
#include "link/tcp_stream.hpp"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include "../sockets.hpp"

namespace relay {
namespace {

int option_of(int descriptor, int name) {
  int value = 0;
  socklen_t length = sizeof value;
  EXPECT_EQ(::getsockopt(descriptor, IPPROTO_TCP, name, &value, &length), 0);
  return value;
}

TEST(TcpStream, IsSeldomProbedFromARestUntilItIsExaminedAgain) {
  const os::Socket listener = test::listen_on_loopback();
  os::Socket socket = test::connect_to(listener.own_address());
  const int descriptor = socket.descriptor().number();
  const Keepalive keepalive{.idle = 2s, .retry = 8s};
  socket.keep_alive(keepalive.idle, keepalive.retry);
  os::Poller poller;
  TcpStream stream{std::move(socket), poller, nullptr, keepalive};

  for (int round = 0; round < 2; ++round) {
    stream.rest();
    EXPECT_GE(option_of(descriptor, TCP_KEEPIDLE), 60);
    EXPECT_EQ(stream.examine(30s), Stream::Health::sound);
    EXPECT_EQ(option_of(descriptor, TCP_KEEPIDLE), 2);
    EXPECT_EQ(option_of(descriptor, TCP_KEEPINTVL), 8);
  }
}

TEST(TcpStream, AHostProbesItsIdleLinksAtASteadyRateButNotThoseOfTheTree) {
  const os::Socket listener = test::listen_on_loopback();
  os::Poller poller;
  const auto seconds_between_probes = [&](long other_links, bool may_stretch) {
    os::Socket socket = test::connect_to(listener.own_address());
    const int descriptor = socket.descriptor().number();
    const Keepalive keepalive{.idle = 2s, .retry = 8s, .may_stretch = may_stretch};
    socket.keep_alive(keepalive.idle, keepalive.retry);
    const auto group = std::make_shared<StreamGroup>(StreamGroup{.processes_on_host = 16});
    TcpStream stream{std::move(socket), poller, nullptr, keepalive, group};
    group->count += other_links;
    stream.examine(30s);
    return option_of(descriptor, TCP_KEEPIDLE);
  };
  EXPECT_EQ(seconds_between_probes(7, /*may_stretch=*/true), 2);
  EXPECT_GE(seconds_between_probes(99, /*may_stretch=*/true), 16 * 100 / 40);
  EXPECT_EQ(seconds_between_probes(99, /*may_stretch=*/false), 2);
}

}  // namespace
}  // namespace relay
