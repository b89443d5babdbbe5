// When a refused call counts as a loss, and when as a witnessed exit.
#include "membership/witness.hpp"

#include <gtest/gtest.h>

#include "jobs.hpp"
#include "membership/membership.hpp"

namespace relay::test {
namespace {

/// Rank 0 of eight, all veterans. It has seen rank 1 exit, and all the rest now refuse its calls.
/// Their tethers have closed, unless a test says otherwise.
struct LoneSurvivor : testing::Test {
  static Roster veterans() {
    Roster roster = spread_roster(8);
    for (Rank rank = 0; rank < roster.size(); ++rank) roster.previous_ranks[rank] = rank;
    return roster;
  }

  LoneSurvivor() { set_tethers(Tether::closed); }

  void set_tethers(Tether state) {
    for (Rank rank = 1; rank < roster.size(); ++rank) witness.note_tether(rank, state);
  }

  void see_close_of(Rank rank) {
    witness.note_own_watch(rank);
    witness.note_orderly_close(rank);
  }

  void be_refused_by(Rank rank, Refusal refusal = Refusal::anonymous) {
    membership.note_refusal(rank, refusal, /*is_call_needed=*/true, now);
  }

  void be_refused_by_all() {
    see_close_of(1);
    for (Rank rank = 1; rank < roster.size(); ++rank) be_refused_by(rank);
    membership.ask_to_regroup({}, now);
    settle();
  }

  void settle() {
    for (int round = 0; round < 4; ++round) membership.tick(now += Membership::settling_time);
  }

  Roster roster = veterans();
  Shape shape = roster.shape();
  Ledger ledger;
  Membership membership{roster, shape, 0, ledger};
  Witness& witness = membership.witness();
  Time now = Time{} + 1h;
};

TEST_F(LoneSurvivor, GoesOnIfEveryWatchHasClosedInGoodOrder) {
  see_close_of(2);
  be_refused_by_all();
  EXPECT_TRUE(membership.successor());
}

TEST_F(LoneSurvivor, GetsItsListButIsRefusedIfOnlyRefusalsShowTheOtherExits) {
  set_tethers(Tether::none);
  see_close_of(2);
  be_refused_by_all();
  EXPECT_EQ(ledger.verdict().value().lost.count(), 7);
  EXPECT_TRUE(membership.refusal());
}

TEST_F(LoneSurvivor, NamesNobodyWhileATetherIsOpenOnceAnEpochIsDone) {
  ledger.learn_done({1});
  witness.note_tether(2, Tether::open);
  be_refused_by_all();
  EXPECT_FALSE(ledger.verdict());
}

TEST_F(LoneSurvivor, GetsItsListAtOnceButIsRefusedOnlyWhenOpenTethersAreGivenUp) {
  set_tethers(Tether::open);
  be_refused_by_all();
  EXPECT_EQ(ledger.verdict().value().lost.count(), 7);
  EXPECT_FALSE(membership.refusal() || membership.successor());

  set_tethers(Tether::none);
  settle();
  EXPECT_TRUE(membership.refusal());
}

TEST_F(LoneSurvivor, NamesNobodyWhileItsOwnWatchOnARefuserHasNotClosed) {
  witness.note_tether(2, Tether::none);
  witness.note_own_watch(2);
  be_refused_by_all();
  EXPECT_FALSE(ledger.verdict());

  witness.note_orderly_close(2);
  settle();
  EXPECT_TRUE(membership.successor());
}

TEST_F(LoneSurvivor, NamesNobodyWhileItsOwnWatchOfTheGenerationBeforeHasNotClosed) {
  witness.note_tether(2, Tether::none);
  witness.inherit(set_of({2}));
  be_refused_by_all();
  EXPECT_FALSE(ledger.verdict());
}

TEST_F(LoneSurvivor, PassesOnEveryWatchThatItDialledSinceAnEpochWasDone) {
  witness.inherit(set_of({2}));
  witness.note_own_watch(4);
  EXPECT_EQ(witness.watched(/*is_an_epoch_done=*/false), set_of({2, 4}));
  EXPECT_EQ(witness.watched(/*is_an_epoch_done=*/true), set_of({4}));
}

TEST_F(LoneSurvivor, ForgetsTheGenerationBeforeOnceAnEpochIsDone) {
  witness.note_tether(2, Tether::none);
  witness.inherit(set_of({2}));
  ledger.learn_done({1});
  be_refused_by_all();
  EXPECT_TRUE(membership.successor());
}

TEST_F(LoneSurvivor, IsRefusedIfItHasJustWokenFromPastThePauseLimit) {
  witness.note_long_absence(now);
  be_refused_by_all();
  EXPECT_TRUE(membership.refusal());
}

TEST_F(LoneSurvivor, GoesOnIfItsLongPauseWasOverWellBeforeTheTrouble) {
  witness.note_long_absence(now - 1min);
  be_refused_by_all();
  EXPECT_TRUE(membership.successor());
}

TEST_F(LoneSurvivor, BelievesNoRefusalOnceItHasHeardOfAFirewall) {
  set_tethers(Tether::none);
  membership.hear(1, Gossip{.view = {.is_firewall_sighted = true}, .is_calm = true}, now);
  EXPECT_FALSE(membership.is_alarmed());
  be_refused_by_all();
  EXPECT_FALSE(ledger.verdict());

  for (int node = 2; node < shape.node_count(); ++node) membership.complain_of(node, now);
  settle();
  EXPECT_TRUE(membership.refusal());
}

TEST_F(LoneSurvivor, BelievesNoRefusalIfAFirewallWasSightedInTheGenerationBefore) {
  set_tethers(Tether::none);
  witness.inherit_sighting();
  be_refused_by_all();
  EXPECT_FALSE(ledger.verdict());
}

TEST_F(LoneSurvivor, ForgetsAnEarlierFirewallOnceAnEpochIsDone) {
  witness.note_tether(2, Tether::none);
  witness.inherit_sighting();
  ledger.learn_done({1});
  be_refused_by_all();
  EXPECT_TRUE(membership.successor());
}

TEST_F(LoneSurvivor, ARefusalAloneRaisesNoAlarm) {
  be_refused_by(1);
  EXPECT_FALSE(membership.is_alarmed());
}

/// A newcomer has rank 2's port, and no connection with rank 2 has closed unless a test says so.
struct TakenPort : LoneSurvivor {
  TakenPort() { set_tethers(Tether::none); }

  void hear_the_newcomer() {
    be_refused_by(2, Refusal::by_newcomer);
    membership.tick(now);
  }

  bool is_given_up_on() const { return view.gone.contains(2) && !view.exited.contains(2); }
  bool lowers_the_quorum() const { return view.exited.contains(2) && !view.gone.contains(2); }

  const View& view = membership.gossip().view;
};

TEST_F(TakenPort, IsALossAtOnceButNoExit) {
  hear_the_newcomer();
  EXPECT_TRUE(is_given_up_on());
}

TEST_F(TakenPort, LowersTheQuorumIfTheTethersCloseComesJustAfterTheNewcomersWord) {
  witness.note_tether(2, Tether::open);
  hear_the_newcomer();
  now += 50ms;
  witness.note_tether(2, Tether::closed);
  hear_the_newcomer();
  EXPECT_TRUE(lowers_the_quorum());
}

TEST_F(TakenPort, IsSoonALossIfTheTetherStaysOpen) {
  witness.note_tether(2, Tether::open);
  hear_the_newcomer();
  now += Membership::settling_time;
  hear_the_newcomer();
  EXPECT_TRUE(is_given_up_on());
}

TEST_F(TakenPort, LowersTheQuorumIfAWatchHasClosed) {
  see_close_of(2);
  hear_the_newcomer();
  EXPECT_TRUE(lowers_the_quorum());
}

TEST_F(TakenPort, LowersTheQuorumIfTheTetherHasClosed) {
  witness.note_tether(2, Tether::closed);
  hear_the_newcomer();
  EXPECT_TRUE(lowers_the_quorum());
}

TEST_F(TakenPort, AmidCrashesLowersTheQuorumIfACloseComesLater) {
  membership.witness_exit(1, now);
  hear_the_newcomer();
  EXPECT_TRUE(membership.is_absent(2));
  witness.note_tether(2, Tether::closed);
  membership.tick(now);
  EXPECT_TRUE(lowers_the_quorum());
}

TEST_F(TakenPort, AmidCrashesIsALossAtOnceAlthoughAFirewallHasBeenSighted) {
  membership.witness_exit(1, now);
  membership.sight_firewall(now);
  hear_the_newcomer();
  EXPECT_TRUE(is_given_up_on());
}

TEST_F(TakenPort, AmidCrashesIsALossAsSoonAsTheRefusalIsDisputed) {
  witness.note_own_watch(2);
  membership.witness_exit(1, now);
  hear_the_newcomer();
  ASSERT_TRUE(view.disputed.contains(2));
  hear_the_newcomer();
  EXPECT_TRUE(is_given_up_on());
}

TEST(Witness, ANewcomerThatNeverReachedItsSuccessorsProvesNothingByRefusals) {
  const Roster roster = spread_roster(3);
  const Shape shape = roster.shape();
  View view{.refused = set_of({1, 2})};
  Witness{shape, 0}.testify(view, /*is_an_epoch_done=*/false, Time{});
  view.lost = view.condemned();
  EXPECT_EQ(view.lost, set_of({1, 2}));
  EXPECT_FALSE(has_quorum(view, roster, /*have_all_entered=*/true));
}

TEST(Witness, ExactlyOneOfAnyTwoHostsProcessesDialsTheirTether) {
  const Roster roster = spread_roster(9);
  for (Rank one = 0; one < roster.size(); ++one) {
    for (Rank other = 0; other < one; ++other) {
      EXPECT_NE(dials_tether(roster, one, other), dials_tether(roster, other, one));
    }
  }
}

}  // namespace
}  // namespace relay::test
