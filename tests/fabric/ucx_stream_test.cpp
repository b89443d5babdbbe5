// Links between two workers in one process, over UCX's TCP transport.
#include "link/ucx/ucx_stream.hpp"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <functional>

#include "../unit/lone_link.hpp"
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
                            .timeout = 1s,
                            .own_address = *os::Address::parse("127.0.0.1", 0)});

  void poll() {
    poller.wait(0s);
    adapter->poll();
  }
};

/// Carries the numbers 0, 1, 2 and so on.
struct Flow {
  std::unique_ptr<LoneLink> sender;
  std::unique_ptr<LoneLink> receiver;
  /// The receiver's.
  ucx::UcxStream* stream = nullptr;
  std::uint64_t sent = 0;
  std::uint64_t received = 0;

  void send(std::size_t most_bytes = sizes.frame_bytes) {
    const std::span<std::byte> room = sender->reserve();
    const std::size_t bytes = std::min(room.size(), most_bytes);
    for (std::size_t at = 0; at < bytes; at += sizeof sent, ++sent) {
      std::memcpy(&room[at], &sent, sizeof sent);
    }
    if (bytes > 0) sender->send(bytes, SendReason::last);
  }

  void receive() {
    const std::span<const std::byte> records = receiver->peek();
    for (std::size_t at = 0; at < records.size(); at += sizeof received, ++received) {
      ASSERT_EQ(std::memcmp(&records[at], &received, sizeof received), 0) << "item " << received;
    }
    receiver->release(records.size());
  }
};

std::unique_ptr<LoneLink> link_on(std::unique_ptr<Stream> stream) {
  auto link = std::make_unique<LoneLink>(std::move(stream), sizes.frame_bytes, /*may_pack=*/false);
  link->begin(cargo);
  return link;
}

class UcxStream : public testing::Test {
 protected:
  Flow connect() {
    os::Socket listener = listen_on_loopback();
    auto dialler = Channel::dial(near.poller, listener.own_address(), secret, somebody);
    std::unique_ptr<Channel> acceptor;
    EXPECT_TRUE(poll_until([&] {
      if (auto socket = listener.accept()) {
        acceptor = Channel::accept(far.poller, std::move(*socket), secret, {somebody});
      }
      dialler->receive();
      if (acceptor) acceptor->receive();
      return dialler->state() == Channel::State::open && acceptor->state() == Channel::State::open;
    }));
    dialler->leave_poller();
    acceptor->leave_poller();
    std::unique_ptr<Stream> arriving = far.adapter->make_stream(std::move(acceptor), {});
    auto* const stream = dynamic_cast<ucx::UcxStream*>(arriving.get());
    return {link_on(near.adapter->make_stream(std::move(dialler), {})),
            link_on(std::move(arriving)), stream};
  }

  [[nodiscard]] bool poll_until(const std::function<bool()>& step) {
    return eventually(near.poller, [&] {
      near.poll();
      far.poll();
      return step();
    });
  }

  [[nodiscard]] bool carries(Flow& flow, std::uint64_t items) {
    const std::uint64_t goal = flow.sent + items;
    return poll_until([&] {
      flow.send((goal - flow.sent) * cargo.item_bytes);
      flow.receive();
      return flow.received == goal;
    });
  }

  /// Stands for a hundred seconds in which the receiver hears over TCP, but not from its worker.
  LinkFault fault_while_a_message_is_overdue(bool is_sender_running) {
    Flow flow = connect();
    EXPECT_TRUE(carries(flow, 1));
    flow.send(cargo.item_bytes);
    for (int second = 0; second < 100; ++second) {
      if (is_sender_running || second == 0) flow.sender->examine();
      far.poller.wait(5ms);
      flow.stream->tend();
      flow.receiver->examine();
    }
    return flow.receiver->fault();
  }

  const Secret secret{"sesame"};
  End near;
  End far;
};

[[noreturn]] void start_with_spare_descriptors(int count) {
  const LoweredLimit limit{RLIMIT_NOFILE, 100};
  while (::dup(STDERR_FILENO) >= 0) continue;
  for (int number = 100 - count; number < 100; ++number) ::close(number);
  try {
    const End end;
  } catch (const Error&) {
    ::_exit(0);
  }
  ::_exit(0);
}

TEST(UcxDeathTest, TooFewDescriptorsAbortNobody) {
  for (int count = 3; count <= 70; ++count) {
    EXPECT_EXIT(start_with_spare_descriptors(count), testing::ExitedWithCode(0), "") << count;
  }
}

TEST_F(UcxStream, OneThatIsNotReadTakesOnlyItsCreditAndHoldsUpNoOther) {
  Flow stalled = connect();
  Flow busy = connect();
  for (int round = 0; round < 50; ++round) {
    stalled.send();
    ASSERT_TRUE(carries(busy, 10'000));
  }
  EXPECT_EQ(stalled.sender->traffic().wire_bytes, ucx_window_bytes(sizes));
  EXPECT_TRUE(carries(stalled, 100'000));
}

TEST_F(UcxStream, AMessageWakesAnArmedPoller) {
  Flow flow = connect();
  ASSERT_TRUE(carries(flow, 1));
  ASSERT_TRUE(poll_until([&] { return far.adapter->arm() && !far.poller.wait(10ms); }));
  flow.send(cargo.item_bytes);
  EXPECT_TRUE(far.poller.wait(30s));
}

TEST_F(UcxStream, DropsMessagesWithoutItsToken) {
  Flow flow = connect();
  ASSERT_TRUE(carries(flow, 1));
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
  EXPECT_TRUE(carries(flow, 100'000));
}

TEST_F(UcxStream, ReportsADamagedEnvelope) {
  Flow flow = connect();
  flow.stream->accept({.checksum = 1}, {});
  EXPECT_TRUE(flow.receiver->peek().empty());
  EXPECT_EQ(flow.receiver->fault(), LinkFault::damaged);
}

TEST_F(UcxStream, ReportsAPeerThatLetsGoEvenBeforeUcxHasConnected) {
  Flow flow = connect();
  near.poll();
  flow.send();
  flow.sender.reset();
  near.adapter.reset();
  EXPECT_TRUE(eventually(far.poller, [&] {
    far.poll();
    return flow.receiver->peek().empty() && flow.receiver->fault() != LinkFault::none;
  }));
}

TEST_F(UcxStream, OutlivesAForkedChildThatDestroysItsCopy) {
  Flow flow = connect();
  ASSERT_TRUE(carries(flow, 1));
  const int child = ::fork();
  if (child == 0) {
    ::alarm(30);
    flow = {};
    near.adapter.reset();
    far.adapter.reset();
    ::_exit(0);
  }
  int status = -1;
  ::waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
  EXPECT_TRUE(carries(flow, 100'000));
}

TEST_F(UcxStream, ReportsAFabricThatCarriesNothing) {
  EXPECT_EQ(fault_while_a_message_is_overdue(/*is_sender_running=*/true), LinkFault::reset);
}

TEST_F(UcxStream, NeverTakesAPausedPeerForABrokenFabric) {
  EXPECT_EQ(fault_while_a_message_is_overdue(/*is_sender_running=*/false), LinkFault::none);
}

}  // namespace
}  // namespace relay::test
