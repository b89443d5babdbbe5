// What the seam in link/link.hpp promises, of every kind, and what only TCP can suffer.
#include <gtest/gtest.h>

#include <algorithm>

#include "../frames.hpp"
#include "../lone_link.hpp"
#include "../shared_links.hpp"
#include "../sockets.hpp"
#include "link/tcp_stream.hpp"
#include "relay/base/window.hpp"

namespace relay::test {
namespace {

constexpr BufferSizes sizes{.ring_bytes = 256, .block_bytes = 64, .frame_bytes = 64};

Cargo cargo(std::uint64_t epoch, std::size_t item_bytes) {
  return {epoch, item_bytes, item_bytes};
}

std::pair<os::Socket, os::Socket> socket_pair(os::Poller& poller) {
  os::Socket listener = listen_on_loopback();
  os::Socket near = connect_to(listener.own_address());
  std::optional<os::Socket> far;
  EXPECT_TRUE(eventually(poller, [&] { return (far = listener.accept()).has_value(); }));
  return {std::move(near), std::move(far.value())};
}

std::unique_ptr<Link> tcp_link_on(os::Socket socket, os::Poller& poller) {
  return std::make_unique<LoneLink>(std::make_unique<TcpStream>(std::move(socket), poller),
                                    sizes.frame_bytes, /*may_pack=*/true);
}

bool faults(Link& link, os::Poller& poller) {
  return eventually(poller, [&] { return link.peek().empty() && link.fault() != LinkFault::none; });
}

struct EveryLink : testing::TestWithParam<std::string> {
  EveryLink() {
    if (GetParam() == "tcp") {
      auto [near, far] = socket_pair(poller);
      sender = tcp_link_on(std::move(near), poller);
      receiver = tcp_link_on(std::move(far), poller);
      return;
    }
    const auto blocks =
        GetParam() == "dealt_out" ? SharedPool::Blocks::dealt_out : SharedPool::Blocks::shared;
    const SharedLink::End first{0, make_pool({1}, sizes, blocks)};
    const SharedLink::End second{1, make_pool({0}, sizes, blocks)};
    const SharedLink::Settings settings{.block_bytes = sizes.block_bytes};
    sender = std::make_unique<SharedLink>(first, second, nullptr, settings);
    receiver = std::make_unique<SharedLink>(second, first, nullptr, settings);
  }

  void send_record(std::size_t bytes, std::byte value) {
    const std::span<std::byte> room = sender->reserve();
    ASSERT_GE(room.size(), bytes);
    std::ranges::fill(room.first(bytes), value);
    sender->send(bytes, SendReason::last);
  }

  std::byte await_record() {
    const auto has_arrived = [&] {
      if (sender) sender->drain();
      return !receiver->peek().empty();
    };
    if (eventually(poller, has_arrived)) return receiver->peek()[0];
    ADD_FAILURE() << "nothing arrived";
    return {};
  }

  /// The sender fills all the room that it gets and scribbles on the slack, and the receiver takes
  /// one record at a time, so that a pool is always full.
  void stream(std::size_t record_bytes, std::size_t total_bytes) {
    const auto byte_at = [](std::size_t place) { return static_cast<std::byte>(place % 251); };
    std::size_t sent = 0;
    for (std::size_t received = 0; received < total_bytes; received += record_bytes) {
      const auto room = sent < total_bytes ? sender->reserve() : std::span<std::byte>{};
      if (!room.empty()) {
        const std::size_t bytes = std::min(room.size(), total_bytes - sent);
        std::fill_n(room.data() + bytes, detail::window_slack_bytes, std::byte{255});
        for (std::byte& byte : room.first(bytes)) byte = byte_at(sent++);
        sender->send(bytes, SendReason::last);
      }
      await_record();
      const std::span<const std::byte> records = receiver->peek();
      ASSERT_TRUE(!records.empty() && records.size() % record_bytes == 0);
      for (std::size_t at = 0; at < record_bytes; ++at) {
        ASSERT_EQ(records[at], byte_at(received + at));
      }
      receiver->release(record_bytes);
    }
  }

  os::Poller poller;
  std::unique_ptr<Link> sender;
  std::unique_ptr<Link> receiver;
};

TEST_P(EveryLink, CarriesManyTimesItsBufferUnalteredWhateverTheItemSize) {
  std::uint64_t epoch = 0;
  for (const std::size_t item_bytes : {1, 7, 16, 64, 1}) {
    sender->begin(cargo(++epoch, item_bytes));
    receiver->begin(cargo(epoch, item_bytes));
    stream(item_bytes, 1001 * item_bytes);
  }
}

TEST_P(EveryLink, HoldsBackTheNextEpochsRecordsUntilItBeginsHere) {
  sender->begin(cargo(1, 8));
  receiver->begin(cargo(1, 8));
  sender->begin(cargo(2, 4));
  send_record(4, std::byte{9});
  for (int look = 0; look < 20; ++look) {
    poller.wait(1ms);
    ASSERT_TRUE(receiver->peek().empty());
  }
  receiver->begin(cargo(2, 4));
  EXPECT_EQ(await_record(), std::byte{9});
}

TEST_P(EveryLink, SaysWhetherMoreFollows) {
  sender->begin(cargo(1, 8));
  receiver->begin(cargo(1, 8));
  for (const bool has_more : {true, false, true}) {
    ASSERT_FALSE(sender->reserve().empty());
    sender->send(8, has_more ? SendReason::overdue : SendReason::last);
    await_record();
    EXPECT_EQ(receiver->has_more(), has_more);
    receiver->release(8);
  }
}

TEST_P(EveryLink, PassesOnAnEndOfTheStreamThatComesWithoutItems) {
  sender->begin(cargo(1, 8));
  receiver->begin(cargo(1, 8));
  ASSERT_FALSE(sender->reserve().empty());
  sender->send(8, SendReason::overdue);
  await_record();
  receiver->release(8);
  ASSERT_TRUE(receiver->has_more());
  sender->send(0, SendReason::last);
  EXPECT_TRUE(eventually(poller, [&] {
    return receiver->is_pressing() && receiver->peek().empty() && !receiver->has_more();
  }));
}

TEST_P(EveryLink, ReportsAPeerWithAnotherItemSize) {
  sender->begin(cargo(1, 16));
  receiver->begin(cargo(1, 8));
  send_record(16, std::byte{9});
  ASSERT_TRUE(faults(*receiver, poller));
  EXPECT_EQ(receiver->fault(), LinkFault::mismatched);
}

TEST_P(EveryLink, ReportsACloseOnlyAfterAllThatWasSent) {
  sender->begin(cargo(1, 8));
  receiver->begin(cargo(1, 8));
  send_record(8, std::byte{9});
  sender.reset();
  ASSERT_EQ(await_record(), std::byte{9});
  receiver->release(8);
  ASSERT_TRUE(faults(*receiver, poller));
  EXPECT_EQ(receiver->fault(), LinkFault::closed);
}

INSTANTIATE_TEST_SUITE_P(Link, EveryLink, testing::Values("dealt_out", "shared", "tcp"),
                         [](const auto& kind) { return kind.param; });

/// A link that is fed by hand, with one sound frame at the ready.
struct FedTcpLink {
  static constexpr std::size_t item_bytes = 8;

  FedTcpLink() {
    auto [near, far] = socket_pair(poller);
    feed = std::move(near);
    link = tcp_link_on(std::move(far), poller);
    link->begin(cargo(1, item_bytes));
    FrameSequence sequence;
    frame = sealed(sequence, {.epoch = 1, .item_bytes = item_bytes}, {Bytes(item_bytes)});
  }

  os::Poller poller;
  os::Socket feed;
  std::unique_ptr<Link> link;
  Bytes frame;
};

TEST(TcpLink, DeliversNothingOfAFrameWithAnyByteDamaged) {
  for (std::size_t place = 0; place < frame_header_bytes + FedTcpLink::item_bytes; ++place) {
    FedTcpLink fed;
    fed.frame[place] ^= std::byte{1};
    fed.feed.send(fed.frame);
    ASSERT_TRUE(faults(*fed.link, fed.poller)) << "byte " << place;
    EXPECT_EQ(fed.link->fault(), LinkFault::damaged);
  }
}

TEST(TcpLink, DeliversARepeatedFrameOnce) {
  FedTcpLink fed;
  fed.feed.send(fed.frame);
  ASSERT_TRUE(eventually(fed.poller, [&] { return !fed.link->peek().empty(); }));
  fed.link->release(FedTcpLink::item_bytes);
  fed.feed.send(fed.frame);
  ASSERT_TRUE(faults(*fed.link, fed.poller));
  EXPECT_EQ(fed.link->fault(), LinkFault::damaged);
}

}  // namespace
}  // namespace relay::test
