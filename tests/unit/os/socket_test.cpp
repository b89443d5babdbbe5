// A socket never blocks or raises a signal, and its windows suit small buffers.
#include "os/socket.hpp"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <array>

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

// A segment that does not fit the window can stall for as long as traffic flows the other way.
TEST(Socket, SegmentsFitASmallBufferThatIsSetOnlyAfterAccepting) {
  constexpr int buffer_bytes = 24 * 1024;
  Socket listener = test::listen_on_loopback();
  Socket caller = Socket::open(listener.own_address());
  caller.limit_buffers(buffer_bytes);
  while (caller.connect(listener.own_address()) == Connecting::in_progress) continue;
  std::optional<Socket> accepted;
  while (!accepted) accepted = listener.accept();
  accepted->limit_buffers(buffer_bytes);

  // The window of an empty buffer is at least half of it. Nothing is read at first, so that later
  // sends queue up, where the kernel would join them.
  for (auto [sender, receiver] : {std::pair{&caller, &*accepted}, std::pair{&*accepted, &caller}}) {
    std::vector<std::byte> bytes(10 * buffer_bytes);
    std::size_t received = 0;
    while (received < 4 * bytes.size()) {
      while (sender->send(bytes).result == Transfer::Result::moved) continue;
      received += receiver->receive(bytes).bytes;
      tcp_info facts{};
      socklen_t size = sizeof facts;
      ASSERT_EQ(::getsockopt(receiver->descriptor().number(), IPPROTO_TCP, TCP_INFO, &facts, &size),
                0);
      ASSERT_LT(facts.tcpi_rcv_mss, buffer_bytes / 2);
    }
  }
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

}  // namespace
}  // namespace relay::os
