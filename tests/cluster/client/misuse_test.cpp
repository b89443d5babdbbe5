// Each misuse of a conveyor gets a clear error: never a hang, never a delivery.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <climits>
#include <cstdint>
#include <string>
#include <vector>

#include "loop.hpp"
#include "relay/relay.hpp"

namespace cluster {
namespace {

using relay::MisuseError;
using testing::HasSubstr;
using testing::ThrowsMessage;

void finish_without_arrivals(auto& conveyor) {
  while (still_working(conveyor, true)) ASSERT_FALSE(conveyor.pull());
}

TEST(Misuse, RankOutOfRange) {
  const relay::Job job = relay::Job::join();
  relay::Conveyor<int> conveyor{job};
  conveyor.begin();
  for (const relay::Rank rank : {-1, job.size(), 65536, INT_MAX, INT_MIN}) {
    EXPECT_THAT([&] { return conveyor.push(rank, 1); },
                ThrowsMessage<MisuseError>(HasSubstr(std::to_string(rank))));
  }
  finish_without_arrivals(conveyor);
}

TEST(Misuse, PushBeforeBeginOrAfterClose) {
  relay::Conveyor<int> conveyor{relay::Job::join()};
  EXPECT_THROW((void)conveyor.push(0, 1), MisuseError);
  conveyor.begin();
  const bool is_working = still_working(conveyor, true);
  EXPECT_THROW((void)conveyor.push(0, 1), MisuseError);
  if (is_working) finish_without_arrivals(conveyor);
  EXPECT_THROW((void)conveyor.push(0, 1), MisuseError);
}

TEST(Misuse, CallsOutOfTurn) {
  relay::Conveyor<int> conveyor{relay::Job::join()};
  conveyor.begin();
  EXPECT_THROW(conveyor.begin(), MisuseError);
  EXPECT_THROW(conveyor.unpull(), MisuseError);
  finish_without_arrivals(conveyor);
}

TEST(Misuse, UnpullAfterAPullOfMany) {
  relay::Conveyor<int> conveyor{relay::Job::join()};
  conveyor.begin();
  for (int item = 0; item < 6; ++item) ASSERT_TRUE(conveyor.push(conveyor.job().rank(), item));
  while (conveyor.pull_batch(2).empty()) ASSERT_TRUE(still_working(conveyor, true));
  EXPECT_THROW(conveyor.unpull(), MisuseError);
  std::array<int, 2> pair{};
  ASSERT_EQ(conveyor.pull(pair), 2);
  EXPECT_THROW(conveyor.unpull(), MisuseError);
  EXPECT_EQ(conveyor.pull().value().item, 4);
  conveyor.unpull();
  ASSERT_EQ(conveyor.pull(pair), 2);
  EXPECT_EQ(pair, (std::array{4, 5}));
  finish_without_arrivals(conveyor);
}

TEST(Misuse, ItemOfTheWrongSize) {
  relay::ByteConveyor conveyor{relay::Job::join(), {}, /*max_item_bytes=*/64};
  EXPECT_THROW(conveyor.begin(0), MisuseError);
  EXPECT_THROW(conveyor.begin(65), MisuseError);
  conveyor.begin(8);
  const std::array<std::byte, 9> bytes{};
  EXPECT_THROW((void)conveyor.push(0, bytes), MisuseError);
  EXPECT_THROW((void)conveyor.push_many(0, bytes), MisuseError);
  finish_without_arrivals(conveyor);
}

TEST(Misuse, MemoryBoundTooSmall) {
  const relay::Job job = relay::Job::join();
  EXPECT_THAT([&] { relay::Conveyor<int>(job, {.memory_bytes = 1000}); },
              ThrowsMessage<MisuseError>(HasSubstr("memory")));
  relay::Conveyor<int> roomy{job};
  roomy.begin();
  finish_without_arrivals(roomy);
}

/// How one process sets up its end of a conveyor.
struct Terms {
  relay::ConveyorOptions options;
  std::size_t max_item_bytes = 64;
  std::size_t item_bytes = 16;
};

/// The last rank differs from the rest, and each side pushes only to the other.
void expect_disagreement_is_reported(const Terms& usual, const Terms& odd) {
  const relay::Job job = relay::Job::join();
  const relay::Rank odd_rank = job.size() - 1;
  const Terms& terms = job.rank() == odd_rank ? odd : usual;
  const std::vector<std::byte> item(terms.item_bytes);
  std::vector<relay::Rank> targets;
  for (int index = 0; index < 1000; ++index) {
    targets.push_back(job.rank() == odd_rank ? index % odd_rank : odd_rank);
  }
  try {
    relay::ByteConveyor conveyor{job, terms.options, terms.max_item_bytes};
    conveyor.begin(terms.item_bytes);
    while (conveyor.advance(targets.empty()) == relay::Status::working) {
      while (!targets.empty() && conveyor.push(targets.back(), item)) targets.pop_back();
      ASSERT_FALSE(conveyor.pull());
    }
    const auto failure = conveyor.failure();
    ASSERT_TRUE(failure) << "the epoch was done";
    EXPECT_EQ(to_string(failure->reason), to_string(relay::Reason::misuse)) << failure->message;
    EXPECT_THAT(failure->lost, testing::IsEmpty());
  } catch (const MisuseError& error) {
    SUCCEED() << error.what();
  }
}

TEST(Misuse, ItemSizesDifferAtBegin) {
  expect_disagreement_is_reported({.item_bytes = 16}, {.item_bytes = 8});
}

TEST(Misuse, ItemTypesDiffer) {
  expect_disagreement_is_reported({.max_item_bytes = 16, .item_bytes = 16},
                                  {.max_item_bytes = 32, .item_bytes = 32});
}

TEST(Misuse, HopsDiffer) {
  expect_disagreement_is_reported({.options = {.hops = 3}}, {.options = {.hops = 1}});
}

TEST(Misuse, BufferSizesDiffer) {
  expect_disagreement_is_reported({}, {.options = tiny_buffers});
}

TEST(Misuse, ItemSizesDifferWithNothingPushed) {
  const relay::Job job = relay::Job::join();
  relay::ByteConveyor conveyor{job};
  conveyor.begin(job.rank() == job.size() - 1 ? 8 : 16);
  while (conveyor.advance(true) == relay::Status::working) ASSERT_FALSE(conveyor.pull());
  EXPECT_EQ(conveyor.failure().value().reason, relay::Reason::misuse);
}

}  // namespace
}  // namespace cluster
