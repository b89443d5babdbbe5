// Combining keeps results exact, and keeps the updates of hot keys from travelling.
#include <gmock/gmock.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <deque>
#include <functional>
#include <optional>
#include <random>
#include <stdexcept>

#include "updates_fixture.hpp"

namespace cluster {
namespace {

using Combining = UpdatesScenario;
using Word = std::uint64_t;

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
  std::size_t own_keys = 0;
  for (Word key = 0; key < size; ++key) {
    own_keys += expected_largest[key] > 0 && largest.owner(key) == job.rank();
  }
  EXPECT_EQ(largest.local().size(), own_keys);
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

TEST_F(Combining, CountsWhatACombinerPassesToAnEarlierOneDuringTheFinish) {
  relay::Array<Word, relay::Combining<relay::Add>> total{updates, 1};
  relay::Combiner<Word, Word> front{updates, [&](Word key, Word sum) { total.add(key, sum); }};
  for (int step = 0; step < 5000; ++step) {
    if (!front.absorb(0, 1)) total.add(0, 1);
  }
  finish();
  for (const Word sum : total.local().values()) EXPECT_EQ(sum, 5000 * ranks);
}

/// Rolls counts up a binary tree, in which key k also counts for k / 2. The combiners take the
/// levels in turn. Returns the root's count, in its owner.
std::optional<Word> roll_up(relay::Updates& updates, std::size_t combiner_count, Word count) {
  constexpr Word leaves = 1 << 16;
  relay::Array<Word> totals{updates, 2 * leaves};
  std::deque<relay::Combiner<Word, Word>> combiners;
  std::function<void(std::size_t, Word, Word)> add;
  const auto send = [&](std::size_t turn, Word key, Word sum) {
    totals.add(key, sum);
    if (key > 1) add((turn + 1) % combiner_count, key / 2, sum);
  };
  add = [&](std::size_t turn, Word key, Word sum) {
    if (!combiners[turn].absorb(key, sum)) send(turn, key, sum);
  };
  for (std::size_t turn = 0; turn < combiner_count; ++turn) {
    combiners.emplace_back(updates, std::bind_front(send, turn));
  }
  std::mt19937_64 random(updates.job().rank());
  for (Word step = 0; step < count; ++step) add(0, leaves + random() % leaves, 1);
  EXPECT_EQ(updates.finish(), relay::Status::done);
  if (totals.owner(1) != updates.job().rank()) return std::nullopt;
  return totals.local().values()[1 / updates.job().size()];
}

TEST_F(Combining, ARollUpThroughCombinersThatFeedEachOtherIsExact) {
  for (const std::size_t combiner_count : {1, 2, 3}) {
    for (const Word count : {100, 3000, 30'000}) {
      EXPECT_EQ(roll_up(updates, combiner_count, count).value_or(count * ranks), count * ranks)
          << "with " << combiner_count << " combiners";
    }
  }
}

// The cycle sends nothing, so no call in it ever has to wait. Rank 1 floods its process meanwhile.
TEST_F(Combining, AnEndlessCycleServesTheOthersAndEndsWithAFailure) {
  relay::Array<Word> total{updates, 1, tight};
  std::array<std::optional<relay::Combiner<Word, Word>>, 2> pair;
  for (const std::size_t side : {0, 1}) {
    pair[side].emplace(
        updates, [&, side](Word key, Word sum) { EXPECT_TRUE(pair[1 - side]->absorb(key, sum)); });
  }
  updates.begin_and_serve();
  if (self == 0) {
    EXPECT_TRUE(pair[0]->absorb(0, 1));
  } else if (self == 1) {
    for (int step = 0; step < 10'000; ++step) total.add(0, 1);
    job.abort("enough");
  }
  ASSERT_EQ(updates.finish(), relay::Status::failed);
  EXPECT_EQ(updates.failure()->reason, relay::Reason::aborted);
  expect_recovery(ranks);
}

TEST_F(Combining, ASendFunctionCannotFinishThePhase) {
  relay::Array<Word> total{updates, 1};
  relay::Combiner<Word, Word> front{updates, [&](Word key, Word sum) {
                                      EXPECT_THROW((void)updates.finish(), relay::MisuseError);
                                      total.add(key, sum);
                                    }};
  updates.begin_and_serve();
  EXPECT_TRUE(front.absorb(0, 1));
  finish();
  for (const Word sum : total.local().values()) EXPECT_EQ(sum, ranks);
}

// As it does at the key's owner, so that the outcome does not depend on which keys were merged.
TEST_F(Combining, AnOperationThatThrowsWhileMergingFailsThePhase) {
  struct AddUnlessZero {
    void operator()(Word& sum, Word amount) const {
      if (amount == 0) throw std::runtime_error("nothing to add");
      sum += amount;
    }
  };
  relay::Array<Word, relay::Combining<AddUnlessZero>> total{updates, 1};
  updates.begin_and_serve();
  total.update(0, 1);
  if (self == 1) {
    EXPECT_THROW(total.update(0, 0), std::runtime_error);
  }
  ASSERT_EQ(updates.finish(), relay::Status::failed);
  EXPECT_THAT(updates.failure()->message, testing::HasSubstr("nothing to add"));
  expect_recovery(ranks);
}

// Otherwise a second finish() would send again what had left before the exception.
TEST_F(Combining, ASendThatThrowsFailsThePhase) {
  relay::Array<Word> total{updates, 2};
  int sends = 0;
  relay::Combiner<Word, Word> front{updates, [&](Word key, Word sum) {
                                      if (++sends == 2) throw std::runtime_error("no room");
                                      total.add(key, sum);
                                    }};
  updates.begin_and_serve();
  if (job.rank() == 1) {
    EXPECT_TRUE(front.absorb(0, 1) && front.absorb(1, 1));
    EXPECT_THROW((void)updates.finish(), std::runtime_error);
  }
  ASSERT_EQ(updates.finish(), relay::Status::failed);
  EXPECT_EQ(updates.failure()->reason, relay::Reason::aborted);
  EXPECT_LE(sends, 2);
  expect_recovery(ranks);
}

TEST_F(Combining, DestroyingACombinerThatHoldsUpdatesFailsThePhase) {
  relay::Array<Word> total{updates, 1};
  total.add(0, 1);
  if (job.rank() == 1) {
    relay::Combiner<Word, Word> front{updates, [&](Word key, Word sum) { total.add(key, sum); }};
    EXPECT_TRUE(front.absorb(0, 1));
  }
  ASSERT_EQ(updates.finish(), relay::Status::failed);
  EXPECT_EQ(updates.failure()->reason, relay::Reason::misuse);
  expect_recovery(ranks);
}

TEST_F(Combining, ANaNHidesNoOtherValue) {
  relay::Array<double, relay::Combining<relay::Min>> least{updates, ranks};
  relay::HashMap<std::uint64_t, float, relay::Combining<relay::Max>> greatest{updates};
  for (int step = 0; step <= 5000; ++step) {
    const float sample = step % 7 == 0 ? NAN : static_cast<float>(step);
    for (std::uint64_t key = 0; key < ranks; ++key) {
      least.update(key, -sample);
      greatest.update(key, sample);
    }
  }
  finish();
  EXPECT_EQ(least.local().values()[0], -5000);
  for (const auto& entry : greatest.local()) EXPECT_EQ(entry.value, 5000);
}

TEST_F(Combining, ALoopWhoseUpdatesAreAbsorbedIsNotTakenForIdle) {
  constexpr Word steps = 30'000;
  relay::Array<Word, relay::Combining<relay::Add>> total{updates, 1};
  for (Word step = 0; step < steps; ++step) {
    total.add(0, 1);
    updates.begin_and_serve();
  }
  EXPECT_LT(total.statistics().naps, 10);
  finish();
  for (const Word sum : total.local().values()) EXPECT_EQ(sum, steps * ranks);
}

TEST_F(Combining, ALongChainDoesNotNestAsDeepAsItIsLong) {
  constexpr std::size_t length = 500;
  constexpr Word keys = 3000;
  relay::Array<Word> totals{updates, keys};
  std::deque<relay::Combiner<Word, Word>> chain;
  std::size_t depth = 0;
  std::size_t deepest = 0;
  const auto offer = [&](std::size_t link, Word key, Word sum) {
    deepest = std::max(deepest, ++depth);
    if (link == length || !chain[link].absorb(key, sum)) totals.add(key, sum);
    --depth;
  };
  while (chain.size() < length)
    chain.emplace_back(updates, std::bind_front(offer, chain.size() + 1));
  for (Word key = 0; key < keys; ++key) offer(0, key, 1);
  finish();
  EXPECT_LT(deepest, 100);
  EXPECT_THAT(totals.local().values(), testing::Each(ranks));
}

}  // namespace
}  // namespace cluster
