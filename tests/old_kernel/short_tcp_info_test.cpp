// What a socket knows of its peer, if TCP_INFO ends where it did in Linux 4.18.
#include <gtest/gtest.h>
#include <linux/tcp.h>
#include <netinet/in.h>

#include <algorithm>
#include <array>

#include "../unit/sockets.hpp"

static_assert(sizeof(tcp_info) == 200);

// NOLINTBEGIN: the linker chooses these names.
extern "C" int __real_getsockopt(int, int, int, void*, socklen_t*);

extern "C" int __wrap_getsockopt(int socket, int level, int name, void* value, socklen_t* size) {
  if (level == IPPROTO_TCP && name == TCP_INFO)
    *size = std::min<socklen_t>(*size, sizeof(tcp_info));
  return __real_getsockopt(socket, level, name, value, size);
}
// NOLINTEND

namespace relay::os {
namespace {

TEST(ShortTcpInfo, TheBacklogHasWhatWasSentAndNotAcknowledged) {
  Socket listener = test::listen_on_loopback();
  Socket sender = test::connect_to(listener.own_address());
  sender.reset_on_close();
  const std::array<std::byte, 1000> bytes{};
  Poller poller;
  ASSERT_EQ(sender.send(bytes).bytes, bytes.size());
  ASSERT_TRUE(test::eventually(poller, [&] { return sender.is_acknowledged(); }));
  EXPECT_EQ(sender.peer_signs().backlog_bytes, 0U);
  EXPECT_GE(sender.peer_signs().delivered_bytes, bytes.size());

  test::hear_only(sender.descriptor().number(), test::no_port);
  ASSERT_EQ(sender.send(bytes).bytes, bytes.size());
  ASSERT_TRUE(test::eventually(poller, [&] { return sender.peer_signs().tries > 0; }));
  EXPECT_EQ(sender.peer_signs().backlog_bytes, bytes.size());
}

}  // namespace
}  // namespace relay::os
