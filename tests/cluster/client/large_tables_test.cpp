// Containers that outgrow the cache take another path, and give the same results on it.
#include <gmock/gmock.h>

#include <numeric>
#include <stdexcept>
#include <vector>

#include "updates_fixture.hpp"

namespace cluster {
namespace {

using LargeTables = UpdatesScenario;
using Word = std::uint64_t;

/// Gives another result if two updates swap places, or if one is lost or repeated.
struct Chain {
  void operator()(Word& value, Word link) const { value = value * 1'000'003 + link; }
};

TEST_F(LargeTables, ApplyEachUpdateOnceAndInOrderWhileTheyGrow) {
  const Word keys = 270'000 * ranks;
  relay::HashMap<Word, Word, Chain> map{updates};
  relay::Array<Word, Chain> array{updates, keys};
  // A key has one sender, and its two updates usually arrive in one batch.
  for (Word index = 0; index < keys / ranks; ++index) {
    const Word key = index * ranks + (self + index) % ranks;
    for (const Word link : {key + 1, Word{7}}) {
      map.update(key, link);
      array.update(key, link);
    }
  }
  finish();

  Word wrong = 0;
  const auto check = [&](Word key, Word value) { wrong += value != (key + 1) * 1'000'003 + 7; };
  map.local().for_each(check);
  array.local().for_each(check);
  EXPECT_EQ(wrong, 0);
  EXPECT_EQ(map.local().size(), count_own(map, keys));
}

TEST_F(LargeTables, AGatherStopsInMidBatchWhenRepliesHaveNoRoom) {
  deny_scratch_files();
  const Word size = 270'000 * ranks;
  relay::Array<Word> table{updates, size};
  // Room for a few replies, and a batch has a hundred questions or more.
  relay::Gather gather{updates, table, {.conveyor = tiny_buffers, .overflow_bytes = 256}};
  table.local().fill([](Word index) { return 3 * index; });
  std::vector<Word> indices(100'000);
  std::iota(indices.begin(), indices.end(), self);
  gather.ask(indices);
  finish();
  for (Word& index : indices) index *= 3;
  EXPECT_TRUE(gather.take_answers() == indices);
}

TEST_F(LargeTables, AReservedMapDoesNotGrow) {
  const Word keys = 120'000 * ranks;
  relay::HashMap<Word, Word> map{updates};
  map.reserve(keys);
  const std::size_t reserved_bytes = map.local().memory_bytes();
  for (Word key = self; key < keys; key += ranks) map.add(key, 1);
  finish();
  EXPECT_EQ(map.local().memory_bytes(), reserved_bytes);
  EXPECT_LE(reserved_bytes, 4 << 20);
  map.local().for_each([&](Word key, Word /*count*/) {
    if (key == 1) {
      EXPECT_THROW(map.reserve(2 * keys), relay::MisuseError);
    }
  });
}

TEST_F(LargeTables, AnOperationThatThrowsInMidBatchFailsThePhase) {
  const auto refuse_one = [](Word& /*value*/, Word number) {
    if (number == 100) throw std::runtime_error("refused");
  };
  relay::Array<Word, decltype(refuse_one)> array{updates, 270'000 * ranks};
  relay::Status status = relay::Status::working;
  try {
    for (Word number = 0; number < 200 && self == 1; ++number) array.update(0, number);
    status = updates.finish();
  } catch (const std::runtime_error&) {
    EXPECT_EQ(self, 0);
    status = updates.finish();
  }
  ASSERT_EQ(status, relay::Status::failed);
  EXPECT_THAT(updates.failure()->message, testing::HasSubstr("refused"));
  expect_recovery(ranks);
}

}  // namespace
}  // namespace cluster
