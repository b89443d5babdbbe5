// Counts that travel in runs are exact, whatever else the phase does.
#include <gmock/gmock.h>

#include <array>
#include <bit>
#include <chrono>
#include <csignal>
#include <functional>
#include <optional>
#include <random>
#include <span>
#include <thread>

#include "../../support/call_closure.hpp"
#include "board.hpp"
#include "updates_fixture.hpp"

namespace cluster {
namespace {

using CountsInRuns = UpdatesScenario;
using Word = std::uint64_t;
using Counts = relay::HashMap<Word, std::uint32_t>;

constexpr Word keys = 30'011;

/// A run sends small keys in another way.
Word wide(Word number) {
  return relay::detail::hash_key(number % keys);
}

void expect_each(const Counts& map, relay::Rank self, Word count) {
  std::size_t own = 0;
  for (Word number = 0; number < keys; ++number) {
    const Word key = wide(number);
    if (map.owner(key) != self) continue;
    ++own;
    ASSERT_TRUE(map.local().contains(key));
    ASSERT_EQ(*map.local().find(key), count);
  }
  EXPECT_EQ(map.local().size(), own);
}

TEST_F(CountsInRuns, IsExactAmongOtherAmountsHandlersAndWalks) {
  relay::Collectives all{job};
  Counts map{updates};
  relay::Mailbox<Word> add_for_me{updates, [&](Word key, relay::Rank) { map.add(key, 1); }, tight};
  constexpr Word rounds = 20;
  for (Word step = 0; step < rounds * keys; ++step) {
    if (self % 2 == 0) {
      map.add(wide(step), 1);
    } else {
      while (!map.try_update(wide(step), 1)) updates.serve();
    }
    if (step % rounds == 0) add_for_me.send(next_rank(), wide(step / rounds));
  }
  finish();
  expect_each(map, job.rank(), (rounds + 1) * ranks);
  // Without runs, an update takes nearly 8 bytes.
  const Word wire_bytes = all.all_reduce(map.statistics().wire_bytes).value();
  EXPECT_LT(wire_bytes, (rounds + 1) * keys * ranks * 15 / 2);

  map.local().for_each([&](Word key, std::uint32_t& count) {
    count = 0;
    const Word number = relay::detail::word_with_hash(key);
    map.add(wide(number + 1), 5);
    for (Word step = 0; step < 600; ++step) map.add(wide(number + step), 1);
  });
  finish();
  expect_each(map, job.rank(), 605);
}

TEST_F(CountsInRuns, ALoopWhoseKeysGoIntoBinsIsNotTakenForIdle) {
  Counts map{updates};
  // Enough for the bins to be used, and too few to fill one.
  for (Word step = 0; self == 0 && step < 3 * keys; ++step) {
    map.add(wide(step), 1);
    if (step > 2 * keys && step % 5 == 0) updates.begin_and_serve();
  }
  EXPECT_LT(map.statistics().naps, 10);
  finish();
  expect_each(map, job.rank(), 3);
}

TEST_F(CountsInRuns, ATargetThatPollsAddsUpWhatComesInRuns) {
  constexpr Word rounds = 3000;
  relay::Conveyor<Word> plain{job};
  Milestone sent{job};
  Counts map{updates};
  plain.begin();
  for (Word step = 0; self % 16 == 0 && step < rounds * keys / 2; ++step) map.add(wide(step), 1);
  for (sent.reach(); !sent.is_reached_by_all();) {
    self == 1 ? static_cast<void>(still_working(plain, false)) : updates.begin_and_serve();
  }
  while (still_working(plain, true)) continue;
  EXPECT_LT(updates.backlog_bytes(), 12 << 20);
  finish();
  expect_each(map, job.rank(), rounds / 2 * (ranks / 16));
}

TEST_F(CountsInRuns, AWalkUnderASmallCapWaitsForAPausedTarget) {
  deny_scratch_files();
  constexpr Word rounds = 200;
  const Board board{job, 2};
  Counter& added = board.counters()[0];
  Counter& is_walking = board.counters()[1];
  const auto rest_until_still = [&](int quarters) {
    for (Word seen = 0; std::exchange(seen, added.load()) != added;)
      std::this_thread::sleep_for(quarters * std::chrono::milliseconds{250});
  };
  Counts map{updates, {.overflow_bytes = 4096}};
  relay::Mailbox<Word> post{updates, [](Word /*item*/, relay::Rank /*from*/) {}, tight};
  for (Word step = 0; self == 1 && step < rounds * keys; ++step, ++added) {
    map.add(wide(step), 1);
    while (step == 10 * keys && is_walking == 0 && !job.failure()) updates.begin_and_serve();
  }
  while (self == 2 && is_walking == 0 && !job.failure()) updates.begin_and_serve();
  if (self == 0) {
    while ((added < 10 * keys || map.local().size() == 0) && !job.failure())
      updates.begin_and_serve();
    const auto walk = map.local().begin();
    EXPECT_NE(walk, map.local().end());
    ++is_walking;
    // So that its first batch is a full one.
    rest_until_still(1);
    for (Word item = 0; item < 100'000; ++item) post.send(2, item);
  }
  if (self == 2) rest_until_still(4);
  finish();
  expect_each(map, job.rank(), rounds);
}

/// Stretches of one call each, some in a walk, with rests and barriers between them.
void make_random_calls(std::span<const std::function<void()>> calls, Counts& map,
                       relay::Updates& updates, relay::Collectives& all, std::mt19937_64& random) {
  for (int stretch = 1; stretch <= 12; ++stretch) {
    std::optional<decltype(map.local().begin())> walk;
    if (random() % 4 == 0) walk.emplace(map.local().begin());
    const auto& call = calls[random() % calls.size()];
    for (Word left = random() % 50'000; left > 0; --left) call();
    walk.reset();
    if (random() % 8 == 0) std::this_thread::sleep_for(std::chrono::milliseconds{60});
    if (random() % 2 == 0) updates.begin_and_serve();
    // What arrives meanwhile is set aside.
    if (stretch % 5 == 0) {
      ASSERT_EQ(all.barrier(), relay::Status::done);
    }
  }
}

/// Each process makes random calls, with counters of one byte beside a key of two halves.
TEST_F(CountsInRuns, RandomProgramsWithSlowRanksAgreeWithASerialModel) {
  using Key = std::array<std::uint32_t, 2>;
  const auto key_of = [](Word number) { return std::bit_cast<Key>(wide(number)); };
  relay::Collectives all{job};
  const Board model{job, keys};
  relay::HashMap<Key, std::uint8_t> small{updates, {.conveyor = {.memory_bytes = 5 << 20}}};
  Counts map{updates};
  std::vector<Word> made(keys);
  const auto add = [&](Word number, std::uint32_t amount) {
    made[number] += amount;
    map.add(wide(number), amount);
    small.add(key_of(number), static_cast<std::uint8_t>(amount));
  };
  // A 1 that the compiler sees goes into the intake even where there are no runs.
  const auto add_one = [&](Word number) {
    ++made[number];
    map.add(wide(number), 1);
    small.add(key_of(number), 1);
  };
  relay::Mailbox<Word> add_for_me{updates, [&](Word number, relay::Rank) { add_one(number); }};
  std::mt19937_64 random{self};
  const auto skewed = [&] { return random() % keys >> (random() % 2 == 0 ? 0 : random() % 16); };
  const auto try_to_add = [&](Word number) {
    while (!map.try_update(wide(number), 1)) updates.serve();
    while (!small.try_update(key_of(number), 1)) updates.serve();
    ++made[number];
  };
  const std::array<std::function<void()>, 6> calls = {
      [&] { add_one(skewed()); }, [&] { add_one(random() % keys); }, [&] { try_to_add(skewed()); },
      [&] { add(skewed(), random() % 2 == 0 ? 1 : random() % 512); },
      [&] { add_for_me.send(static_cast<relay::Rank>(random() % ranks), skewed()); },
      // One key is so hot that its owner gets helpers.
      [&] { add_one(random() % 2 == 0 ? 7 : skewed()); }};

  for (int phase = 0; phase < 2; ++phase) {
    make_random_calls(calls, map, updates, all, random);
    finish();
    for (Word number = 0; number < keys; ++number) {
      model.counters()[number] += std::exchange(made[number], 0);
    }
    ASSERT_EQ(all.barrier(), relay::Status::done);
    std::size_t entries = 0;
    for (Word number = 0; number < keys; ++number) {
      const Word count = model.counters()[number];
      if (map.owner(wide(number)) != job.rank() || count == 0) continue;
      ++entries;
      ASSERT_THAT(map.local().find(wide(number)), testing::Pointee(std::uint32_t(count)));
      ASSERT_THAT(small.local().find(key_of(number)), testing::Pointee(std::uint8_t(count)));
    }
    EXPECT_EQ(map.local().size(), entries);
    EXPECT_EQ(small.local().size(), entries);
    ASSERT_EQ(all.barrier(), relay::Status::done);
  }
}

TEST_F(CountsInRuns, TheEndOfAStreamArrivesWhileTheProcessesOnlyServe) {
  const Board board{job, 1};
  Counts map{updates};
  for (Word step = 0; step < 3 * keys; ++step) map.add(wide(step), 1);
  for (Word seen = 0; board.counters()[0] < 3 * keys * ranks && !job.failure();) {
    updates.begin_and_serve();
    Word sum = 0;
    for (const auto& entry : map.local()) sum += entry.value;
    board.counters()[0] += sum - std::exchange(seen, sum);
  }
  finish();
  expect_each(map, job.rank(), 3 * ranks);
}

TEST_F(CountsInRuns, ARandomKeyTakesUnderSevenBytesAndAFrequentOneNone) {
  constexpr Word steps = 400'000;
  relay::Collectives all{job};
  Counts map{updates};
  std::mt19937_64 random{self};
  for (Word step = 0; step < steps; ++step) {
    map.add(random() >> 2, 1);
    if (step % 2 == 0) map.add(wide(1 + random() % 50), 1);
  }
  finish();
  const relay::Statistics statistics = map.statistics();
  const Word crossing = steps * ranks * (job.node_count() - 1) / job.node_count();
  EXPECT_LT(all.all_reduce(statistics.wire_bytes).value(), 7 * crossing);
  EXPECT_EQ(all.all_reduce(statistics.pushed), all.all_reduce(statistics.pulled));
}

/// After the first loss, one home has several owners.
TEST_F(CountsInRuns, IsExactThroughLossesInAPlainAndAResumablePhase) {
  const Word slices = 10 * ranks;
  relay::Checkpoints checkpoints;
  const auto failure = job.run_with_recovery([&](relay::Job& now) {
    relay::Updates phases{now};
    Counts map{phases};
    relay::State state{checkpoints, phases};
    const auto make = [&](Word slice, auto update) {
      for (Word key = 0; key < keys; ++key) update(wide(key), 1);
      if (self > 0 && self == state.phase() && slice >= slices * 3 / 4) {
        static_cast<void>(std::raise(SIGKILL));
      }
    };
    relay::Status status = state.run(2, [&](Word /*phase*/) {
      for (Word slice = now.rank(); slice < slices; slice += now.size()) {
        make(slice, [&](Word key, std::uint32_t amount) { map.add(key, amount); });
      }
    });
    if (status == relay::Status::done)
      status = state.run_resumable(map, relay::Phase{2}, slices, call_closure, make);
    if (status == relay::Status::failed) return status;
    expect_each(map, now.rank(), 3 * slices);
    return phases.finish();
  });
  EXPECT_FALSE(failure);
  EXPECT_EQ(job.size(), ranks - 2);
}

}  // namespace
}  // namespace cluster
