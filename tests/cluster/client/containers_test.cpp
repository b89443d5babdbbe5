// Arrays, hash maps, lists, gather and combining give exact results on real processes.
#include <gmock/gmock.h>

#include <algorithm>
#include <array>
#include <random>

#include "updates_fixture.hpp"

namespace cluster {
namespace {

using Containers = UpdatesScenario;
using Combining = UpdatesScenario;
using Word = std::uint64_t;

struct KeepLargest {
  void operator()(Word& kept, Word offered) const { kept = std::max(kept, offered); }
};

TEST_F(Containers, ArrayIsExactAfterEachPhase) {
  constexpr Word size = 1009;
  constexpr Word rounds = 20;
  relay::Array<Word> sums{updates, size, tight};
  for (Word phase = 1; phase <= 3; ++phase) {
    for (Word step = 0; step < rounds * size; ++step) sums.add(step % size, step % size);
    finish();
    Word expected_index = self;
    sums.local().for_each([&](Word index, Word sum) {
      EXPECT_EQ(index, expected_index);
      EXPECT_EQ(sum, index * rounds * ranks * phase);
      expected_index += ranks;
    });
    EXPECT_GE(expected_index, size);
  }
}

TEST_F(Containers, HashMapAppliesTheUsersOperationOnceAtTheOwner) {
  using WideKey = std::array<std::uint32_t, 3>;
  constexpr std::uint32_t keys = 5000;
  relay::HashMap<WideKey, Word, KeepLargest> largest{updates, tight};
  relay::HashMap<std::uint32_t, std::uint32_t> counts{updates, tight};
  for (std::uint32_t key = 0; key < keys; ++key) {
    largest.update({0, 0, key}, key + self);
    counts.add(key, 1);
  }
  finish();

  std::size_t owned = 0;
  for (std::uint32_t key = 0; key < keys; ++key) {
    const Word* const found = largest.local().find({0, 0, key});
    ASSERT_EQ(found != nullptr, largest.owner({0, 0, key}) == job.rank());
    if (found == nullptr) continue;
    EXPECT_EQ(*found, key + ranks - 1);
    ++owned;
  }
  EXPECT_EQ(largest.local().size(), owned);
  EXPECT_GT(owned, keys / ranks / 2);
  std::size_t visited = 0;
  counts.local().for_each([&](std::uint32_t, std::uint32_t count) { visited += count == ranks; });
  EXPECT_EQ(visited, counts.local().size());
}

TEST_F(Containers, ListsKeepEachSendersOrder) {
  struct Entry {
    std::uint32_t sender;
    std::uint32_t number;
  };
  constexpr Word list_count = 37;
  constexpr std::uint32_t length = 500;
  relay::Lists<Entry> lists{updates, list_count, tight};
  relay::KeyedLists<Word, Entry> keyed{updates, tight};
  for (std::uint32_t number = 0; number < length; ++number) {
    for (Word list = 0; list < list_count; ++list) {
      lists.append(list, {static_cast<std::uint32_t>(self), number});
      keyed.append(list, {static_cast<std::uint32_t>(self), number});
    }
  }
  finish();

  const auto check = [&](Word /*list*/, const std::vector<Entry>& entries) {
    std::vector<std::uint32_t> seen(ranks);
    for (const Entry& entry : entries) ASSERT_EQ(entry.number, seen[entry.sender]++);
    EXPECT_THAT(seen, testing::Each(length));
  };
  lists.local().for_each(check);
  keyed.local().for_each(check);
}

TEST_F(Containers, GatherAnswersInTheOrderAsked) {
  constexpr Word size = 10'007;
  relay::Array<Word> table{updates, size};
  relay::HashMap<Word, Word> even_keys{updates};
  relay::Gather from_table{updates, table, tight};
  relay::Gather from_map{updates, even_keys, tight};
  table.local().fill([](Word index) { return index * index; });
  for (Word key = 2 * self; key < size; key += 2 * ranks) even_keys.add(key, key + 1);
  finish();

  std::mt19937_64 random{self};
  for (const std::size_t count : {20'000 * (self % 3), Word{0}, Word{100}}) {
    std::vector<Word> keys(count);
    std::ranges::generate(keys, [&] { return random() % 3 == 0 ? 0 : random() % size; });
    from_table.ask(keys);
    for (const Word key : keys) from_map.ask(key);
    finish();
    const std::vector<Word> squares = from_table.take_answers();
    const std::vector<Word> successors = from_map.take_answers();
    ASSERT_EQ(squares.size(), count);
    for (std::size_t place = 0; place < count; ++place) {
      ASSERT_EQ(squares[place], keys[place] * keys[place]);
      ASSERT_EQ(successors[place], keys[place] % 2 == 0 ? keys[place] + 1 : 0);
    }
  }
}

TEST_F(Containers, ProcessesThatFloodDifferentContainersDoNotDeadlock) {
  constexpr Word count = 30'000;
  relay::Array<Word> first{updates, ranks, tight};
  relay::Array<Word> second{updates, ranks, tight};
  const auto flood = [&](relay::Array<Word>& array) {
    for (Word step = 0; step < count; ++step) array.add(next_rank(), 1);
  };
  flood(self % 2 == 0 ? first : second);
  flood(self % 2 == 0 ? second : first);
  finish();
  EXPECT_EQ(first.local().values()[0], count);
  EXPECT_EQ(second.local().values()[0], count);
}

TEST_F(Containers, ProgressAloneDeliversBeforeTheFinish) {
  relay::Array<Word> flags{updates, ranks};
  flags.add(next_rank(), 1);
  while (flags.local().values()[0] == 0) updates.progress();
  finish();
}

TEST_F(Containers, MisuseIsRejectedAndThePhaseGoesOn) {
  relay::Array<Word> array{updates, 10};
  relay::Array<Word, relay::Combining<relay::Add>> combined{updates, 10};
  relay::Gather gather{updates, array};
  relay::ByteMailbox bytes{updates, 4, [](auto /*item*/, relay::Rank /*from*/) {}};
  relay::Updates other{job};

  gather.ask(3);
  EXPECT_THROW((void)gather.take_answers(), relay::MisuseError);
  EXPECT_THROW(array.add(10, 1), relay::MisuseError);
  EXPECT_THROW(combined.add(10, 1), relay::MisuseError);
  EXPECT_THROW(bytes.send(0, labelled_bytes(5, 0)), relay::MisuseError);
  EXPECT_THROW(bytes.send(job.size(), {}), relay::MisuseError);
  EXPECT_THROW((relay::Array<Word>{updates, 10}), relay::MisuseError);
  EXPECT_THROW((void)other.finish(), relay::MisuseError);
  finish();
  EXPECT_EQ(gather.take_answers().size(), 1);
}

TEST_F(Containers, ArraysOfDifferentSizesFailThePhase) {
  relay::Array<Word> array{updates, self == 0 ? ranks : 2 * ranks};
  if (self == 1) array.add(ranks, 1);
  if (self == 0) {
    EXPECT_THROW((void)updates.finish(), relay::MisuseError);
  }
  ASSERT_EQ(updates.finish(), relay::Status::failed);
  EXPECT_THAT(updates.failure()->message, testing::HasSubstr("the same size in every process"));
  expect_recovery(ranks);
}

// The hot keys change every 300,000 updates, and every fourth run has none.
TEST_F(Combining, IsExactWhileHotKeysComeAndGo) {
  constexpr Word size = 100'003;
  constexpr Word run_length = 300'000;
  const std::array<Word, 4> hot_key_counts{16, 0, 200, 1};
  relay::Array<Word, relay::Combining<relay::Add>> sums{updates, size};
  relay::HashMap<Word, Word, relay::Combining<KeepLargest>> largest{updates};
  std::vector<Word> expected_sums(size);
  std::vector<Word> expected_largest(size);

  std::mt19937_64 random{1};
  for (Word step = 1; step < 4 * run_length; ++step) {
    const Word hot_keys = hot_key_counts[step / run_length];
    const bool is_hot = hot_keys > 0 && random() % 10 < 8;
    const Word key = is_hot ? random() % hot_keys * 7 : random() % size;
    sums.add(key, step);
    largest.update(key, step + self);
    expected_sums[key] += step * ranks;
    expected_largest[key] = step + ranks - 1;
  }
  finish();
  sums.local().for_each([&](Word key, Word sum) { ASSERT_EQ(sum, expected_sums[key]); });
  largest.local().for_each([&](Word key, Word kept) { ASSERT_EQ(kept, expected_largest[key]); });
}

TEST_F(Combining, HotKeysHardlyTravel) {
  constexpr Word hot_keys = 50;
  constexpr Word count = 600'000;
  relay::Array<Word, relay::Combining<relay::Add>> counts{updates, Word{1} << 20};
  std::mt19937_64 random{self};
  std::array<Word, hot_keys> keys;
  std::ranges::generate(keys, [&] { return random() % (Word{1} << 20); });
  for (Word step = 0; step < count; ++step) counts.add(keys[step % hot_keys], 1);
  finish();
  EXPECT_LT(counts.statistics().pushed, 10 * hot_keys);
}

/// Adds to `hot_keys` keys in 30% of the steps, to others after every `run_steps`, and otherwise to
/// keys that never repeat. Returns the share of the hot updates that still travelled.
double share_not_merged(relay::Updates& updates, Word hot_keys, Word run_steps) {
  constexpr Word steps = 600'000;
  relay::HashMap<Word, Word, relay::Combining<relay::Add>> counts{updates};
  std::mt19937_64 random{1};
  Word cold_steps = 0;
  for (Word step = 0; step < steps; ++step) {
    const bool is_hot = random() % 10 < 3;
    counts.add(is_hot ? step / run_steps * hot_keys + random() % hot_keys : random(), 1);
    cold_steps += is_hot ? 0 : 1;
  }
  EXPECT_EQ(updates.finish(), relay::Status::done);
  return static_cast<double>(counts.statistics().pushed - cold_steps) /
         static_cast<double>(steps - cold_steps);
}

TEST_F(Combining, FollowsHotKeysThatChange) {
  EXPECT_LT(share_not_merged(updates, /*hot_keys=*/16, /*run_steps=*/100'000), 0.1);
}

TEST_F(Combining, FindsManyKeysThatAreOnlyWarm) {
  EXPECT_LT(share_not_merged(updates, /*hot_keys=*/200, /*run_steps=*/600'000), 0.2);
}

TEST_F(Combining, CountsWhatHandlersAddDuringTheFinish) {
  relay::Array<Word, relay::Combining<relay::Add>> total{updates, 1, tight};
  relay::Mailbox<Word> adder{updates, [&](Word amount, relay::Rank) { total.add(0, amount); }};
  for (int step = 0; step < 5000; ++step) {
    total.add(0, 1);
    adder.send(next_rank(), 2);
  }
  finish();
  for (const Word sum : total.local().values()) EXPECT_EQ(sum, 15'000 * ranks);
}

}  // namespace
}  // namespace cluster
