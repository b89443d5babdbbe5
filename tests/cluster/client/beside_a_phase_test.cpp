// The epoch of a plain conveyor changes nothing about a phase of updates that is open.
#include <gmock/gmock.h>

#include <array>
#include <chrono>
#include <thread>
#include <vector>

#include "updates_fixture.hpp"

namespace cluster {
namespace {

using namespace std::chrono_literals;
using relay::Rank;
using Word = std::uint64_t;

class BesideAPhase : public UpdatesScenario {
 protected:
  void close_epoch() {
    while (still_working(plain, true)) continue;
  }

  /// Far more than tiny buffers hold.
  static constexpr Word many = 20'000;

  /// Far more than a target may set aside at first.
  static constexpr Word flood = 4'000'000;

  /// Not integers, which a target adds up in place of holding their sender back.
  void send_to_rank_1(relay::Array<double>& counts, Word count) {
    for (Word step = 0; self == 0 && step < count; ++step) counts.add(1, 1);
  }

  void run_epoch() {
    plain.begin();
    close_epoch();
  }

  relay::Conveyor<Word> plain{job, tiny_buffers};
};

TEST_F(BesideAPhase, AnEpochRunsNoHandler) {
  Word handled = 0;
  relay::Mailbox<Word> inbox{updates, [&](Word /*item*/, Rank /*from*/) { ++handled; }};
  inbox.send(job.rank(), 0);
  const Word before = handled;
  for (int epoch = 0; epoch < 20; ++epoch) {
    plain.begin();
    close_epoch();
  }
  EXPECT_EQ(handled, before);
  finish();
  EXPECT_EQ(handled, 1);
}

TEST_F(BesideAPhase, ASlowTargetIsWaitedFor) {
  relay::Lists<Word> lists{updates, ranks, tight};
  plain.begin();
  updates.begin_and_serve();
  if (self == 1) std::this_thread::sleep_for(std::chrono::milliseconds{1500});
  for (Word item = 0; self == 0 && item < 40'000; ++item) lists.append(1, item);
  EXPECT_EQ(updates.backlog_bytes(), 0);
  finish();
  close_epoch();
}

TEST_F(BesideAPhase, ATargetThatPollsHoldsItsSenderBack) {
  relay::Array<double> counts{updates, ranks};
  plain.begin();
  for (const Timer timer{3s}; self == 1 && !timer.has_run_out();)
    ASSERT_TRUE(still_working(plain, false));
  EXPECT_LT(updates.backlog_bytes(), 24 << 20);
  send_to_rank_1(counts, flood);
  finish();
  close_epoch();
  EXPECT_THAT(counts.local().values(), testing::Each(self == 1 ? flood : 0));
}

// Rank 1 would be let out of its loop by the item of rank 2.
TEST_F(BesideAPhase, ATargetThatWaitsForASlowProcessHoldsItsSenderBack) {
  relay::Array<double> counts{updates, ranks};
  plain.begin();
  if (self == 2) {
    std::this_thread::sleep_for(3s);
    while (!plain.push(1, 0)) ASSERT_TRUE(still_working(plain, false));
    plain.flush();
  }
  while (self == 1 && !plain.pull()) ASSERT_TRUE(still_working(plain, true));
  EXPECT_LT(updates.backlog_bytes(), 24 << 20);
  send_to_rank_1(counts, flood);
  finish();
  close_epoch();
  EXPECT_THAT(counts.local().values(), testing::Each(self == 1 ? flood : 0));
}

// Without relief from a roll call, this would take three minutes.
TEST_F(BesideAPhase, ATargetThatWaitsForItsSenderTakesAll) {
  relay::Array<double> counts{updates, ranks};
  const Timer timer{60s};
  send_to_rank_1(counts, flood);
  run_epoch();
  EXPECT_FALSE(timer.has_run_out());
  finish();
  EXPECT_THAT(counts.local().values(), testing::Each(self == 1 ? flood : 0));
}

// A little more than the first allowance.
TEST_F(BesideAPhase, ATargetThatPollsUntilItsSenderIsThroughTakesAll) {
  constexpr Word count = 380'000;
  relay::Array<double> counts{updates, ranks, tight};
  plain.begin();
  send_to_rank_1(counts, count);
  while (self == 0 && !plain.push(1, 0)) ASSERT_TRUE(still_working(plain, false));
  plain.flush();
  while (self == 1 && !plain.pull()) ASSERT_TRUE(still_working(plain, false));
  finish();
  close_epoch();
  EXPECT_THAT(counts.local().values(), testing::Each(self == 1 ? count : 0));
}

// Other updates would take until the allowance had grown to hold them all.
TEST_F(BesideAPhase, ATargetThatPollsAddsUpWhatComesForItsCounters) {
  constexpr Word keys = 100;
  constexpr Word count = flood / 4;
  using Key = std::array<std::uint32_t, 3>;
  relay::Array<Word> counts{updates, keys * ranks};
  relay::HashMap<Key, std::int16_t> debts{updates};
  std::vector<Key> debtors;
  for (Key key{}; debtors.size() < keys; ++key[2]) {
    if (debts.owner(key) == 1) debtors.push_back(key);
  }
  plain.begin();
  for (Word step = 0; self == 0 && step < count; ++step) {
    counts.add(step % keys * ranks + 1, 3);
    debts.add(debtors[step % keys], -2);
  }
  while (self == 0 && !plain.push(1, 0)) ASSERT_TRUE(still_working(plain, false));
  plain.flush();
  while (self == 1 && !plain.pull()) ASSERT_TRUE(still_working(plain, false));
  EXPECT_LT(updates.backlog_bytes(), 24 << 20);
  EXPECT_THAT(counts.local().values(), testing::Each(0));
  EXPECT_EQ(debts.local().size(), 0);
  finish();
  close_epoch();
  EXPECT_EQ(updates.backlog_bytes(), 0);
  EXPECT_THAT(counts.local().values(), testing::Each(self == 1 ? 3 * count / keys : 0));
  EXPECT_EQ(debts.local().size(), self == 1 ? keys : 0);
  for (const auto& [key, debt] : debts.local()) EXPECT_EQ(-debt, 2 * count / keys);
}

TEST_F(BesideAPhase, ATargetThatPollsMergesMinimaAssignmentsAndASetsChanges) {
  constexpr Word count = flood / 4;
  relay::Array<double, relay::Min> least{updates, ranks};
  relay::HashMap<Word, Word, relay::Assign> last{updates};
  relay::HashSet<Word> set{updates};
  std::vector<Word> keys;
  for (Word key = 0; keys.size() < 2; ++key) {
    if (set.owner(key) == 1) keys.push_back(key);
  }
  plain.begin();
  for (Word step = 1; self == 0 && step <= count; ++step) {
    least.update(1, step == count - 5 ? 0.5 : 2);
    last.update(keys[0], step);
    set.insert(keys[step % 2]);
    set.erase(keys[1 - step % 2]);
  }
  while (self == 0 && !plain.push(1, 0)) ASSERT_TRUE(still_working(plain, false));
  plain.flush();
  while (self == 1 && !plain.pull()) {
    ASSERT_TRUE(still_working(plain, false));
    ASSERT_LT(updates.backlog_bytes(), 36 << 20);
  }
  EXPECT_EQ(last.local().size() + set.local().size(), 0);
  finish();
  close_epoch();
  if (self != 1) return;
  EXPECT_THAT(least.local().values(), testing::ElementsAre(0.5));
  EXPECT_THAT(last.local().find(keys[0]), testing::Pointee(count));
  EXPECT_TRUE(set.local().contains(keys[0]));
  EXPECT_FALSE(set.local().contains(keys[1]));
}

TEST_F(BesideAPhase, AStreamMayFeedAContainer) {
  relay::Array<Word> counts{updates, ranks, tight};
  plain.begin();
  Word next = 0;
  while (still_working(plain, next == many)) {
    while (next < many && plain.push(0, next)) ++next;
    while (const auto arrival = plain.pull()) counts.add(arrival->item % ranks, 1);
  }
  finish();
  EXPECT_THAT(counts.local().values(),
              testing::ElementsAre(ranks * (many / ranks + (self < many % ranks))));
}

// The targets have not begun the phase in the first round, and have in the second.
TEST_F(BesideAPhase, UpdatesWaitInOrderAndUnappliedForATargetInAnEpoch) {
  Word handled = 0;
  relay::Lists<Word> lists{updates, ranks, tight};
  const auto handle = [&](Word item, Rank from) {
    EXPECT_EQ(from, job.size() - 1);
    EXPECT_EQ(item, handled++);
    lists.append(self, item);
  };
  relay::Mailbox<Word> inbox{updates, handle, tight};
  const bool is_sender = self == ranks - 1;
  for (Word round = 0; round < 2; ++round) {
    if (round == 1) updates.begin_and_serve();
    const Word before = handled;
    const auto send = [&](Word first) {
      for (Word item = first; is_sender && item < first + many / 4; ++item) {
        for (Rank target = 0; target < job.size() - 1; ++target) inbox.send(target, item);
      }
    };
    send(round * many / 2);
    run_epoch();
    EXPECT_EQ(handled, before);
    if (!is_sender) {
      EXPECT_GT(updates.backlog_bytes(), 0);
    }
    send(round * many / 2 + many / 4);
    finish();
    EXPECT_EQ(updates.backlog_bytes(), 0);
  }
  EXPECT_EQ(handled, is_sender ? 0 : many);
  EXPECT_EQ(lists.local().values()[0].size(), handled);
}

TEST_F(BesideAPhase, AGatherIsAnsweredAfterAnEpoch) {
  relay::Array<Word> table{updates, ranks, tight};
  table.local().values()[0] = self + 7;
  relay::Gather gather{updates, table, tight};
  for (Word step = 0; self == 0 && step < many; ++step) gather.ask(step % ranks);
  run_epoch();
  finish();
  const std::vector<Word> answers = gather.take_answers();
  for (Word step = 0; step < answers.size(); ++step) ASSERT_EQ(answers[step], step % ranks + 7);
}

TEST_F(BesideAPhase, ItemsThatMustAskForRoomGetItFromATargetInAnEpoch) {
  constexpr std::size_t item_bytes = 3000;
  constexpr Word count = 40;
  std::vector<Word> handled(ranks);
  const auto handle = [&](std::span<const std::byte> item, Rank from) {
    EXPECT_TRUE(std::ranges::equal(item, labelled_bytes(item_bytes, handled[from]++)));
  };
  relay::ByteMailbox inbox{
      updates, item_bytes, handle, {.conveyor = tiny_buffers, .assembly_bytes = 4096}};
  ASSERT_LT(inbox.max_unasked_bytes(), item_bytes);
  for (Word item = 0; self != 0 && item < count; ++item)
    inbox.send(0, labelled_bytes(item_bytes, item));
  run_epoch();
  EXPECT_THAT(handled, testing::Each(0));
  finish();
  for (Word from = 1; from < ranks; ++from) EXPECT_EQ(handled[from], self == 0 ? count : 0);
}

TEST_F(BesideAPhase, AConveyorMayBeMadeInIt) {
  relay::Array<Word> counts{updates, ranks, tight};
  for (Word step = 0; self == 0 && step < many; ++step) counts.add(ranks - 1, 1);
  const relay::Conveyor<Word> second{job};
  EXPECT_THAT(counts.local().values(), testing::Each(0));
  finish();
  EXPECT_THAT(counts.local().values(), testing::Each(self == ranks - 1 ? many : 0));
}

TEST_F(BesideAPhase, AnEpochThatNeverStandsStillHoldsUpNoUpdate) {
  relay::Array<Word> counts{updates, ranks, tight};
  plain.begin();
  for (Word step = 0; self == 0 && step < 500; ++step) counts.add(1, 1);
  bool may_stop = self != 1;
  for (bool has_told = self != 0; still_working(plain, may_stop && has_told);) {
    has_told = has_told || plain.push(1, 0);
    if (!may_stop) static_cast<void>(plain.push(1, 0));
    while (const auto arrival = plain.pull()) may_stop = may_stop || arrival->from == 0;
  }
  finish();
}

}  // namespace
}  // namespace cluster
