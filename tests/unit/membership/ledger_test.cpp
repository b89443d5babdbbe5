#include "membership/ledger.hpp"

#include <gtest/gtest.h>

namespace relay {
namespace {

struct LedgerTest : testing::Test {
  Ledger ledger;
  ConveyorId conveyor = ledger.add_conveyor();
};

TEST_F(LedgerTest, TakesNoVoteAndNoDoneOnceHalted) {
  ledger.halt();
  EXPECT_FALSE(ledger.vote(conveyor, 1));
  EXPECT_FALSE(ledger.finish(conveyor, 1));
  EXPECT_EQ(ledger.possible(), EpochByConveyor{0});
}

TEST_F(LedgerTest, AnEpochIsPossibleOnlyWhileItsVoteStands) {
  ASSERT_TRUE(ledger.vote(conveyor, 1));
  EXPECT_EQ(ledger.possible(), EpochByConveyor{1});
  ledger.withdraw_vote(conveyor);
  EXPECT_EQ(ledger.possible(), EpochByConveyor{0});
}

TEST_F(LedgerTest, AVerdictLeavesAnEpochInDoubtOpen) {
  ledger.halt();
  ledger.rule({}, {1});
  EXPECT_EQ(ledger.status(conveyor, 1), Status::working);
  EXPECT_EQ(ledger.status(conveyor, 2), Status::failed);
  ledger.learn_done({1});
  EXPECT_EQ(ledger.status(conveyor, 1), Status::done);
}

TEST_F(LedgerTest, ALeaverFinishesItsOwnEpochAndDoomsTheNext) {
  ledger.await(conveyor, 1);
  ledger.note_leaver({1});
  EXPECT_EQ(ledger.status(conveyor, 1), Status::done);
  EXPECT_FALSE(ledger.is_halted());
  ledger.await(conveyor, 2);
  EXPECT_TRUE(ledger.is_halted());
}

TEST_F(LedgerTest, KeepsTheGravestCause) {
  ledger.raise_alarm({Reason::broken_link, ""});
  ledger.raise_alarm({Reason::misuse, ""});
  ledger.raise_alarm({Reason::lost, ""});
  EXPECT_EQ(ledger.take_cause().value().reason, Reason::misuse);
}

}  // namespace
}  // namespace relay
