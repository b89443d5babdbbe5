// The verification of the benchmarks catches each way in which a delivery can be wrong.
#include "workload/tally.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "workload/patterns.hpp"

namespace bench {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

template <typename ItemType, typename WorkType>
struct Workload {
  using Item = ItemType;
  using Work = WorkType;
};

/// A small job whose deliveries a test may tamper with before they are verified.
template <typename Kind>
class Verification : public testing::Test {
 protected:
  using Item = typename Kind::Item;
  using Work = typename Kind::Work;

  static constexpr int size = 3;
  static constexpr std::uint64_t items_each = 2000;

  struct Delivery {
    int sender;
    Item item;
  };

  Verification() {
    const UniformPattern pattern{size};
    for (int sender = 0; sender < size; ++sender) {
      KeyStream keys{/*seed=*/7, sender, items_each};
      Expectations expectations{sender, size, /*check_order=*/true};
      expectations.replay<Item, Work>(keys, pattern);
      sent.push_back(std::move(expectations).finish());
      for (; !keys.empty(); keys.pop()) {
        inboxes[pattern.owner(keys.front())].push_back({sender, Item::from_key(keys.front())});
      }
    }
  }

  Tally tally_inbox(int target) const {
    Work work;
    ArrivalOrder order{size};
    Tally got;
    for (const auto& [sender, item] : inboxes[target]) {
      got.note(item.key());
      order.note(sender, item.key());
      work.apply(item.key(), item.value());
    }
    got.checksum = work.checksum();
    got.order = order.sealed();
    return got;
  }

  std::vector<int> wrong_targets(bool check_order = false) const {
    std::vector<int> wrong;
    for (int target = 0; target < size; ++target) {
      Tally expected;
      for (const std::vector<Tally>& by_target : sent) expected += by_target[target];
      Tally got = tally_inbox(target);
      if (!check_order) got.order = expected.order = 0;
      if (find_mismatch(got, expected)) wrong.push_back(target);
    }
    return wrong;
  }

  std::vector<std::vector<Delivery>> inboxes{size};
  std::vector<std::vector<Tally>> sent;  ///< By sender, then by target.
};

using Workloads = testing::Types<Workload<Update<16>, TableWork>, Workload<Update<16>, CountWork>,
                                 Workload<Update<16>, AppendWork>, Workload<Update<8>, TableWork>,
                                 Workload<Update<128>, TableWork>>;
TYPED_TEST_SUITE(Verification, Workloads);

TYPED_TEST(Verification, AcceptsAnyInterleavingOfSenders) {
  EXPECT_THAT(this->wrong_targets(/*check_order=*/true), IsEmpty());
  auto& inbox = this->inboxes[1];
  std::stable_partition(inbox.begin(), inbox.end(), [](auto& one) { return one.sender == 2; });
  EXPECT_THAT(this->wrong_targets(/*check_order=*/true), IsEmpty());
}

TYPED_TEST(Verification, CatchesADroppedItem) {
  this->inboxes[1].pop_back();
  EXPECT_THAT(this->wrong_targets(), ElementsAre(1));
}

TYPED_TEST(Verification, CatchesARepeatedItem) {
  this->inboxes[1].push_back(this->inboxes[1].back());
  EXPECT_THAT(this->wrong_targets(), ElementsAre(1));
}

TYPED_TEST(Verification, CatchesAnItemOfZeros) {
  this->inboxes[1].push_back({});
  EXPECT_THAT(this->wrong_targets(), ElementsAre(1));
}

TYPED_TEST(Verification, CatchesARepeatThatHidesADrop) {
  this->inboxes[1][5] = this->inboxes[1][4];
  EXPECT_THAT(this->wrong_targets(), ElementsAre(1));
}

TYPED_TEST(Verification, CatchesAFlippedBitInAnyWord) {
  for (std::uint64_t& word : this->inboxes[2][9].item.words) {
    for (const int bit : {0, 31, 63}) {
      word ^= std::uint64_t{1} << bit;
      EXPECT_THAT(this->wrong_targets(), ElementsAre(2)) << "bit " << bit;
      word ^= std::uint64_t{1} << bit;
    }
  }
}

TYPED_TEST(Verification, CatchesTwoItemsThatSwappedTheirLastWords) {
  // Swapping items that are only a key changes nothing but their order.
  const bool check_order = TypeParam::Item::word_count == 1;
  std::swap(this->inboxes[0][3].item.words.back(), this->inboxes[0][4].item.words.back());
  EXPECT_THAT(this->wrong_targets(check_order), ElementsAre(0));
}

TYPED_TEST(Verification, CatchesTwoItemsThatSwappedTargets) {
  std::swap(this->inboxes[0].front(), this->inboxes[2].front());
  EXPECT_THAT(this->wrong_targets(), ElementsAre(0, 2));
}

TYPED_TEST(Verification, CatchesTwoItemsOfOnePairOutOfOrder) {
  std::swap(this->inboxes[1][10], this->inboxes[1][11]);
  EXPECT_THAT(this->wrong_targets(/*check_order=*/true), ElementsAre(1));
}

TYPED_TEST(Verification, CatchesTwoSendersMistakenForEachOther) {
  for (auto& delivery : this->inboxes[1]) delivery.sender = this->size - 1 - delivery.sender;
  EXPECT_THAT(this->wrong_targets(/*check_order=*/true), ElementsAre(1));
}

TYPED_TEST(Verification, CatchesAMissingTally) {
  this->sent[0][2] = {};
  EXPECT_THAT(this->wrong_targets(), ElementsAre(2));
}

}  // namespace
}  // namespace bench
