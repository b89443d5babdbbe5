#include "roster/ledger.hpp"

#include <gtest/gtest.h>

#include "bootstrap/shared_ledger.hpp"

namespace relay {
namespace {

struct LedgerTest : testing::Test {
  SharedLedger memory;
  Ledger ledger{memory};
  ConveyorId conveyor = ledger.add_conveyor();
};

TEST_F(LedgerTest, TakesNoVoteAndNoDoneOnceHalted) {
  memory.header().is_halted = true;
  EXPECT_FALSE(ledger.vote(conveyor, 1));
  EXPECT_FALSE(ledger.finish(conveyor, 1));
  EXPECT_EQ(memory.read().possible, EpochByConveyor{});
}

TEST_F(LedgerTest, AnEpochIsPossibleOnlyWhileItsVoteStands) {
  ASSERT_TRUE(ledger.vote(conveyor, 1));
  EXPECT_EQ(memory.read().possible, EpochByConveyor{1});
  ledger.withdraw_vote(conveyor);
  EXPECT_EQ(memory.read().possible, EpochByConveyor{});
}

TEST_F(LedgerTest, AnEpochStaysOpenUntilTheFirstRulingSettlesIt) {
  ledger.raise_alarm({});
  EXPECT_EQ(ledger.status(conveyor, 1), Status::working);
  ledger.rule({}, {1});
  ledger.rule({}, {2});
  ledger.note_leavers({2}, {2});
  EXPECT_EQ(ledger.status(conveyor, 1), Status::done);
  EXPECT_EQ(ledger.status(conveyor, 2), Status::failed);
}

TEST_F(LedgerTest, WritesNothingIntoTheNextGeneration) {
  ledger.rule({}, {});
  memory.reset();
  EXPECT_FALSE(ledger.vote(conveyor, 1));
  EXPECT_FALSE(ledger.finish(conveyor, 1));
  EXPECT_EQ(memory.read().possible, EpochByConveyor{});
}

TEST_F(LedgerTest, ALeaverFinishesItsOwnEpochAndDoomsTheNext) {
  ledger.await(conveyor, 1);
  ledger.note_leavers({1}, {1});
  EXPECT_EQ(ledger.status(conveyor, 1), Status::done);
  EXPECT_FALSE(ledger.is_halted());
  ledger.await(conveyor, 2);
  EXPECT_TRUE(ledger.is_halted());
}

TEST_F(LedgerTest, ALeaverDoomsOnlyAConveyorThatItHadNotMade) {
  ledger.begin_connecting(conveyor);
  ledger.note_leavers({}, {}, {1});
  ledger.finish_connecting(conveyor);
  EXPECT_FALSE(ledger.is_halted());
  ledger.begin_connecting(ledger.add_conveyor());
  EXPECT_TRUE(ledger.is_halted());
  EXPECT_EQ(memory.read().made, EpochByConveyor{1});
  memory.reset();
  EXPECT_EQ(memory.read().made, EpochByConveyor{});
}

TEST_F(LedgerTest, KeepsTheGravestCause) {
  ledger.raise_alarm({Reason::broken_link, ""});
  ledger.raise_alarm({Reason::misuse, ""});
  ledger.raise_alarm({Reason::lost, ""});
  EXPECT_EQ(ledger.take_cause().value().reason, Reason::misuse);
}

}  // namespace
}  // namespace relay
