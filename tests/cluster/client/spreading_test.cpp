// Helpers merge the updates of a hot owner, and each update still counts exactly once.
#include <gmock/gmock.h>

#include <csignal>
#include <vector>

#include "../../support/call_closure.hpp"
#include "updates_fixture.hpp"

namespace cluster {
namespace {

using Spreading = UpdatesScenario;
using Word = std::uint64_t;
using Counts = relay::HashMap<Word, Word>;

std::vector<Word> keys_of_rank_0(const auto& map, std::size_t count) {
  std::vector<Word> keys;
  for (Word key = 0; keys.size() < count; ++key) {
    if (map.owner(key) == 0) keys.push_back(key);
  }
  return keys;
}

void expect_each(const Counts& map, const std::vector<Word>& keys, Word count, relay::Rank self) {
  std::size_t own = 0;
  for (const Word key : keys) own += map.owner(key) == self ? 1 : 0;
  EXPECT_EQ(map.local().size(), own);
  map.local().for_each([&](Word /*key*/, Word value) { ASSERT_EQ(value, count); });
}

/// Adds 1 to each key that often, and then serves until all processes have done so.
/// One that had finished would no longer take on clients.
void add_rounds(relay::Updates& updates, Counts& map, relay::Array<Word>& senders_done,
                const std::vector<Word>& keys, Word rounds) {
  const Word ranks = updates.job().size();
  const Word awaited = senders_done.local().values()[0] + ranks;
  for (Word step = 0; step < rounds * keys.size(); ++step) {
    const Word key = keys[step % keys.size()];
    if (updates.job().rank() % 2 == 0) {
      map.add(key, 1);
    } else {
      while (!map.try_update(key, 1)) updates.serve();
    }
  }
  for (Word rank = 0; rank < ranks; ++rank) senders_done.add(rank, 1);
  while (senders_done.local().values()[0] < awaited) updates.begin_and_serve();
}

TEST_F(Spreading, NobodyGetsMostUpdatesOfAHotOwnerOrAHotKey) {
  constexpr Word sent = 3'000'000;
  relay::Array<Word> senders_done{updates, ranks};
  for (const Word key_count : {1000, 1}) {
    Counts map{updates, relay::Initial{5}};
    const std::vector<Word> keys = keys_of_rank_0(map, key_count);
    add_rounds(updates, map, senders_done, keys, sent / key_count);
    finish();
    expect_each(map, keys, 5 + sent / key_count * ranks, job.rank());
    EXPECT_LT(map.statistics().pulled, sent * ranks / 2);
    EXPECT_EQ(map.local().peak_buffer_bytes() > 0, self != 0);
  }
}

TEST_F(Spreading, AMapWithACapSendsStraightToTheOwner) {
  relay::Array<Word> senders_done{updates, ranks};
  Counts map{updates, {.buffer_bytes = 1 << 30}};
  add_rounds(updates, map, senders_done, keys_of_rank_0(map, 1000), 300);
  finish();
  EXPECT_EQ(map.statistics().pulled, self == 0 ? 300'000 * ranks : 0);
}

/// Helpers' signals have some of these amounts.
TEST_F(Spreading, AnyAmountCountsAndSumsWrap) {
  constexpr int rounds = 1501;
  relay::HashMap<Word, std::int8_t> map{updates};
  const std::vector<Word> keys = keys_of_rank_0(map, 500);
  std::uint8_t sum = 0;
  for (int round = 0; round < rounds; ++round) {
    const auto amount = static_cast<std::int8_t>(round);
    for (const Word key : keys) map.add(key, amount);
    sum += amount * ranks;
  }
  finish();
  EXPECT_EQ(map.local().size(), self == 0 ? keys.size() : 0);
  for (const auto& entry : map.local()) ASSERT_EQ(static_cast<std::uint8_t>(entry.value), sum);
}

TEST_F(Spreading, AProcessMayBeAskedBeforeItsPhaseHasBegun) {
  constexpr Word rounds = 2000;
  relay::Collectives all{job};
  Counts map{updates};
  const std::vector<Word> keys = keys_of_rank_0(map, 1000);
  for (Word phase = 1; phase <= 2; ++phase) {
    for (Word round = 0; self == 1 && round < rounds; ++round) {
      for (const Word key : keys) map.add(key, 1);
    }
    ASSERT_EQ(all.barrier(), relay::Status::done);
    finish();
    expect_each(map, keys, phase * rounds, job.rank());
  }
}

TEST_F(Spreading, AllArrivesBeforeFinishWhileHelpersWaitInACollective) {
  constexpr Word rounds = 1000;
  relay::Collectives all{job};
  Counts map{updates};
  const std::vector<Word> keys = keys_of_rank_0(map, 1000);
  for (Word step = 0; step < rounds * keys.size(); ++step) map.add(keys[step % keys.size()], 1);
  for (const Word key : self == 0 ? keys : std::vector<Word>{}) {
    while (!map.local().contains(key) || *map.local().find(key) < rounds * ranks) {
      updates.begin_and_serve();
    }
  }
  ASSERT_EQ(all.barrier(), relay::Status::done);
  finish();
  expect_each(map, keys, rounds * ranks, job.rank());
}

TEST_F(Spreading, AHelperThatDiesFailsThePhase) {
  Counts map{updates};
  const std::vector<Word> keys = keys_of_rank_0(map, 1000);
  for (Word step = 0; !updates.failure(); ++step) {
    map.add(keys[step % keys.size()], 1);
    if (self == 1 && map.local().peak_buffer_bytes() > 0) static_cast<void>(std::raise(SIGKILL));
  }
  EXPECT_EQ(updates.finish(), relay::Status::failed);
  EXPECT_THAT(updates.failure().value().lost, testing::ElementsAre(1));
  expect_recovery(ranks - 1);
}

TEST_F(Spreading, IsExactWhereHelpersHaveFinishedAndHandlersSend) {
  Counts map{updates, tight};
  const std::vector<Word> keys = keys_of_rank_0(map, 200'000);
  if (self == 1) {
    for (const Word key : keys) map.add(key, 1);
  }
  finish();
  // Only now, since it would keep the helpers from finishing.
  relay::Mailbox<Word> add_for_me{updates, [&](Word key, relay::Rank) { map.add(key, 1); }};
  for (const Word key : keys) add_for_me.send(next_rank(), key);
  finish();
  expect_each(map, keys, 1 + ranks, job.rank());
}

TEST_F(Spreading, AResumablePhaseIsExactThroughALoss) {
  constexpr Word slices = 12;
  constexpr Word rounds = 200;
  relay::Checkpoints checkpoints;
  std::vector<Word> keys;
  const auto failure = job.run_with_recovery([&](relay::Job& now) {
    relay::Updates phases{now};
    Counts map{phases};
    relay::State state{checkpoints, phases};
    if (keys.empty()) keys = keys_of_rank_0(map, 1000);
    const auto make = [&](Word /*round*/, Word slice, auto update) {
      for (Word step = 0; step < rounds * keys.size(); ++step) update(keys[step % keys.size()], 1);
      if (self == 1 && slice >= slices / 2) static_cast<void>(std::raise(SIGKILL));
    };
    if (state.run_resumable(map, relay::Until{1}, slices, call_closure, make) ==
        relay::Status::failed)
      return relay::Status::failed;
    expect_each(map, keys, slices * rounds, now.rank());
    return phases.finish();
  });
  EXPECT_FALSE(failure);
  EXPECT_EQ(job.size(), ranks - 1);
}

}  // namespace
}  // namespace cluster
