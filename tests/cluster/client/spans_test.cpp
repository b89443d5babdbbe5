// Items that are pushed and pulled many at a call arrive once and in order.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <span>
#include <vector>

#include "loop.hpp"
#include "relay/relay.hpp"

namespace cluster {
namespace {

/// Items for all ranks in turn, numbered within their pair, and a check of what arrives.
class Spans : public testing::Test {
 protected:
  static constexpr std::uint64_t items_a_pair = 5000;
  static constexpr std::size_t pull_room = 37;

  Spans() {
    for (std::uint64_t index = 0; index < items_a_pair * job.size(); ++index) {
      targets.push_back(static_cast<relay::Rank>(index % job.size()));
      items.push_back(index / job.size());
    }
  }

  /// Takes a function that pulls into `arrived` and `senders`.
  void pull_and_check(auto pull) {
    while (const std::size_t count = pull()) {
      for (std::size_t index = 0; index < count; ++index) {
        ASSERT_EQ(arrived.at(index), pulled.at(senders[index])++) << "from " << senders[index];
      }
    }
  }

  void TearDown() override { EXPECT_EQ(pulled, std::vector(job.size(), items_a_pair)); }

  relay::Job job = relay::Job::join();
  std::vector<relay::Rank> targets;
  std::vector<std::uint64_t> items;
  std::array<std::uint64_t, pull_room> arrived{};
  std::array<relay::Rank, pull_room> senders{};
  std::vector<std::uint64_t> pulled = std::vector<std::uint64_t>(job.size());
};

TEST_F(Spans, ToManyTargets) {
  relay::Conveyor<std::uint64_t> conveyor{job, tiny_buffers};
  std::size_t next = 0;
  conveyor.begin();
  while (still_working(conveyor, next == items.size())) {
    next += conveyor.push(std::span(targets).subspan(next), std::span(items).subspan(next));
    ASSERT_NO_FATAL_FAILURE(pull_and_check([&] { return conveyor.pull(arrived, senders); }));
  }
}

TEST_F(Spans, ToOneTargetAtATime) {
  std::vector<std::uint64_t> numbers(items_a_pair);
  for (std::size_t index = 0; index < items_a_pair; ++index) numbers[index] = index;
  std::vector<std::span<const std::uint64_t>> left(job.size(), numbers);
  relay::Conveyor<std::uint64_t> conveyor{job, tiny_buffers};
  conveyor.begin();
  while (still_working(conveyor, std::ranges::all_of(left, std::ranges::empty))) {
    for (relay::Rank target = 0; target < job.size(); ++target) {
      left[target] = left[target].subspan(conveyor.push(target, left[target]));
    }
    ASSERT_NO_FATAL_FAILURE(pull_and_check([&] { return conveyor.pull(arrived, senders); }));
  }
}

TEST_F(Spans, LentWithoutACopy) {
  relay::Conveyor<std::uint64_t> conveyor{job, tiny_buffers};
  std::size_t next = 0;
  const auto push = [&] {
    if (next == items.size()) return;
    next += conveyor.push(std::span(targets).subspan(next), std::span(items).subspan(next));
  };
  conveyor.begin();
  while (still_working(conveyor, next == items.size())) {
    push();
    // Only part of what is there, so that the rest has to outlast an advance.
    const std::size_t waiting = conveyor.peek_batch().size();
    const auto batch = conveyor.pull_batch(pull_room);
    ASSERT_LE(batch.size(), pull_room);
    ASSERT_GE(batch.size(), std::min(waiting, pull_room));
    push();
    for (const auto& [item, from] : batch) ASSERT_EQ(item, pulled.at(from)++) << "from " << from;
    if (const auto one = conveyor.pull()) {
      ASSERT_EQ(one->item, pulled.at(one->from)++);
    }
  }
  EXPECT_EQ(conveyor.statistics().pulled, items.size());
  EXPECT_TRUE(conveyor.pull_batch().empty());
}

TEST_F(Spans, StayOnLoanThroughAPeek) {
  // Pairs with one second word travel narrow, and each batch is widened into the same buffer.
  using Pair = std::array<std::uint64_t, 2>;
  relay::Conveyor<Pair> conveyor{job, tiny_buffers};
  std::size_t next = 0;
  std::uint64_t wrong = 0;
  const auto push = [&] {
    while (next < items.size() && conveyor.push(targets[next], {items[next], 1})) ++next;
  };
  conveyor.begin();
  while (still_working(conveyor, next == items.size())) {
    push();
    while (const auto batch = conveyor.pull_batch()) {
      static_cast<void>(conveyor.peek_batch());
      push();
      for (const auto& [item, from] : batch) wrong += item[0] != pulled.at(from)++;
    }
  }
  EXPECT_EQ(wrong, 0);
}

TEST_F(Spans, AllComeToALoopThatPeeksFirst) {
  relay::Conveyor<std::uint64_t> conveyor{job, tiny_buffers};
  std::size_t next = 0;
  conveyor.begin();
  while (still_working(conveyor, next == items.size())) {
    next += conveyor.push(std::span(targets).subspan(next), std::span(items).subspan(next));
    while (const auto batch = conveyor.peek_batch()) {
      ASSERT_EQ(conveyor.pull_batch().size(), batch.size());
      for (const auto& [item, from] : batch) ASSERT_EQ(item, pulled.at(from)++) << "from " << from;
    }
  }
}

TEST_F(Spans, APeekShowsWhatThePullOfABatchReturns) {
  relay::Conveyor<std::uint64_t> conveyor{job, tiny_buffers};
  std::size_t next = 0;
  conveyor.begin();
  while (still_working(conveyor, next == items.size())) {
    next += conveyor.push(std::span(targets).subspan(next), std::span(items).subspan(next));
    for (bool has_more = true; has_more;) {
      const auto batch = conveyor.peek_batch();
      for (const auto& [item, from] : batch) ASSERT_EQ(item, pulled.at(from)++) << "from " << from;
      ASSERT_EQ(conveyor.pull_batch().size(), batch.size());
      has_more = !batch.empty();
    }
  }
}

TEST_F(Spans, OfBytesLentWithoutACopy) {
  relay::ByteConveyor conveyor{job};
  std::size_t next = 0;
  conveyor.begin(sizeof(std::uint64_t));
  while (still_working(conveyor, next == items.size())) {
    if (next < items.size()) {
      next += conveyor.push_many(std::span(targets).subspan(next),
                                 std::as_bytes(std::span(items).subspan(next)));
    }
    while (const auto batch = conveyor.pull_batch()) {
      for (const auto& [bytes, from] : batch) {
        const std::uint64_t expected = pulled.at(from)++;
        ASSERT_TRUE(std::ranges::equal(bytes, std::as_bytes(std::span(&expected, 1))));
      }
    }
  }
}

TEST_F(Spans, OfBytes) {
  relay::ByteConveyor conveyor{job};
  const auto room = std::as_writable_bytes(std::span(arrived));
  std::size_t next = 0;
  conveyor.begin(sizeof(std::uint64_t));
  while (still_working(conveyor, next == items.size())) {
    if (next < items.size()) {
      next += conveyor.push_many(std::span(targets).subspan(next),
                                 std::as_bytes(std::span(items).subspan(next)));
    }
    ASSERT_NO_FATAL_FAILURE(pull_and_check([&] { return conveyor.pull_many(room, senders); }));
  }
}

}  // namespace
}  // namespace cluster
