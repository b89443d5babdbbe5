// The table keeps every entry while it grows, and grows in small steps.
#include "relay/updates/detail/hash_table.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <random>
#include <set>
#include <vector>

namespace relay::detail {
namespace {

using Word = std::uint64_t;

template <typename Value>
Value& at(HashTable<Word, Value>& table, Word key) {
  return table.find_or_insert(key);
}

/// Large, so that a segment holds few entries and splits often.
struct Bulky {
  std::unique_ptr<Word> owned;
  std::array<Word, 123> padding;
};

TEST(HashTable, KeepsEveryEntryThroughManySplits) {
  constexpr Word keys = 40'000;
  HashTable<Word, Bulky> table;
  for (Word key = 0; key < keys; ++key) {
    Bulky& value = at(table, key);
    ASSERT_EQ(value.owned, nullptr);
    value.owned = std::make_unique<Word>(key);
  }
  ASSERT_GE(table.memory_bytes(), 16 * huge_page_bytes);
  EXPECT_EQ(table.size(), keys);
  for (Word key = 0; key < 2 * keys; ++key) {
    const Bulky* const found = table.find(key);
    ASSERT_EQ(found != nullptr, key < keys) << key;
    ASSERT_TRUE(found == nullptr || *found->owned == key) << key;
  }
  std::vector<int> visits(keys);
  table.for_each([&](Word key, const Bulky& /*value*/) { ++visits.at(key); });
  EXPECT_EQ(visits, std::vector(keys, 1));
}

template <typename Value>
void expect_whereabouts_to_lead_to_the_entry(Word keys) {
  HashTable<Word, Value> table;
  const auto check = [&] {
    for (Word key = 0; key < 2 * keys; ++key) {
      Whereabouts whereabouts = table.whereabouts_of(key);
      HashTable<Word, Value>::narrow_down(key, whereabouts);
      ASSERT_EQ(table.find(key, whereabouts), table.find(key)) << key;
    }
  };
  for (Word key = 0; key < keys; ++key) at(table, key);
  check();
  for (Word key = 0; key < keys; key += 3) table.erase(key);
  check();
}

TEST(HashTable, FindsTheSameFromWhereabouts) {
  expect_whereabouts_to_lead_to_the_entry<Word>(40'000);
  expect_whereabouts_to_lead_to_the_entry<std::vector<Word>>(20'000);
  expect_whereabouts_to_lead_to_the_entry<Bulky>(2500);
}

void expect_erasing_as_in_a_map(Word keys) {
  HashTable<Word, Word> table;
  std::map<Word, Word> model;
  std::mt19937_64 random{keys};
  for (Word round = 0; round < 3; ++round) {
    for (Word step = 0; step < 3 * keys; ++step) {
      const Word key = random() % keys;
      if (step % 8 == 0) {
        ASSERT_EQ(table.erase(key), model.erase(key) == 1);
      } else {
        ASSERT_EQ(++at(table, key), ++model[key]);
      }
    }
    const auto is_doomed = [&](Word key, Word& visits) { return (key + visits++) % 3 == round; };
    ASSERT_EQ(table.erase_if(is_doomed), std::erase_if(model, [&](auto& entry) {
                return is_doomed(entry.first, model[entry.first]);
              }));
    ASSERT_EQ(table.size(), model.size());
    std::map<Word, Word> walked;
    for (auto entry = table.first_entry(); entry.key != nullptr; entry = table.entry_after(entry)) {
      ASSERT_EQ(table.find(*entry.key), entry.value);
      walked[*entry.key] += *entry.value;
    }
    ASSERT_EQ(walked, model);
  }
}

TEST(HashTable, ErasesAsAMapDoes) {
  // Each table has its own hash. In a small one that is full, runs often wrap round its end.
  for (int table = 0; table < 300; ++table) expect_erasing_as_in_a_map(215);
  expect_erasing_as_in_a_map(40'000);
}

TEST(HashTable, DoesNotGrowWhileKeysComeAndGo) {
  HashTable<Word, Word> table;
  const std::size_t bytes = table.memory_bytes();
  for (Word key = 100; key < 100'000; ++key) {
    at(table, key) = 1;
    table.erase(key - 100);
  }
  EXPECT_EQ(table.size(), 100);
  EXPECT_EQ(table.memory_bytes(), bytes);
}

TEST(HashTable, GrowsByOneHugePageAtATimeAndNotAllAtOnce) {
  HashTable<Word, Word> table;
  std::vector<Word> keys_at_growth;
  for (Word key = 0; table.memory_bytes() < 16 * huge_page_bytes; ++key) {
    const std::size_t before = table.memory_bytes();
    at(table, key) = 1;
    ASSERT_LE(table.memory_bytes(), before + huge_page_bytes);
    if (table.memory_bytes() > std::max(before, 8 * huge_page_bytes)) keys_at_growth.push_back(key);
  }
  EXPECT_GT(keys_at_growth.back() - keys_at_growth.front(), keys_at_growth.front() / 10);
}

TEST(HashTable, DoesNotGrowWithinWhatWasReserved) {
  for (const Word keys : {0, 192, 193, 5000, 98'304, 98'305, 158'000, 170'000, 700'000}) {
    HashTable<Word, Word> table;
    for (Word key = 1; key <= keys / 3; ++key) at(table, key) = key;
    table.reserve(keys);
    const std::size_t reserved_bytes = table.memory_bytes();
    EXPECT_LE(reserved_bytes, std::max<Word>(keys, 128) * 4 * 2 * sizeof(Word));
    for (Word key = 1; key <= keys; ++key) ASSERT_EQ(at(table, key), key <= keys / 3 ? key : 0);
    EXPECT_EQ(table.memory_bytes(), reserved_bytes) << keys;
  }
}

TEST(HashTable, TheInsertionForNewKeysAlsoFindsOldOnesAndGrows) {
  HashTable<Word, Word> table;
  std::map<Word, Word> expected;
  for (Word turn = 0; turn < 200'000; ++turn) {
    const Word key = turn % 1000 == 0 ? 0 : hash_key(turn) % 100'000;
    table.insert_or_find(key, table.whereabouts_of(key).hash) += turn;
    expected[key] += turn;
  }
  EXPECT_EQ(table.size(), expected.size());
  for (const auto& [key, sum] : expected) {
    ASSERT_NE(table.find(key), nullptr) << key;
    ASSERT_EQ(*table.find(key), sum) << key;
  }
}

TEST(HashTable, WhereaboutsOutlastSplits) {
  // A slot of 24 bytes, so that buckets lie across lines.
  HashTable<Word, std::array<Word, 2>> table;
  Word keys = 0;
  while (!table.is_large()) at(table, keys++)[0] = 1;
  std::vector<Whereabouts> stale;
  for (Word key = 0; key < 8 * keys; ++key) stale.push_back(table.whereabouts_of(key));
  for (Word key = 0; key < stale.size(); ++key) table.narrow_down(key, stale[key]);
  for (int round = 0; round < 2; ++round) {
    for (Word key = stale.size(); key-- > 0;) ++table.find_or_insert(key, stale[key])[0];
  }
  EXPECT_EQ(table.size(), stale.size());
  for (Word key = 0; key < stale.size(); ++key) ASSERT_EQ(at(table, key)[0], key < keys ? 3 : 2);
}

/// Stands for a constructor that leaves the bytes unset, without depending on what is there.
struct Fickle {
  Fickle() : bits(++made) {}
  explicit Fickle(Word word) : bits(word) {}

  static inline Word made = 0;
  Word bits;
};

TEST(HashTable, DoesNotDependOnTheDefaultConstructorOfAKey) {
  constexpr Word keys = 1000;
  HashTable<Fickle, Word> table;
  table.for_each([](Fickle key, Word /*value*/) { FAIL() << "an empty table has " << key.bits; });
  ASSERT_FALSE(HasFailure());
  for (Word key = 0; key < 2 * keys; ++key) ++table.find_or_insert(Fickle{key % keys});
  std::vector<Word> counts(keys);
  table.for_each([&](Fickle key, Word count) { counts.at(key.bits) += count; });
  EXPECT_EQ(table.size(), keys);
  EXPECT_EQ(counts, std::vector<Word>(keys, 2));
}

TEST(HashTable, KeysWhoseWordsUndoEachOthersTopBitsDoNotCollide) {
  using Key = std::array<Word, 10>;
  constexpr Word top_bit = Word{1} << 63;
  const HashTable<Key, Word> table;
  std::set<Word> hashes;
  for (Word number = 0; number < 512; ++number) {
    Key key{1};
    for (int word = 0; word < 9; ++word) {
      if ((number >> word & 1) == 0) continue;
      key[word] ^= top_bit;
      key[word + 1] ^= top_bit | top_bit >> 32;
    }
    hashes.insert(table.whereabouts_of(key).hash);
  }
  EXPECT_EQ(hashes.size(), 512);
}

TEST(HashTable, CountsItsKeysThroughGrowthErasuresAndCopies) {
  HashTable<Word, Word> table;
  for (Word key = 0; key < 200'000; ++key) at(table, key / 2);
  table.reserve(400'000);
  table.reserve(300'000);
  EXPECT_EQ(table.erase_if([](Word key, Word /*value*/) { return key >= 3; }), 99'997);
  HashTable<Word, Word> copy = table;
  for (std::size_t left = 3; left > 0; --left) {
    EXPECT_EQ(copy.size(), left);
    EXPECT_TRUE(copy.erase(Word{*copy.first_entry().key}));
  }
  EXPECT_EQ(copy.first_entry().key, nullptr);
  EXPECT_EQ(table.size(), 3);
}

TEST(HashTable, RefusesToReserveMoreThanAnyMachineHas) {
  HashTable<Word, Word> table;
  EXPECT_THROW(table.reserve(SIZE_MAX), std::bad_alloc);
}

TEST(HugePages, ALargeVectorStartsOnOne) {
  LargeVector<char> bytes(3 * huge_page_bytes + 1, 'x');
  EXPECT_EQ(reinterpret_cast<std::uintptr_t>(bytes.data()) % huge_page_bytes, 0);
  EXPECT_EQ(bytes.back(), 'x');
}

}  // namespace
}  // namespace relay::detail
