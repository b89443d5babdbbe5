// Counts that wait in a table's log are applied exactly once, whoever asks for them and whenever.
#include "relay/updates/detail/buffered_table.hpp"

#include <gtest/gtest.h>

#include <array>
#include <cstdint>
#include <limits>
#include <span>
#include <thread>
#include <utility>
#include <vector>

#include "batches.hpp"

namespace relay::detail {
namespace {

using Word = std::uint64_t;
template <typename Key, typename Value>
using CountingTable = BufferedTable<HashTable<Key, Value>>;
using Table = CountingTable<Word, Word>;

/// A table of 8 MiB, which is the least that has room for a log.
constexpr Word keys = 300'000;

template <typename Key>
auto bulk_count() {
  static Add add;
  static const InitialValue<Word> zero;
  return Eager<BulkApply<Key, Word, Add, Word, /*AddsOne=*/true>>{add, zero};
}

/// Adds 1 to key_at(0), key_at(1) and so on, and all must wait.
template <typename Key, typename Value>
void defer_ones(CountingTable<Key, Value>& table, Word count, auto key_at) {
  table.allow_log(std::numeric_limits<std::size_t>::max());
  table.unsettled().reserve(keys);
  std::vector<typename Batch<Key, Value>::Update> updates;
  for (Word index = 0; index < count; ++index) updates.push_back({key_at(index), 1});
  ASSERT_EQ(table.defer(Batch<Key, Value>{updates}, bulk_count<Key>()), count);
  ASSERT_TRUE(table.is_pending());
}

void defer_each_twice(Table& table) {
  defer_ones(table, 2 * keys, [](Word index) { return index % keys; });
}

bool has_each_twice(const Table& table) {
  Word right = 0;
  for (Word key = 0; key < keys; ++key) {
    const Word* const count = table.settled().find(key);
    right += count != nullptr && *count == 2 ? 1 : 0;
  }
  return right == keys && table.settled().size() == keys;
}

template <typename Key>
void expect_exact_growth() {
  constexpr Word new_keys = 4 * keys;
  // Each comes twice in a row, so both are looked up before either is inserted.
  const auto key_at = [](Word index) { return Key{static_cast<std::uint32_t>(index / 2)}; };
  CountingTable<Key, Word> table;
  defer_ones(table, 2 * new_keys, key_at);
  EXPECT_EQ(table.settled().size(), new_keys);
  EXPECT_LE(table.peak_log_bytes(), table.settled().memory_bytes() / 2);
  for (Word index = 0; index < 2 * new_keys; index += 2) {
    const Word* const count = table.settled().find(key_at(index));
    ASSERT_TRUE(count != nullptr && *count == 2) << index;
  }
}

TEST(CountingTable, GrowsWhileItAppliesKeysThatAreAllNew) {
  expect_exact_growth<Word>();
  expect_exact_growth<std::uint32_t>();
  expect_exact_growth<std::array<std::uint32_t, 3>>();
}

TEST(CountingTable, OneKeyMayFillTheWholeLog) {
  for (const Word key : {0, 7}) {
    Table table;
    defer_ones(table, 1'500'000, [key](Word /*index*/) { return key; });
    EXPECT_EQ(*table.settled().find(key), 1'500'000);
    EXPECT_EQ(table.settled().size(), 1);
  }
}

TEST(CountingTable, TakesNothingFromAnotherAmountOn) {
  Table table;
  defer_each_twice(table);
  const std::vector<Batch<Word, Word>::Update> updates{{keys, 1}, {keys, 2}, {keys, 1}};
  EXPECT_EQ(table.defer(Batch<Word, Word>{updates}, bulk_count<Word>()), 1);
  EXPECT_EQ(*table.settled().find(keys), 1);
}

TEST(CountingTable, CatchesUpInManyStepsAndThenHasNoLog) {
  Table table;
  defer_each_twice(table);
  int steps = 0;
  for (; table.is_pending(); ++steps) table.catch_up();
  EXPECT_GT(steps, 100);
  EXPECT_EQ(table.unsettled().size(), keys);
  EXPECT_TRUE(has_each_twice(table));
}

TEST(CountingTable, CopiesAndMovesTakeTheCountsThatWait) {
  std::array<Table, 4> tables;
  for (Table& table : tables) defer_each_twice(table);
  const Table copied{tables[0]};
  const Table moved{std::move(tables[1])};
  tables[2] = std::move(tables[3]);
  tables[0] = Table{};
  EXPECT_TRUE(has_each_twice(copied));
  EXPECT_TRUE(has_each_twice(moved));
  EXPECT_TRUE(has_each_twice(tables[2]));
  for (const int emptied : {0, 1, 3}) EXPECT_EQ(tables[emptied].settled().size(), 0);
}

TEST(CountingTable, SeveralThreadsMayReadItAtOnce) {
  Table table;
  defer_each_twice(table);
  std::array<std::jthread, 3> readers;
  for (auto& reader : readers) reader = std::jthread{[&] { EXPECT_TRUE(has_each_twice(table)); }};
}

}  // namespace
}  // namespace relay::detail
