// A TCP link that packs its blocks still delivers the same bytes.
#include <gtest/gtest.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <random>
#include <vector>

#include "../frames.hpp"
#include "../lone_link.hpp"
#include "../sockets.hpp"
#include "link/tcp_stream.hpp"

namespace relay {
namespace {

using test::Bytes;
using test::LoneLink;

class PackedLink : public testing::Test {
 protected:
  static constexpr std::size_t block_bytes = 8200;

  PackedLink() {
    std::array<int, 2> numbers{};
    EXPECT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, numbers.data()), 0);
    near_ = os::Socket{os::Descriptor{numbers[0]}};
    os::Socket far{os::Descriptor{numbers[1]}};
    receiver_.emplace(std::make_unique<TcpStream>(std::move(far), poller_), block_bytes,
                      /*may_pack=*/false);
  }

  /// Sends a block of any length, in which any share of the columns varies.
  void send_some(LoneLink& sender, std::size_t record_bytes) {
    if (!sender.drain()) return;
    const std::span<std::byte> room = sender.reserve();
    if (room.empty()) return;
    const std::size_t most = room.size() / record_bytes;
    const std::size_t bytes = (random_() % 2 == 0 ? most : 1 + random_() % most) * record_bytes;
    const std::size_t varying_quarters = random_() % 5;
    for (std::size_t place = 0; place < bytes; ++place) {
      const bool varies = place < record_bytes || place % record_bytes % 4 < varying_quarters;
      room[place] = varies ? static_cast<std::byte>(random_()) : room[place - record_bytes];
    }
    sent_.insert(sent_.end(), room.data(), room.data() + bytes);
    sender.send(bytes, SendReason::last);
  }

  void receive_some(std::size_t record_bytes) {
    const std::span<const std::byte> records = receiver_->peek();
    if (records.empty()) return;
    const std::size_t bytes = (1 + random_() % (records.size() / record_bytes)) * record_bytes;
    received_.insert(received_.end(), records.data(), records.data() + bytes);
    receiver_->release(bytes);
  }

  std::mt19937 random_{1};
  os::Poller poller_;
  os::Socket near_;
  std::optional<LoneLink> receiver_;
  Bytes sent_;
  Bytes received_;
};

TEST_F(PackedLink, DeliversAnyMixOfPlainAndPackedFramesHoweverFarBehindItsReaderIs) {
  LoneLink sender{std::make_unique<TcpStream>(std::move(near_), poller_), block_bytes,
                  /*may_pack=*/true};
  std::uint64_t epoch = 0;
  for (const std::size_t record_bytes : {17, 1, 2, 9, 16, 34, 130, 256, 257, 8194}) {
    const Cargo cargo{++epoch, record_bytes, record_bytes};
    sender.begin(cargo);
    receiver_->begin(cargo);
    for (int burst = 0; burst < 30; ++burst) {
      for (int frame = 0; frame <= burst % 6; ++frame) send_some(sender, record_bytes);
      ASSERT_TRUE(test::eventually(poller_, [&] {
        sender.drain();
        while (!receiver_->peek().empty()) receive_some(record_bytes);
        return received_.size() >= sent_.size() || receiver_->fault() != LinkFault::none;
      }));
    }
    ASSERT_TRUE(received_ == sent_) << record_bytes;
  }
  EXPECT_LT(sender.traffic().wire_bytes, sent_.size() * 3 / 4);
}

TEST_F(PackedLink, TakesAMalformedPayloadWithAGoodChecksumForDamage) {
  FrameSequence sequence;
  const Bytes frame = test::sealed(sequence, {.epoch = 1, .item_bytes = 16, .packed = 1},
                                   {Bytes(32, std::byte{1})});
  ASSERT_EQ(near_.send(frame).bytes, frame.size());
  receiver_->begin({1, 16, 16});
  EXPECT_TRUE(receiver_->peek().empty());
  EXPECT_EQ(receiver_->fault(), LinkFault::damaged);
}

}  // namespace
}  // namespace relay
