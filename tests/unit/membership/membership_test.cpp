#include "membership/membership.hpp"

#include <gtest/gtest.h>

#include "jobs.hpp"

namespace relay::test {
namespace {

/// Rank 2 of three.
struct LastOfThree : testing::Test {
  void settle() {
    for (int round = 0; round < 3; ++round) membership.tick(now += Membership::settling_time);
  }

  Roster roster = spread_roster(3);
  Shape shape = roster.shape();
  Ledger ledger;
  ConveyorId conveyor = ledger.add_conveyor();
  Membership membership{roster, shape, 2, ledger};
  Time now = Time{} + 1h;
};

TEST_F(LastOfThree, ASilentProcessIsWaitedForUntilItsKernelVouchesForIt) {
  membership.witness_exit(0, now);
  settle();
  EXPECT_EQ(ledger.status(conveyor, 1), Status::working);
  membership.attest(1);
  settle();
  EXPECT_EQ(ledger.status(conveyor, 1), Status::failed);
  EXPECT_EQ(ledger.verdict().value().lost, set_of({0}));
}

TEST_F(LastOfThree, AnEpochThatWasVotedForWaitsForAPausedProcessThatMayKnowItIsDone) {
  ASSERT_TRUE(ledger.vote(conveyor, 1));
  membership.witness_exit(0, now);
  membership.attest(1);
  settle();
  EXPECT_EQ(ledger.status(conveyor, 1), Status::working);
  membership.hear(1, Gossip{.done = {1}, .possible = {1}}, now);
  settle();
  EXPECT_EQ(ledger.status(conveyor, 1), Status::done);
}

TEST_F(LastOfThree, SeeksAMissingRankItselfIfTheOneBeforeItAnswersAndIsThenPaused) {
  membership.hear(0, Gossip{.roll_call = {set_of({0}), set_of({0})}}, now);
  membership.tick(now);
  EXPECT_TRUE(membership.ranks_to_seek(now).empty());
  settle();
  EXPECT_EQ(membership.ranks_to_seek(now), std::vector{1});
}

TEST_F(LastOfThree, TheExitOfProcessesAlreadyLostGivesAMinorityNoQuorum) {
  membership.complain_of(0, now);
  membership.complain_of(1, now);
  settle();
  membership.witness_exit(0, now);
  membership.witness_exit(1, now);
  membership.ask_to_regroup({}, now);
  settle();
  EXPECT_FALSE(membership.successor());
  EXPECT_TRUE(membership.refusal());
}

}  // namespace
}  // namespace relay::test
