// A TCP link's flow control, between two links and without them.
#include <gtest/gtest.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <vector>

#include "link/tcp_link.hpp"

namespace relay {
namespace {

using Bytes = std::vector<std::byte>;

constexpr BufferSizes sizes{.frame_bytes = 3000, .socket_bytes = 8192};
constexpr std::size_t window_bytes = credit_window_bytes(sizes);

/// The sockets hold far more than the window, and deliver at once.
class CreditedLink : public testing::Test {
 protected:
  CreditedLink() {
    std::array<int, 2> numbers{};
    EXPECT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, numbers.data()), 0);
    first_descriptor_ = numbers[0];
    for (std::size_t end = 0; end < 2; ++end) {
      ends_[end].emplace(Channel::Remains{os::Socket{os::Descriptor{numbers[end]}}, {}}, poller_,
                         sizes, /*may_pack=*/false);
      ends_[end]->begin({1, 1, 1});
    }
  }

  /// Sends frames of this size until the link refuses. Returns how many bytes it took.
  std::size_t fill(std::size_t end, std::size_t frame_bytes) {
    const std::size_t sent_before = sent_[end];
    poller_.wait(0s);
    for (auto room = ends_[end]->reserve(); !room.empty(); room = ends_[end]->reserve()) {
      for (std::byte& byte : room.first(frame_bytes)) byte = byte_at(sent_[end]++);
      ends_[end]->send(frame_bytes);
    }
    return sent_[end] - sent_before;
  }

  void read_frames(std::size_t end, int most = 1000) {
    poller_.wait(0s);
    for (int frame = 0; frame < most; ++frame) {
      const std::span<const std::byte> records = ends_[end]->peek();
      if (records.empty()) break;
      for (const std::byte byte : records) ASSERT_EQ(byte, byte_at(received_[end]++));
      ends_[end]->release(records.size());
    }
    ends_[end]->drain();
  }

  static std::byte byte_at(std::size_t place) { return static_cast<std::byte>(place % 251); }

  os::Poller poller_;
  int first_descriptor_ = -1;
  std::array<std::optional<TcpLink>, 2> ends_;
  std::array<std::size_t, 2> sent_{};
  std::array<std::size_t, 2> received_{};
};

TEST_F(CreditedLink, SendsNoMoreThanTheWindowToAnEndThatDoesNotRead) {
  fill(0, sizes.frame_bytes);
  EXPECT_EQ(ends_[0]->traffic().wire_bytes, 2 * (frame_header_bytes + sizes.frame_bytes));
}

TEST_F(CreditedLink, ChargesTinyFramesForWhatTheyCostTheKernel) {
  EXPECT_LE(fill(0, 1), window_bytes / charge_for(1) + 1);
}

TEST_F(CreditedLink, KeepsOneDirectionGoingForEverWhileTheOtherIsJammed) {
  fill(1, sizes.frame_bytes);
  const std::span<const std::byte> held = ends_[0]->peek();
  ASSERT_FALSE(held.empty());
  for (std::size_t round = 0; round < 1000; ++round) {
    ASSERT_GT(fill(0, 1 + round * 37 % sizes.frame_bytes), 0U) << round;
    read_frames(1);
    fill(1, sizes.frame_bytes);
  }
  for (std::size_t place = 0; place < held.size(); ++place) ASSERT_EQ(held[place], byte_at(place));
}

TEST_F(CreditedLink, DeliversAllInOrderBetweenTwoEndsThatAreAlwaysBehind) {
  for (std::size_t round = 0; round < 2000; ++round) {
    fill(round % 2, 1 + round * 37 % sizes.frame_bytes);
    read_frames(round % 2, /*most=*/1);
  }
  for (std::size_t round = 0; round < 6; ++round) read_frames(round % 2);
  EXPECT_GT(sent_[0], 50 * window_bytes);
  EXPECT_EQ(received_[1], sent_[0]);
  EXPECT_EQ(received_[0], sent_[1]);
}

TEST_F(CreditedLink, SendsABareCreditLaterIfTheSocketIsFull) {
  fill(1, sizes.frame_bytes);
  for (int frame = 0; frame < 2; ++frame) {
    ends_[0]->reserve();
    ends_[0]->send(sizes.frame_bytes);
  }
  const int least = 1;
  ASSERT_EQ(::setsockopt(first_descriptor_, SOL_SOCKET, SO_SNDBUF, &least, sizeof least), 0);
  read_frames(0);
  ASSERT_TRUE(ends_[0]->owes_credit());

  EXPECT_FALSE(ends_[1]->drain());
  read_frames(0);
  EXPECT_GT(fill(1, sizes.frame_bytes), 0U);
}

TEST(CreditSieve, RemovesBareCreditsWhereverTheStreamIsCut) {
  Bytes bare(frame_header_bytes);
  Bytes frame(frame_header_bytes + 5, std::byte{7});
  FrameSequence writer;
  writer.stamp(bare, {});
  writer.seal(frame, /*epoch=*/1, /*item_bytes=*/1);
  Bytes stream = bare;
  stream.insert(stream.end(), frame.begin(), frame.end());
  writer.stamp(bare, {});
  stream.insert(stream.end(), bare.begin(), bare.end());

  for (std::size_t cut = 0; cut <= stream.size(); ++cut) {
    Credit credit{sizes};
    CreditSieve sieve{FrameSequence{}};
    Bytes kept;
    for (const auto piece : {std::span{stream}.first(cut), std::span{stream}.subspan(cut)}) {
      Bytes room(frame_header_bytes + piece.size());
      const std::size_t resumed_bytes = sieve.resume(room);
      std::ranges::copy(piece, room.data() + resumed_bytes);
      room.resize(sieve.sift(std::span{room}.first(resumed_bytes + piece.size()), credit));
      kept.insert(kept.end(), room.begin(), room.end());
    }
    EXPECT_TRUE(kept == frame) << cut;
  }
}

TEST(CreditSieve, TakesCreditForWhatWasNeverSentForDamage) {
  Bytes bare(frame_header_bytes);
  FrameSequence{}.stamp(bare, {.freed_bytes = 1});
  Credit credit{sizes};
  CreditSieve sieve{FrameSequence{}};
  sieve.sift(bare, credit);
  EXPECT_TRUE(sieve.has_found_damage());
}

}  // namespace
}  // namespace relay
