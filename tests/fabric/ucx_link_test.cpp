// Links between two workers in one process, over UCX's TCP transport.
#include "link/ucx/ucx_link.hpp"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>

#include "../unit/sockets.hpp"
#include "link/footprint.hpp"

namespace relay::test {
namespace {

constexpr BufferSizes sizes{.frame_bytes = 40'000, .socket_bytes = 120'000};
constexpr Cargo cargo{.epoch = 1, .item_bytes = 8, .record_bytes = 8};

/// One process's end of a conveyor.
struct End {
  os::Poller poller;
  std::unique_ptr<Adapter> adapter =
      open_adapter(poller, {.fabric = Fabric::ucx_tcp,
                            .buffers = sizes,
                            .may_pack = false,
                            .timeout = 1s,
                            .own_address = *os::Address::parse("127.0.0.1", 0)});

  std::unique_ptr<Link> make_link(os::Socket socket) const {
    auto link = adapter->make_link({std::move(socket), {FrameSequence{42}, FrameSequence{42}}});
    link->begin(cargo);
    return link;
  }

  void poll() {
    poller.wait(0s);
    adapter->poll();
  }
};

/// Carries the numbers 0, 1, 2 and so on.
struct Stream {
  std::unique_ptr<Link> sender;
  std::unique_ptr<Link> receiver;
  std::uint64_t sent = 0;
  std::uint64_t received = 0;

  void send(std::size_t most_bytes = sizes.frame_bytes) {
    const std::span<std::byte> room = sender->reserve();
    const std::size_t bytes = std::min(room.size(), most_bytes);
    for (std::size_t at = 0; at < bytes; at += sizeof sent, ++sent) {
      std::memcpy(&room[at], &sent, sizeof sent);
    }
    if (bytes > 0) sender->send(bytes);
  }

  void receive() {
    const std::span<const std::byte> records = receiver->peek();
    for (std::size_t at = 0; at < records.size(); at += sizeof received, ++received) {
      ASSERT_EQ(std::memcmp(&records[at], &received, sizeof received), 0) << "item " << received;
    }
    receiver->release(records.size());
  }
};

class UcxLink : public testing::Test {
 protected:
  Stream connect() {
    os::Socket listener = listen_on_loopback();
    os::Socket dialled = connect_to(listener.own_address());
    std::optional<os::Socket> accepted;
    while (!accepted) accepted = listener.accept();
    return {near.make_link(std::move(dialled)), far.make_link(std::move(*accepted))};
  }

  [[nodiscard]] bool poll_until(auto step) {
    return eventually(near.poller, [&] {
      near.poll();
      far.poll();
      return step();
    });
  }

  [[nodiscard]] bool carries(Stream& stream, std::uint64_t items) {
    const std::uint64_t goal = stream.sent + items;
    return poll_until([&] {
      stream.send((goal - stream.sent) * cargo.item_bytes);
      stream.receive();
      return stream.received == goal;
    });
  }

  /// Stands for a hundred seconds in which the receiver hears over TCP, but not from its worker.
  LinkFault fault_while_a_message_is_overdue(bool is_sender_running) {
    Stream stream = connect();
    EXPECT_TRUE(carries(stream, 1));
    stream.send(cargo.item_bytes);
    for (int second = 0; second < 100; ++second) {
      if (is_sender_running || second == 0) stream.sender->examine(1s);
      far.poller.wait(5ms);
      dynamic_cast<ucx::UcxLink&>(*stream.receiver).tend();
      stream.receiver->examine(1s);
    }
    return stream.receiver->fault();
  }

  End near;
  End far;
};

TEST_F(UcxLink, OneThatIsNotReadTakesOnlyItsCreditAndHoldsUpNoOther) {
  Stream stalled = connect();
  Stream busy = connect();
  for (int round = 0; round < 50; ++round) {
    stalled.send();
    ASSERT_TRUE(carries(busy, 10'000));
  }
  EXPECT_EQ(stalled.sender->traffic().wire_bytes, ucx_window_bytes(sizes));
  EXPECT_TRUE(carries(stalled, 100'000));
}

TEST_F(UcxLink, AMessageWakesAnArmedPoller) {
  Stream stream = connect();
  ASSERT_TRUE(carries(stream, 1));
  ASSERT_TRUE(poll_until([&] { return far.adapter->arm() && !far.poller.wait(10ms); }));
  stream.send(cargo.item_bytes);
  EXPECT_TRUE(far.poller.wait(30s));
}

TEST_F(UcxLink, DropsMessagesWithoutItsToken) {
  Stream stream = connect();
  ASSERT_TRUE(carries(stream, 1));
  End stranger;
  ucx::Endpoint intruder{dynamic_cast<ucx::Worker&>(*stranger.adapter).handle(),
                         dynamic_cast<ucx::Worker&>(*far.adapter).address()};
  const std::vector<std::byte> piece(100);
  for (std::uint64_t token = 0; token < 20; ++token) {
    intruder.send({.token = token}, piece);
    ASSERT_TRUE(poll_until([&] {
      stranger.poll();
      return intruder.is_ready();
    }));
  }
  EXPECT_TRUE(carries(stream, 100'000));
}

TEST_F(UcxLink, ReportsADamagedEnvelope) {
  Stream stream = connect();
  dynamic_cast<ucx::UcxLink&>(*stream.receiver).accept({.checksum = 1}, {});
  EXPECT_EQ(stream.receiver->fault(), LinkFault::damaged);
}

TEST_F(UcxLink, ReportsAPeerThatLetsGoEvenBeforeUcxHasConnected) {
  Stream stream = connect();
  near.poll();
  stream.send();
  stream.sender.reset();
  near.adapter.reset();
  EXPECT_TRUE(eventually(far.poller, [&] {
    far.poll();
    return stream.receiver->fault() != LinkFault::none;
  }));
}

TEST_F(UcxLink, OutlivesAForkedChildThatDestroysItsCopy) {
  Stream stream = connect();
  ASSERT_TRUE(carries(stream, 1));
  const int child = ::fork();
  if (child == 0) {
    ::alarm(30);
    stream = {};
    near.adapter.reset();
    far.adapter.reset();
    ::_exit(0);
  }
  int status = -1;
  ::waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
  EXPECT_TRUE(carries(stream, 100'000));
}

TEST_F(UcxLink, ReportsAFabricThatCarriesNothing) {
  EXPECT_EQ(fault_while_a_message_is_overdue(/*is_sender_running=*/true), LinkFault::reset);
}

TEST_F(UcxLink, NeverTakesAPausedPeerForABrokenFabric) {
  EXPECT_EQ(fault_while_a_message_is_overdue(/*is_sender_running=*/false), LinkFault::none);
}

}  // namespace
}  // namespace relay::test
