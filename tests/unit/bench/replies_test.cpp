// An asker notices any reply that is not the one due from the owner of its request.
#include "workload/replies.hpp"

#include <gtest/gtest.h>

#include <utility>
#include <vector>

namespace bench {
namespace {

class Replies : public testing::Test {
 protected:
  struct Arrival {
    Reply reply;
    int from;
  };

  Replies() {
    for (KeyStream keys = keys_; !keys.empty(); keys.pop()) {
      arrivals_.push_back(
          {reply_to(Request::from_key(keys.front())), pattern_.owner(keys.front())});
    }
  }

  bool are_accepted() const {
    Tally got;
    for (const Arrival& arrival : arrivals_) note_reply(got, arrival.reply, arrival.from);
    return !find_mismatch(got, replies_due_for(keys_, pattern_));
  }

  UniformPattern pattern_{4};
  KeyStream keys_{/*seed=*/1, /*sender=*/2, /*length=*/100};
  std::vector<Arrival> arrivals_;
};

TEST_F(Replies, MayComeInAnyOrder) {
  std::swap(arrivals_.front(), arrivals_.back());
  EXPECT_TRUE(are_accepted());
}

TEST_F(Replies, ADuplicateDoesNotMakeUpForALoss) {
  arrivals_.front() = arrivals_.back();
  EXPECT_FALSE(are_accepted());
}

TEST_F(Replies, AnEchoOfTheRequestIsNoReply) {
  arrivals_.front().reply = Request::from_key(keys_.front());
  EXPECT_FALSE(are_accepted());
}

TEST_F(Replies, MustComeFromTheOwner) {
  arrivals_.front().from ^= 1;
  EXPECT_FALSE(are_accepted());
}

TEST_F(Replies, MustEachCarryTheirOwnAnswer) {
  std::swap(arrivals_.front().reply.words[1], arrivals_.back().reply.words[1]);
  EXPECT_FALSE(are_accepted());
}

}  // namespace
}  // namespace bench
