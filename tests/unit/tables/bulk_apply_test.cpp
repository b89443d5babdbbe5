// Updates that wait in a log give what a serial model gives, with each kind of vector instructions.
#include "relay/updates/detail/bulk_apply.hpp"

#include <gtest/gtest.h>

#include <array>
#include <cstdint>
#include <limits>
#include <optional>
#include <random>
#include <vector>

#include "batches.hpp"
#include "relay/updates/detail/buffered_table.hpp"

namespace relay::detail {
namespace {

using Word = std::uint64_t;

/// The order of a key's updates shows in its value.
template <std::size_t Words>
struct Digest {
  void operator()(std::array<Word, Words>& value, const std::uint32_t& argument) const {
    value.front() = value.back() * 3 + argument;
    value.back() = value.front();
  }
};

/// Its first word is one of three, of which one is that of a free slot.
struct LongKey {
  LongKey() = default;
  explicit LongKey(std::uint32_t number) : parts{number % 3, 0, number} {}

  std::array<std::uint32_t, 3> parts{};
};

struct AddOrDrop {
  Fate operator()(const Word& key, Word& sum, const Word& amount) const {
    sum = sum * 3 + amount + key;
    return sum % 5 == 0 ? Fate::drop : Fate::keep;
  }
};

/// Most keys are new at first, and later few are. Some are hot, and the hottest is 0.
template <typename Key, typename Value, typename Operation, typename Argument, bool AddsOne = false>
void expect_serial_result(Vectors widest, const InitialValue<Value>& initial = {}) {
  constexpr std::uint32_t keys = 120'000;
  Operation operation;
  const Eager<BulkApply<Key, Value, Operation, Argument, AddsOne>> bulk{operation, initial, widest};
  BufferedTable<HashTable<Key, Value>> table;
  table.allow_log(std::numeric_limits<std::size_t>::max());
  table.unsettled().reserve((std::size_t{4} << 20) /
                            sizeof(typename BucketLayout<Key, Value>::Slot));
  std::vector<std::optional<Value>> model(keys);
  std::mt19937_64 random{sizeof(Value)};  // NOLINT(cert-msc32-c,cert-msc51-cpp)

  for (int round = 0; round < 3; ++round) {
    std::vector<typename Batch<Key, Argument>::Update> updates(250'000 + random() % 512);
    for (auto& [key, argument] : updates) {
      const std::uint32_t number = random() % keys >> (random() % 8 == 0 ? random() % 20 : 0);
      key = Key{number};
      argument = static_cast<Argument>(AddsOne ? 1 : random());
      std::optional<Value>& value = model[number];
      if (!value) initial.start(value.emplace());
      if constexpr (OperationReturns<Operation, Fate, Key, Value, Argument>) {
        if (operation(key, *value, argument) == Fate::drop) value.reset();
      } else {
        operation(*value, argument);
      }
    }
    ASSERT_EQ(table.defer(Batch<Key, Argument>{updates}, bulk), updates.size());
    std::size_t entries = 0;
    for (std::uint32_t number = 0; number < keys; ++number) {
      const Value* const found = table.settled().find(Key{number});
      ASSERT_TRUE(found != nullptr ? model[number] == *found : !model[number]) << number;
      entries += found != nullptr ? 1 : 0;
    }
    ASSERT_EQ(table.settled().size(), entries);
    ASSERT_EQ(table.count().in, table.count().out);
  }
}

TEST(BulkApply, CountsWrapAndStartAsTheProgramSays) {
  for (const Vectors widest : {Vectors::avx2, Vectors::avx512}) {
    expect_serial_result<Word, Word, Add, Word, /*AddsOne=*/true>(widest);
    expect_serial_result<Word, std::int8_t, Add, std::int8_t, /*AddsOne=*/true>(
        widest, InitialValue<std::int8_t>{Initial{std::int8_t{-3}}});
  }
}

TEST(BulkApply, EachKeysUpdatesKeepTheirOrderInSlotsOfAnySize) {
  for (const Vectors widest : {Vectors::avx2, Vectors::avx512}) {
    expect_serial_result<Word, Word, Min, Word>(widest, InitialValue<Word>::default_for<Min>());
    expect_serial_result<Word, std::array<Word, 2>, Digest<2>, std::uint32_t>(widest);
    expect_serial_result<Word, std::array<Word, 6>, Digest<6>, std::uint32_t>(widest);
  }
  expect_serial_result<std::uint32_t, std::array<Word, 1>, Digest<1>, std::uint32_t>(
      Vectors::avx512);
}

TEST(BulkApply, KeysMayBeLongerThanAWord) {
  expect_serial_result<LongKey, std::array<Word, 1>, Digest<1>, std::uint32_t>(Vectors::avx512);
  expect_serial_result<LongKey, std::uint32_t, Add, std::uint32_t, /*AddsOne=*/true>(
      Vectors::avx512);
}

TEST(BulkApply, ALaneMayHaveSeveralSegmentsThatSplit) {
  // Only the keys of one lane come, so that its segment splits further than there are lanes.
  Add add;
  const InitialValue<Word> zero;
  BufferedTable<HashTable<Word, Word>> table;
  table.allow_log(std::numeric_limits<std::size_t>::max());
  table.unsettled().reserve(300'000);
  const auto prefix_of = table.unsettled().prefixes();
  std::vector<Batch<Word, Word>::Update> updates;
  for (Word key = 0; updates.size() < 40'000; ++key) {
    if (prefix_of(key) % KeyLog::lanes == prefix_of(0) % KeyLog::lanes) updates.push_back({key, 1});
  }
  Word rounds = 0;
  const auto expect_one_more = [&](const auto& bulk) {
    ASSERT_EQ(table.defer(Batch<Word, Word>{updates}, bulk), updates.size());
    ASSERT_EQ(table.settled().size(), updates.size());
    ++rounds;
    for (const auto& [key, one] : updates) ASSERT_EQ(*table.settled().find(key), rounds) << key;
  };
  for (const Vectors widest : {Vectors::avx2, Vectors::avx512}) {
    expect_one_more(Eager<BulkApply<Word, Word, Add, Word>>{add, zero, widest});
    expect_one_more(Eager<BulkApply<Word, Word, Add, Word, /*AddsOne=*/true>>{add, zero, widest});
  }
}

TEST(BulkApply, AnOperationMayDropItsEntry) {
  expect_serial_result<Word, Word, AddOrDrop, Word>(Vectors::avx512,
                                                    InitialValue<Word>{Initial{Word{7}}});
}

}  // namespace
}  // namespace relay::detail
