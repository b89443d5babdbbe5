// A socket never blocks or raises a signal, and its kernel can be made to take a whole burst.
#include "os/socket.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sched.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <thread>

#include "../sockets.hpp"
#include "os/mapping.hpp"

namespace relay::os {
namespace {

using enum Transfer::Result;

class SocketTest : public testing::Test {
 protected:
  Socket listener = test::listen_locally();
  Socket near = test::connect_to(listener.own_address());
  Socket far = listener.accept().value();
  std::array<std::byte, 4096> bytes{};
};

TEST_F(SocketTest, NeverBlocks) {
  EXPECT_FALSE(listener.accept());
  EXPECT_EQ(far.receive(bytes).result, would_block);
  Transfer transfer;
  while (transfer.result == moved) transfer = near.send(bytes);
  EXPECT_EQ(transfer.result, would_block);
}

TEST_F(SocketTest, AClosedPeerIsAResultRatherThanASignal) {
  far = Socket{};
  EXPECT_EQ(near.receive(bytes).result, finished);
  EXPECT_EQ(near.send(bytes).result, broken);
}

TEST_F(SocketTest, ADescriptorWithNoRoomForItIsAnErrorRatherThanLost) {
  const Descriptor memory = make_shared_memory(1);
  far.allow_descriptors();
  near.send(bytes, std::array{memory.number()});
  std::vector<Descriptor> descriptors;
  const test::LoweredLimit limit{RLIMIT_NOFILE, 0};
  EXPECT_THROW(far.receive(bytes, descriptors), Exhausted);
}

TEST(Socket, AnAddressInUseIsNotAnErrorButAForeignOneIs) {
  const Socket listener = test::listen_on_loopback();
  EXPECT_FALSE(Socket::listen(listener.own_address()));
  EXPECT_THROW(Socket::listen(*Address::parse("198.51.100.77", 0)), Error);
}

TEST_F(SocketTest, GathersAndScattersInOrder) {
  std::array sent{std::byte{1}, std::byte{2}, std::byte{3}};
  const std::span<std::byte> from = sent;
  const std::span<std::byte> to = bytes;
  EXPECT_EQ(near.send_parts(std::array{from.subspan(1), from.first(1)}).bytes, 3U);
  EXPECT_EQ(far.receive_parts(std::array{to.subspan(2, 1), to.first(2)}).bytes, 3U);
  EXPECT_EQ((std::array{bytes[0], bytes[1], bytes[2]}), (std::array{sent[2], sent[0], sent[1]}));
}

TEST(Socket, AWidenedBufferTakesThatMuchWhileNobodyReads) {
  constexpr std::size_t burst_bytes = 1 << 20;
  Socket listener = test::listen_on_loopback();
  Socket sender = test::connect_to(listener.own_address());
  std::optional<Socket> receiver;
  while (!receiver) receiver = listener.accept();
  receiver->widen_receive_buffer(2 * burst_bytes);

  const std::vector<std::byte> burst(burst_bytes);
  std::span<const std::byte> unsent = burst;
  Poller poller;
  EXPECT_TRUE(test::eventually(poller, [&] {
    if (!unsent.empty()) unsent = unsent.subspan(sender.send(unsent).bytes);
    return unsent.empty() && sender.unacknowledged_bytes() == 0;
  }));
}

TEST(Socket, BacksOffNoFurtherThanItsLimit) {
  constexpr int longest_retry_ms = 44;
  Socket listener = test::listen_on_loopback();
  Socket sender = test::connect_to(listener.own_address());
  const int number = sender.descriptor().number();
  tcp_info facts{};
  socklen_t size = sizeof(int);
  if (::getsockopt(number, IPPROTO_TCP, longest_retry_ms, &facts, &size) != 0) {
    GTEST_SKIP() << "this needs Linux 6.15";
  }
  sender.reset_on_close();
  sender.limit_back_off(1s);
  test::hear_only(number, test::no_port);
  sender.send(std::array{std::byte{}});

  Poller poller;
  ASSERT_TRUE(test::eventually(poller, [&] { return sender.peer_signs().tries >= 4; }));
  EXPECT_TRUE(sender.peer_signs().is_waiting);
  size = sizeof facts;
  ASSERT_EQ(::getsockopt(number, IPPROTO_TCP, TCP_INFO, &facts, &size), 0);
  EXPECT_LE(std::chrono::microseconds{facts.tcpi_rto}, 1100ms);
}

TEST(Socket, CanBeMadeToRetrySooner) {
  constexpr int shortest_retry_us = 45;
  const Socket listener = test::listen_on_loopback();
  Socket sender = test::connect_to(listener.own_address());
  sender.retry_sooner();
  int wait_us = 0;
  socklen_t size = sizeof wait_us;
  const bool is_known = ::getsockopt(sender.descriptor().number(), IPPROTO_TCP, shortest_retry_us,
                                     &wait_us, &size) == 0;
  if (!is_known) GTEST_SKIP() << "this needs Linux 6.15";
  EXPECT_LE(std::chrono::microseconds{wait_us}, 20ms);
}

// See Socket::open.
TEST(Socket, WindowsAreCountedInStepsSmallerThanAnyFrame) {
  Socket listener = test::listen_on_loopback();
  const Socket caller = test::connect_to(listener.own_address());
  tcp_info facts{};
  socklen_t size = sizeof facts;
  ASSERT_EQ(::getsockopt(caller.descriptor().number(), IPPROTO_TCP, TCP_INFO, &facts, &size), 0);
  EXPECT_LE(1 << facts.tcpi_snd_wscale, 16);
  EXPECT_LE(1 << facts.tcpi_rcv_wscale, 16);
}

TEST(Socket, ReportsARefusal) {
  // The port of a connection's calling end is taken, yet nobody listens there.
  const Socket listener = test::listen_on_loopback();
  const Socket caller = test::connect_to(listener.own_address());
  Socket socket = Socket::open(caller.own_address());
  Connecting result = Connecting::in_progress;
  while (result == Connecting::in_progress) result = socket.connect(caller.own_address());
  EXPECT_EQ(result, Connecting::refused);
}

/// The thread goes through two network namespaces of its own, and ends in the caller's.
void expect_usual_packets_while_the_interface_is_down() {
  if (::unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "it takes root to make a network namespace";
  const auto far_network =
      Descriptor::checked(::open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC), "open it");
  const std::string far = concat("/proc/", ::getpid(), "/fd/", far_network.number());
  const Socket listener = Socket::listen(*Address::parse("0.0.0.0", 7000)).value();
  ASSERT_EQ(::unshare(CLONE_NEWNET), 0);
  const std::string wiring = concat(
      "ip link add near type veth peer name far netns ", far,
      " && ip address add 10.0.0.1/24 dev near && ip link set near up && nsenter --net=", far,
      " sh -c 'ip address add 10.0.0.2/24 dev far && ip link set far up'");
  if (std::system(wiring.c_str()) != 0) GTEST_SKIP() << "it takes iproute2, nsenter and veth";

  Socket socket = test::connect_to(*Address::parse("10.0.0.2", 7000));
  const std::size_t usual_bytes = socket.full_packet_bytes();
  ASSERT_GT(usual_bytes, 1400U);
  ASSERT_EQ(std::system("ip link set near down"), 0);
  // The kernel swaps the route a little later, and the socket notices that as it sends.
  Poller poller;
  ASSERT_TRUE(test::eventually(poller, [&] {
    int mtu = 0;
    socklen_t length = sizeof mtu;
    ::getsockopt(socket.descriptor().number(), IPPROTO_IP, IP_MTU, &mtu, &length);
    return mtu != 1500;
  }));
  socket.send(std::array<std::byte, 1>{});
  EXPECT_EQ(socket.full_packet_bytes(), usual_bytes);
}

TEST(TcpSocket, AnInterfaceThatIsDownIsNoNetworkOfSmallPackets) {
  std::thread{expect_usual_packets_while_the_interface_is_down}.join();
}

}  // namespace
}  // namespace relay::os
