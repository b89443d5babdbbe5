// Which waves end an epoch, and which messages a root and a leaf must ignore.
#include "endgame/endgame.hpp"

#include <gmock/gmock.h>

#include "bootstrap/shared_ledger.hpp"

namespace relay {
namespace {

using testing::HasSubstr;
using Kind = WaveMessage::Kind;

constexpr EpochTerms terms{.item_bytes = 16};
constexpr Epoch epoch = 2;

WaveMessage message(Kind kind, Tally tally = {}, Epoch of_epoch = epoch) {
  return {.epoch = of_epoch, .tally = tally, .item_bytes = terms.item_bytes, .kind = kind};
}

template <bool IsRoot>
struct InAnEpoch : testing::Test {
  InAnEpoch() { endgame.begin(epoch, terms); }

  /// At the root: one wave, and what it then tells its child.
  Kind wave(Tally child, Tally own) {
    endgame.hear_child(message(Kind::answer, child));
    return endgame.answer(own, now += 1s).to_children.value().kind;
  }

  /// The same for a wave after which it must say nothing, and abort the job.
  std::string breach_in_wave(Tally child, Tally own) {
    endgame.hear_child(message(Kind::answer, child));
    EXPECT_FALSE(endgame.answer(own, now += 1s).to_children);
    const Cause cause = ledger.take_cause().value();
    EXPECT_EQ(cause.reason, Reason::aborted);
    return cause.detail;
  }

  SharedLedger memory;
  Ledger ledger{memory};
  Endgame endgame{
      ledger, ledger.add_conveyor(),
      IsRoot ? TreePosition{.children = {1}, .is_witness = true} : TreePosition{.parent = 0}};
  Time now = Time{} + 1h;
};

using EndgameRoot = InAnEpoch<true>;
using EndgameLeaf = InAnEpoch<false>;

TEST_F(EndgameRoot, AnnouncesDoneAfterTwoEqualBalancedWaves) {
  EXPECT_EQ(wave({5, 0}, {0, 4}), Kind::count);
  EXPECT_EQ(wave({5, 0}, {0, 5}), Kind::count_and_vote);
  EXPECT_EQ(wave({5, 0}, {0, 5}), Kind::done);
}

TEST_F(EndgameRoot, SumsThatBalanceButHaveMovedAreNotEnough) {
  wave({5, 0}, {0, 5});
  EXPECT_EQ(wave({6, 0}, {0, 6}), Kind::count_and_vote);
}

TEST_F(EndgameRoot, EqualWavesWithAnItemOnItsWayAreNotEnough) {
  for (int round = 0; round < 3; ++round) EXPECT_EQ(wave({5, 0}, {0, 4}), Kind::count);
}

TEST_F(EndgameRoot, ASurplusOfItemsFailsTheJobOnceTwoWavesAgreeOnIt) {
  EXPECT_EQ(wave({5, 0}, {0, 6}), Kind::count);
  EXPECT_EQ(wave({6, 0}, {0, 7}), Kind::count);
  EXPECT_THAT(breach_in_wave({6, 0}, {0, 7}), HasSubstr("there are 1 too many"));
}

TEST_F(EndgameRoot, UpdatesThatDoNotCancelFailTheJobBeforeAnyVote) {
  EXPECT_EQ(wave({5, 0, 70}, {0, 4, -60UL}), Kind::count);
  EXPECT_THAT(breach_in_wave({5, 0, 70}, {0, 5, -71UL}),
              HasSubstr("updates made equal updates applied"));
}

TEST_F(EndgameRoot, DoesNotCountAnAnswerFromAnotherEpoch) {
  for (const Epoch other : {epoch - 1, epoch + 1}) {
    endgame.hear_child(message(Kind::answer, {}, other));
    EXPECT_FALSE(endgame.wants_tally(now));
  }
}

TEST_F(EndgameRoot, RaisesTheAlarmAtAChildWithAnotherItemSize) {
  WaveMessage answer = message(Kind::answer);
  answer.item_bytes = 8;
  endgame.hear_child(answer);
  EXPECT_EQ(ledger.take_cause().value().reason, Reason::misuse);
}

TEST_F(EndgameRoot, RaisesTheAlarmAtAChildWithAnotherRevision) {
  WaveMessage answer = message(Kind::answer);
  answer.revision = 1;
  endgame.hear_child(answer);
  EXPECT_FALSE(endgame.wants_tally(now));
  EXPECT_EQ(ledger.take_cause().value().reason, Reason::misuse);
}

TEST_F(EndgameRoot, ANoticeIsNoAnswerAndRaisesTheAlarmOnlyIfItIsAhead) {
  WaveMessage notice = message(Kind::notice);
  for (const int revision : {terms.revision - 1, int{terms.revision}}) {
    notice.revision = static_cast<Revision>(revision);
    endgame.hear_child(notice);
  }
  EXPECT_FALSE(endgame.wants_tally(now));
  EXPECT_FALSE(ledger.is_halted());
  ++notice.revision;
  endgame.hear_child(notice);
  EXPECT_EQ(ledger.take_cause().value().reason, Reason::misuse);
}

TEST_F(EndgameLeaf, IgnoresDoneFromAnotherEpoch) {
  endgame.hear_parent(message(Kind::done, {}, epoch - 1));
  endgame.hear_parent(message(Kind::done, {}, epoch + 1));
  EXPECT_FALSE(endgame.is_done());
}

TEST_F(EndgameLeaf, NeitherVotesNorAcceptsDoneOnceHalted) {
  endgame.hear_parent(message(Kind::count_and_vote));
  memory.header().is_halted = true;
  EXPECT_FALSE(endgame.answer({}, now).to_parent);
  endgame.hear_parent(message(Kind::done));
  EXPECT_FALSE(endgame.is_done());
}

TEST_F(EndgameLeaf, PassingAnItemOnWithdrawsAnEarlyVote) {
  endgame.answer({}, now);
  EXPECT_EQ(memory.read().possible, EpochByConveyor{epoch});
  endgame.note_items();
  EXPECT_EQ(memory.read().possible, EpochByConveyor{});
}

TEST_F(EndgameLeaf, ANewWaveWithdrawsTheVote) {
  endgame.hear_parent(message(Kind::count_and_vote));
  endgame.answer({}, now);
  EXPECT_EQ(memory.read().possible, EpochByConveyor{epoch});
  endgame.hear_parent(message(Kind::count));
  EXPECT_EQ(memory.read().possible, EpochByConveyor{});
}

}  // namespace
}  // namespace relay
