// A TCP link that packs its frames still delivers the same bytes.
#include "link/tcp_link.hpp"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <random>
#include <vector>

#include "../sockets.hpp"

namespace relay {
namespace {

using Bytes = std::vector<std::byte>;

class PackedLink : public testing::Test {
 protected:
  static constexpr BufferSizes sizes{.frame_bytes = 8200};

  PackedLink() {
    std::array<int, 2> numbers{};
    EXPECT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, numbers.data()), 0);
    near_ = os::Socket{os::Descriptor{numbers[0]}};
    receiver_.emplace(Channel::Remains{os::Socket{os::Descriptor{numbers[1]}}, {}}, poller_, sizes,
                      /*may_pack=*/false);
  }

  /// Sends a frame of any length, in which any share of the columns varies.
  void send_some(TcpLink& sender, std::size_t record_bytes) {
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
    sender.send(bytes);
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
  std::optional<TcpLink> receiver_;
  Bytes sent_;
  Bytes received_;
};

TEST_F(PackedLink, DeliversAnyMixOfPlainAndPackedFramesHoweverFarBehindItsReaderIs) {
  TcpLink sender{{std::move(near_), {}}, poller_, sizes, /*may_pack=*/true};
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
  Bytes frame(frame_header_bytes + 32, std::byte{1});
  FrameSequence{}.seal(frame, /*epoch=*/1, /*item_bytes=*/16, /*is_packed=*/true);
  ASSERT_EQ(near_.send(frame).bytes, frame.size());
  receiver_->begin({1, 16, 16});
  EXPECT_TRUE(receiver_->peek().empty());
  EXPECT_EQ(receiver_->fault(), LinkFault::damaged);
}

}  // namespace
}  // namespace relay
