// Counts in a large hash map are exact, and whoever reads the map sees all that have arrived.
#include <gmock/gmock.h>

#include <array>
#include <cstddef>
#include <cstdint>

#include "updates_fixture.hpp"

namespace cluster {
namespace {

using Word = std::uint64_t;
using Counts = relay::HashMap<Word, Word>;

class LargeCounts : public UpdatesScenario {
 protected:
  /// Each key gets this many ones, from all processes together.
  void add_ones(auto& map, Word rounds) const {
    for (Word round = 0; round < rounds; ++round) {
      for (Word key = (self + round) % ranks; key < keys; key += ranks) map.add({key}, 1);
    }
  }

  void expect_each_count(const Counts& map, Word expected) const {
    Word right = 0;
    map.local().for_each([&](Word /*key*/, Word count) { right += count == expected ? 1 : 0; });
    EXPECT_EQ(right, count_own(map, keys));
    EXPECT_EQ(right, map.local().size());
  }

  /// 32 MiB of table in each process.
  const Word keys = 900'000 * ranks;
};

TEST_F(LargeCounts, AreExactAfterEachPhase) {
  Counts map{updates};
  for (Word phase = 1; phase <= 2; ++phase) {
    add_ones(map, 3);
    for (Word key = self; key < keys; key += ranks) {
      map.add(key, 1);
      map.add(key, 6);
    }
    finish();
    expect_each_count(map, 10 * phase);
  }
  EXPECT_LE(map.local().peak_buffer_bytes(), map.local().memory_bytes() / 2);
  // Where there are others, a process may get all its updates when it has made its own.
  EXPECT_TRUE(ranks > 1 || map.local().peak_buffer_bytes() > 0);
}

TEST_F(LargeCounts, AGatherSeesThoseThatWait) {
  Counts map{updates};
  relay::Gather gather{updates, map};
  map.reserve(keys);
  for (Word key = 0; key < keys; ++key) {
    if (map.owner(key) == job.rank()) map.add(key, 1);
  }
  const Word own = count_own(map, keys);
  while (map.statistics().pulled < own) updates.begin_and_serve();
  for (Word key = 0; key < keys; ++key) {
    if (map.owner(key) == job.rank()) gather.ask(key);
  }
  finish();
  EXPECT_GT(map.local().peak_buffer_bytes(), 0);
  EXPECT_EQ(std::ranges::count(gather.take_answers(), 1), own);
}

TEST_F(LargeCounts, WaitInNoMoreMemoryThanTheCap) {
  for (const std::size_t cap : {0, 5 << 20}) {
    Counts map{updates, {.buffer_bytes = cap}};
    add_ones(map, 3);
    finish();
    expect_each_count(map, 3);
    EXPECT_LE(map.local().peak_buffer_bytes(), cap);
  }
}

TEST_F(LargeCounts, AnOperationThatDoesMoreThanAddSeesEveryUpdate) {
  struct Watch : relay::Add {
    Word* calls;
    void operator()(Word& value, Word /*amount*/) const { value = ++*calls; }
  };
  Word calls = 0;
  relay::HashMap<Word, Word, Watch> map{updates, {}, Watch{{}, &calls}};
  add_ones(map, 2);
  finish();
  EXPECT_EQ(calls, 2 * count_own(map, keys));
  EXPECT_EQ(map.local().peak_buffer_bytes(), 0);
}

TEST_F(LargeCounts, AreExactForWideKeysAndNarrowValues) {
  using Key = std::array<Word, 3>;
  relay::HashMap<Key, std::uint8_t, relay::Combining<relay::Add>> map{updates};
  add_ones(map, 3);
  finish();
  Word wrong = 0;
  for (Word key = 0; key < keys; ++key) {
    const std::uint8_t* const count = map.local().find({key});
    wrong += (count == nullptr ? 0 : *count) != (map.owner({key}) == job.rank() ? 3 : 0) ? 1 : 0;
  }
  EXPECT_EQ(wrong, 0);
}

TEST_F(LargeCounts, ProgressAloneShowsThemToAReferenceThatWasTakenBefore) {
  Counts map{updates};
  const auto& part = map.local();
  Word marker = keys;
  while (map.owner(marker) != 0) ++marker;
  add_ones(map, 3);
  map.add(marker, 1);
  if (self == 0) {
    while (part.find(marker) == nullptr || *part.find(marker) < ranks) {
      updates.begin_and_serve();
      ASSERT_FALSE(updates.failure());
    }
    // Each sender's marker came after its other updates.
    Word sum = 0;
    part.for_each([&](Word /*key*/, Word count) { sum += count; });
    EXPECT_EQ(sum, 3 * count_own(map, keys) + ranks);
  }
  finish();
}

TEST_F(LargeCounts, AreExactWhereAProcessOnlyFinishesAndWhereAHandlerSendsThem) {
  Counts map{updates};
  relay::Mailbox<Word> forwarder{updates, [&](Word key, relay::Rank /*from*/) { map.add(key, 1); }};
  for (Word step = 0; step < 3 * keys && self == 0; ++step) {
    forwarder.send(static_cast<relay::Rank>(step % ranks), step % keys);
  }
  finish();
  expect_each_count(map, 3);
}

}  // namespace
}  // namespace cluster
