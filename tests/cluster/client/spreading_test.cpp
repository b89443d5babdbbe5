// Helpers merge the updates of a hot owner, and each update still counts exactly once.
#include <gmock/gmock.h>

#include <csignal>
#include <vector>

#include "updates_fixture.hpp"

namespace cluster {
namespace {

using Spreading = UpdatesScenario;
using Word = std::uint64_t;
using Counts = relay::HashMap<Word, Word, relay::Spreading<relay::Add>>;

std::vector<Word> keys_of_rank_0(const Counts& map, std::size_t count) {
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

TEST_F(Spreading, AHotOwnerGetsFewUpdatesAndExactValues) {
  constexpr Word rounds = 1000;
  Counts map{updates, relay::Initial{5}};
  relay::Array<Word, relay::Spreading<relay::Min>> least{updates, 1000 * ranks};
  relay::Array<Word> senders_done{updates, ranks};
  const std::vector<Word> keys = keys_of_rank_0(map, 1000);
  for (Word round = 0; round < rounds; ++round) {
    for (Word index = 0; index < keys.size(); ++index) {
      map.add(keys[index], 2);
      least.update(index * ranks, rounds - round + index + self);
    }
  }
  // A helper that has finished only passes updates on.
  for (Word rank = 0; rank < ranks; ++rank) senders_done.add(rank, 1);
  while (senders_done.local().values()[0] < ranks) updates.progress();
  finish();
  expect_each(map, keys, 5 + 2 * rounds * ranks, job.rank());
  least.local().for_each(
      [&](Word index, Word value) { ASSERT_EQ(value, self == 0 ? index / ranks + 1 : ~Word{0}); });
  EXPECT_LT(map.statistics().pulled, keys.size() * rounds * ranks / 2);
  EXPECT_LT(least.statistics().pulled, keys.size() * rounds * ranks / 2);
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
    const auto make = [&](Word slice, auto update) {
      for (Word step = 0; step < rounds * keys.size(); ++step) update(keys[step % keys.size()], 1);
      if (self == 1 && slice >= slices / 2) static_cast<void>(std::raise(SIGKILL));
    };
    const auto body = [&](Word) { static_cast<void>(state.run_resumable(map, slices, make)); };
    if (state.run(1, body) == relay::Status::failed) return relay::Status::failed;
    expect_each(map, keys, slices * rounds, now.rank());
    return phases.finish();
  });
  EXPECT_FALSE(failure);
  EXPECT_EQ(job.size(), ranks - 1);
}

}  // namespace
}  // namespace cluster
