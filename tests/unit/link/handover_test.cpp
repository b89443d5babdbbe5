// A kept connection drops all that the old link left on it, and nothing of the new link's.
#include "link/handover.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

namespace relay {
namespace {

using Bytes = std::deque<std::byte>;
using enum Handover::State;

const Secret key{"of the old link"};
constexpr Handover::Offer offer{.roster_id = 7, .plan = 8, .conveyor = 2, .hop = 1};

class Pipe final : public Stream {
 public:
  Pipe(Bytes& in, Bytes& out) : in_(in), out_(out) {}

  std::size_t write(std::span<const std::span<std::byte>> parts) override {
    const auto taken = parts.front().first(std::min(parts.front().size(), room));
    out_.insert(out_.end(), taken.begin(), taken.end());
    room -= taken.size();
    return taken.size();
  }
  bool is_readable() const override { return !in_.empty(); }
  std::size_t read(std::span<const std::span<std::byte>> parts) override {
    const std::size_t bytes = std::min({parts.front().size(), in_.size(), longest_read});
    std::copy_n(in_.begin(), bytes, parts.front().begin());
    in_.erase(in_.begin(), in_.begin() + static_cast<std::ptrdiff_t>(bytes));
    return bytes;
  }
  void break_off() { fault_ = LinkFault::reset; }

  std::size_t room = SIZE_MAX;
  std::size_t longest_read = SIZE_MAX;

 private:
  Bytes& in_;
  Bytes& out_;
};

struct Ends {
  explicit Ends(const Secret& acceptors_key = key)
      : acceptor(acceptors_stream, acceptors_key, Handover::Role::acceptor) {}

  /// Until the answer has been sent, and waits unread.
  void answer() {
    dialler.make(offer);
    ASSERT_EQ(dialler.step(), offered);
    ASSERT_EQ(acceptor.step(), offered);
    acceptor.accept();
    ASSERT_EQ(acceptor.step(), agreed);
  }

  Bytes to_dialler;
  Bytes to_acceptor;
  Pipe diallers_stream{to_dialler, to_acceptor};
  Pipe acceptors_stream{to_acceptor, to_dialler};
  Handover dialler{diallers_stream, key, Handover::Role::dialler};
  Handover acceptor;
};

TEST(Handover, DropsOldBytesOfAnyLengthAndLeavesTheNewOnes) {
  const Bytes new_frames(100, std::byte{9});
  for (const std::size_t longest_read : {1, 7, 64, 100'000}) {
    for (const std::size_t old_bytes : {0, 1, 31, 32, 33, 63, 64, 65, 16'383, 16'384, 40'000}) {
      Ends ends;
      ends.diallers_stream.longest_read = ends.acceptors_stream.longest_read = longest_read;
      ends.to_acceptor.assign(old_bytes, std::byte{1});
      ends.to_dialler.assign(old_bytes, std::byte{2});
      ends.answer();
      EXPECT_EQ(ends.acceptor.offer(), offer);
      // These were still on their way when the offer was made.
      ends.to_dialler.insert(ends.to_dialler.begin(), old_bytes, std::byte{3});
      ends.to_dialler.insert(ends.to_dialler.end(), new_frames.begin(), new_frames.end());
      EXPECT_EQ(ends.dialler.step(), agreed);
      EXPECT_EQ(ends.to_dialler, new_frames);
      EXPECT_TRUE(ends.to_acceptor.empty());
    }
  }
}

TEST(Handover, OldBytesThatBeginLikeTheAnswerNeitherAreItNorHideIt) {
  for (std::ptrdiff_t alike = 1; alike < std::ssize(Secret::Digest{}); ++alike) {
    Ends ends;
    ends.answer();
    const Bytes answer = ends.to_dialler;
    ends.to_dialler.resize(alike);
    EXPECT_EQ(ends.dialler.step(), offered);
    ends.to_dialler = answer;
    ends.to_dialler.emplace_back();
    EXPECT_EQ(ends.dialler.step(), agreed);
    EXPECT_EQ(ends.to_dialler.size(), 1U);
  }
}

TEST(Handover, GoesOnThroughStreamsThatTakeAByteAtATime) {
  Ends ends;
  ends.dialler.make(offer);
  for (int turn = 0; turn < 200 && ends.dialler.state() != agreed; ++turn) {
    ends.diallers_stream.room = ends.acceptors_stream.room = 1;
    ends.dialler.step();
    if (ends.acceptor.step() == offered) ends.acceptor.accept();
  }
  EXPECT_EQ(ends.dialler.state(), agreed);
  EXPECT_EQ(ends.acceptor.state(), agreed);
}

TEST(Handover, BelievesNoDamagedOfferAndNoneOfAnotherLink) {
  for (std::size_t place = 0; place < sizeof offer + sizeof(Secret::Digest); ++place) {
    Ends ends;
    ends.dialler.make(offer);
    ends.dialler.step();
    ends.to_acceptor.at(place) ^= std::byte{1};
    EXPECT_EQ(ends.acceptor.step(), idle);
  }
  Ends ends{Secret{"of another link"}};
  ends.dialler.make(offer);
  ends.dialler.step();
  EXPECT_EQ(ends.acceptor.step(), idle);
}

TEST(Handover, TakesNeitherItsOwnOfferNorTheAnswerToAnotherForTheAnswer) {
  Ends earlier;
  earlier.answer();
  Ends ends;
  ends.dialler.make({.roster_id = offer.roster_id + 1});
  ends.dialler.step();
  ends.to_dialler = ends.to_acceptor;
  EXPECT_EQ(ends.dialler.step(), offered);
  ends.to_dialler = earlier.to_dialler;
  EXPECT_EQ(ends.dialler.step(), offered);
}

TEST(Handover, BreaksWithItsStreamOrOnBytesBehindAnOffer) {
  Ends ends;
  ends.dialler.make(offer);
  ends.dialler.step();
  EXPECT_EQ(ends.acceptor.step(), offered);
  ends.to_acceptor.emplace_back();
  EXPECT_EQ(ends.acceptor.step(), broken);
  ends.diallers_stream.break_off();
  EXPECT_EQ(ends.dialler.step(), broken);
}

}  // namespace
}  // namespace relay
