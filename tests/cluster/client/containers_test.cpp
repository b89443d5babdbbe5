// Arrays, hash maps, lists and gather give exact results on real processes.
#include <gmock/gmock.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <optional>
#include <random>
#include <thread>

#include "updates_fixture.hpp"

namespace cluster {
namespace {

using Containers = UpdatesScenario;
using Word = std::uint64_t;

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
  EXPECT_EQ(visited, count_own(counts, keys));
}

// Keys that come in the order of a table's own slots pile up in it, which takes quadratic time.
TEST_F(Containers, KeysInTheOrderOfOneHashMapSpreadOverAnother) {
  relay::HashMap<Word, Word> source{updates};
  relay::HashMap<Word, Word> copy{updates, with_label(1)};
  for (Word key = self; key < 20'000; key += ranks) source.add(key, 1);
  finish();
  Word position = 0;
  source.local().for_each([&](Word key, Word /*count*/) { copy.add(key, position++); });
  finish();

  const Word half = copy.local().size() / 2;
  Word in_both_first_halves = 0;
  position = 0;
  copy.local().for_each([&](Word /*key*/, Word position_in_source) {
    if (position++ < half && position_in_source < half) ++in_both_first_halves;
  });
  EXPECT_NEAR(in_both_first_halves, half / 2, half / 4);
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
  EXPECT_EQ(keyed.local().size(), count_own(keyed, list_count));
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
  relay::Array<Word> second{updates, ranks, with_label(1, tight)};
  const auto flood = [&](relay::Array<Word>& array) {
    for (Word step = 0; step < count; ++step) array.add(next_rank(), 1);
  };
  flood(self % 2 == 0 ? first : second);
  flood(self % 2 == 0 ? second : first);
  finish();
  EXPECT_EQ(first.local().values()[0], count);
  EXPECT_EQ(second.local().values()[0], count);
}

TEST_F(Containers, ServingAloneDeliversBeforeTheFinish) {
  relay::Array<Word> flags{updates, ranks};
  flags.add(next_rank(), 1);
  while (flags.local().values()[0] == 0) updates.serve();
  finish();
}

TEST_F(Containers, AProcessThatMakesNoUpdateCanBeginAndServe) {
  relay::Array<Word> flags{updates, ranks};
  finish();
  if (self == 0) {
    for (Word rank = 0; rank < ranks; ++rank) flags.add(rank, 1);
  }
  while (flags.local().values()[0] == 0) updates.begin_and_serve();
  finish();
}

TEST_F(Containers, ServingBetweenPhasesBeginsNone) {
  relay::Array<Word> counts{updates, ranks};
  counts.add(self, 1);
  finish();
  relay::Collectives all{job};
  if (self != 0) {
    counts.add(0, 1);
    for (int turn = 0; turn < 100; ++turn) updates.serve();
  }
  ASSERT_EQ(all.barrier(), relay::Status::done);
  if (self == 0) {
    for (int turn = 0; turn < 100; ++turn) updates.serve();
    EXPECT_THAT(counts.local().values(), testing::ElementsAre(1));
  }
  finish();
  EXPECT_THAT(counts.local().values(), testing::ElementsAre(self == 0 ? ranks : 1));
  updates.serve();
  // A container can be made only between phases.
  EXPECT_NO_THROW((relay::HashSet<Word>{updates}));
}

TEST_F(Containers, EachKindOfTryBeginsThePhase) {
  relay::HashMap<Word, Word, relay::Erasable<relay::Add>> map{updates};
  relay::Gather gather{updates, map};
  const auto phase_of = [&](auto try_once) {
    while (!try_once()) updates.serve();
    EXPECT_THROW(relay::HashSet<Word>{updates}, relay::MisuseError);
    finish();
  };
  phase_of([&] { return map.try_update(self, 7); });
  phase_of([&] { return gather.try_ask(next_rank()); });
  EXPECT_THAT(gather.take_answers(), testing::ElementsAre(7));
  phase_of([&] { return map.try_erase(self); });
  EXPECT_EQ(map.local().size(), 0U);
}

TEST_F(Containers, TryUpdateOfASecondUpdatesTakesNothing) {
  relay::Array<Word> first{updates, ranks};
  relay::Updates other{job};
  relay::Array<Word> second{other, ranks};
  first.add(self, 1);
  EXPECT_THROW(static_cast<void>(second.try_update(self, 1)), relay::MisuseError);
  EXPECT_NO_THROW(other.serve());
  EXPECT_THROW(other.begin_and_serve(), relay::MisuseError);
  finish();
  ASSERT_EQ(other.finish(), relay::Status::done);
  EXPECT_THAT(second.local().values(), testing::ElementsAre(0));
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
  EXPECT_THROW((relay::Array<Word>{updates, 10, with_label(1)}), relay::MisuseError);
  EXPECT_THROW((void)other.finish(), relay::MisuseError);
  finish();
  EXPECT_EQ(gather.take_answers().size(), 1);
}

TEST_F(Containers, ACopyOfAMapAndAPlainArrayMayBeWalkedWhileTheyAreUpdated) {
  constexpr Word keys = 20'000;
  relay::HashMap<Word, Word> map{updates, tight};
  relay::Array<Word> array{updates, keys, tight};
  for (Word key = self; key < keys; key += ranks) map.add(key, 1);
  finish();
  const auto copy = map.local();
  copy.for_each([&](Word key, Word count) { map.add(key + keys, count); });
  array.local().for_each([&](Word index, Word /*count*/) { array.add((index + 1) % keys, 1); });
  finish();
  EXPECT_EQ(map.local().size(), count_own(map, 2 * keys));
  EXPECT_THAT(array.local().values(), testing::Each(1));
}

TEST_F(Containers, APartThatWasMovedOutStartsAfresh) {
  relay::HashMap<Word, Word> map{updates};
  relay::Array<Word> array{updates, ranks};
  std::optional<relay::HashMapPart<Word, Word>> entries;
  std::optional<relay::ArrayPart<Word>> elements;
  // The first round constructs those, and the others assign.
  for (Word round = 1; round <= 3; ++round) {
    for (Word key = 0; key < 100; ++key) map.add(key, round);
    array.add(self, round);
    finish();
    entries = std::move(map.local());
    elements = std::move(array.local());
    ASSERT_EQ(array.local().size(), 1);
    EXPECT_EQ(map.local().size(), 0);
    EXPECT_EQ(entries->size(), count_own(map, Word{100}));
    entries->for_each([&](Word /*key*/, Word sum) { EXPECT_EQ(sum, round * ranks); });
    EXPECT_THAT(elements->values(), testing::ElementsAre(round));
  }
}

TEST_F(Containers, GatherAsksNothingOfABatchWithABadIndex) {
  relay::Array<Word> table{updates, 10};
  relay::Gather gather{updates, table};
  table.local().fill([](Word index) { return 100 + index; });
  gather.ask(1);
  EXPECT_THROW(gather.ask(std::vector<Word>{2, 10, 3}), relay::MisuseError);
  gather.ask(4);
  EXPECT_THROW(gather.ask(10), relay::MisuseError);
  gather.ask(5);
  finish();
  EXPECT_THAT(gather.take_answers(), testing::ElementsAre(101, 104, 105));
  gather.ask(std::vector<Word>{6, 7});
  finish();
  EXPECT_THAT(gather.take_answers(), testing::ElementsAre(106, 107));
}

TEST_F(Containers, AnUnfinishedPhaseOfAFailedJobDoesNotBlockTheNextJob) {
  relay::Array<Word> array{updates, 1};
  array.add(0, 1);
  if (self == 0) job.abort("given up");
  while (!job.failure()) std::this_thread::sleep_for(std::chrono::milliseconds{1});
  expect_recovery(ranks);
  EXPECT_EQ(updates.finish(), relay::Status::failed);
}

}  // namespace
}  // namespace cluster
