// Items of variable size arrive whole, in order and within the bound on memory.
#include <gmock/gmock.h>

#include <algorithm>

#include "updates_fixture.hpp"

namespace cluster {
namespace {

using relay::Rank;
using SizedItems = UpdatesScenario;
using Word = std::uint64_t;
using Bytes = std::span<const std::byte>;

TEST_F(SizedItems, ArriveWholeAndInOrderFromNoBytesToMoreThanABuffer) {
  constexpr std::size_t max_bytes = 20'000;
  std::vector<std::size_t> sizes;
  std::vector<std::size_t> handled(ranks);
  const auto check = [&](Bytes item, Rank from) {
    const std::size_t number = handled[from]++;
    const auto expected = labelled_bytes(sizes.at(number % sizes.size()), number + from);
    ASSERT_TRUE(std::ranges::equal(item, expected)) << "item " << number << " of rank " << from;
  };
  relay::ByteMailbox mailbox{
      updates, max_bytes, check, {.conveyor = tiny_buffers, .assembly_bytes = 2000 * ranks}};
  const std::size_t limit = mailbox.max_unasked_bytes();
  ASSERT_LT(limit, max_bytes);
  sizes = {0, 1, max_bytes, 0, 25, 26, 27, limit + 1, limit + 2, 58, 59, limit, 0};

  for (std::size_t phase = 0; phase < 2; ++phase) {
    for (std::size_t place = 0; place < sizes.size(); ++place) {
      const auto item = labelled_bytes(sizes[place], phase * sizes.size() + place + self);
      for (Rank target = 0; target < job.size(); ++target) mailbox.send(target, item);
    }
    finish();
    EXPECT_THAT(handled, testing::Each((phase + 1) * sizes.size()));
  }
}

// Their cells often lie together, and are then written and read at once.
TEST_F(SizedItems, ArriveWholeAtEverySizeOfAFewCells) {
  constexpr std::size_t sizes = 521;
  std::vector<std::size_t> handled(ranks);
  const auto item_of = [](std::size_t number, Word from) {
    return labelled_bytes(number * 37 % sizes, number + from);
  };
  const auto check = [&](Bytes item, Rank from) {
    ASSERT_TRUE(std::ranges::equal(item, item_of(handled[from]++, from)));
  };
  relay::ByteMailbox mailbox{updates, sizes, check, tight};
  for (std::size_t number = 0; number < 2 * sizes; ++number) {
    const auto item = item_of(number, self);
    for (Rank target = 0; target < job.size(); ++target) mailbox.send(target, item);
  }
  finish();
  EXPECT_THAT(handled, testing::Each(2 * sizes));
}

TEST_F(SizedItems, AllSendTheLargestToOneTargetWithinTheBound) {
  deny_scratch_files();
  constexpr std::size_t max_bytes = 1 << 20;
  const auto item = labelled_bytes(max_bytes, 7);
  const std::size_t heap_before = heap_bytes();
  std::size_t heap_peak = 0;
  Word whole = 0;
  const auto check = [&](Bytes arrived, Rank /*from*/) {
    whole += std::ranges::equal(arrived, item);
    heap_peak = std::max(heap_peak, heap_bytes());
  };
  const relay::UpdateOptions options{
      .conveyor = {.memory_bytes = 1 << 20}, .overflow_bytes = 0, .assembly_bytes = 1 << 20};
  relay::ByteMailbox mailbox{updates, max_bytes, check, options};
  for (int round = 0; round < 2; ++round) mailbox.send(0, item);
  finish();

  EXPECT_EQ(whole, self == 0 ? 2 * ranks : 0);
  EXPECT_LE(heap_peak, heap_before + mailbox.memory_bound_bytes());
  EXPECT_LT(mailbox.memory_bound_bytes(), 4 * max_bytes);
}

// Every process has room for one largest item, and all want their neighbour's while they send from
// handlers too.
TEST_F(SizedItems, HandlersPassLargeItemsRoundARing) {
  constexpr std::size_t max_bytes = 3000;
  constexpr std::size_t shrink_bytes = 500;
  constexpr Word items = 20;
  Word handled = 0;
  const relay::UpdateOptions one_hall{.conveyor = tiny_buffers, .assembly_bytes = 0};
  relay::ByteMailbox ring{
      updates, max_bytes,
      [&](Bytes item, Rank from) {
        ASSERT_TRUE(std::ranges::equal(item, labelled_bytes(item.size(), from)));
        ++handled;
        if (item.empty()) return;
        ring.send(next_rank(), labelled_bytes(item.size() - shrink_bytes, self));
      },
      one_hall};
  for (Word item = 0; item < items; ++item) ring.send(next_rank(), labelled_bytes(max_bytes, self));
  finish();
  EXPECT_EQ(handled, items * (max_bytes / shrink_bytes + 1));
}

}  // namespace
}  // namespace cluster
