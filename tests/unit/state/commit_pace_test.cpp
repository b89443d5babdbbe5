#include "state/commit_pace.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <chrono>

namespace relay::state {
namespace {

using namespace std::chrono_literals;

TEST(CommitPace, ALeaverAwaitsTheEndOfAPhaseOnlyWhileThatFitsIntoItsWait) {
  CommitPace pace{{.likely_cost = 4s, .notice_wait = 15s}, {}};
  pace.note_stop({.work = 5s, .work_left = 8s, .has_notice = true, .age_of_notice = 1s});
  EXPECT_TRUE(pace.is_end_worth_awaiting());
  EXPECT_EQ(pace.choose(), CommitPace::Saving::none);
  EXPECT_TRUE(pace.is_end_worth_awaiting(/*left=*/1s, /*age_of_notice=*/9s));
  EXPECT_FALSE(pace.is_end_worth_awaiting(/*left=*/1s, /*age_of_notice=*/11s));
  pace.note_stop({.work = 11s, .work_left = 1s, .has_notice = true, .age_of_notice = 12s});
  EXPECT_EQ(pace.choose(), CommitPace::Saving::commit);
}

TEST(CommitPace, OneLossMakesOnlyCheapCommitsFrequent) {
  LossRate losses;
  losses.add_work(6s);
  EXPECT_EQ(losses.work_between_savings(150ms), 2400ms);
  losses.note_loss();
  EXPECT_LT(losses.work_between_savings(150ms), 2s);
  EXPECT_EQ(losses.work_between_savings(5s), 60s);
}

TEST(CommitPace, TwoLossesInQuickSuccessionCountAsOne) {
  LossRate losses;
  for (const Duration work : {20s, 2s}) {
    losses.add_work(work);
    losses.note_loss();
  }
  EXPECT_EQ(losses.work_between_savings(2s), 24s);
  losses.add_work(2s);
  losses.note_loss();
  EXPECT_LT(losses.work_between_savings(2s), 2s);
}

TEST(CommitPace, ACommitFitsBetweenLossesThatKeepComing) {
  LossRate losses;
  for (int loss = 0; loss < 2; ++loss) {
    losses.add_work(6s);
    losses.note_loss();
  }
  for (const Duration cost : {1ms, 200ms, 3000ms})
    EXPECT_LT(losses.work_between_savings(cost) + cost, 6s);
  losses.add_work(1h);
  EXPECT_EQ(losses.work_between_savings(2s), 32s);
}

/// Dealing again costs 5 s: two usual slices, and twice a stop.
bool deals_again(CommitPace::Lag lag) {
  lag.usual_slice = 1s;
  return CommitPace{{.likely_waiting = 1500ms}, {}}.pays_to_deal_again(lag);
}

TEST(CommitPace, AStragglerThatHasSpedUpKeepsItsSlices) {
  EXPECT_TRUE(deals_again({.own_slice = 2s, .waited = 6s, .made = 3, .left = 4}));
  EXPECT_FALSE(deals_again({.own_slice = 2s, .waited = 6s, .made = 6, .left = 4}));
  EXPECT_FALSE(deals_again({.own_slice = 9s, .waited = 0s, .made = 0, .left = 9}));
}

TEST(CommitPace, OneSliceThatWasHeldUpMakesNoStraggler) {
  EXPECT_FALSE(deals_again({.own_slice = 1s, .waited = 6s, .made = 1, .left = 4}));
}

TEST(CommitPace, OnlyAProcessThatIsVeryFarBehindGivesUpAtOnce) {
  EXPECT_FALSE(deals_again({.own_slice = 2s, .waited = 2s, .made = 1, .left = 4}));
  EXPECT_TRUE(deals_again({.own_slice = 2s, .waited = 2s, .made = 1, .left = 7}));
}

TEST(CommitPace, AStopThatAnotherHasCausedIsFree) {
  CommitPace::Lag lag{.own_slice = 2s, .waited = 6s, .made = 3, .left = 2};
  EXPECT_FALSE(deals_again(lag));
  lag.is_stop_certain = true;
  EXPECT_TRUE(deals_again(lag));
}

struct Savings {
  int commits = 0;
  int snapshots = 0;
  Duration cost{};
};

Savings savings_in(Duration phase, Duration commit_cost, Duration snapshot_cost) {
  CommitPace pace{{.can_take_snapshots = true}, {}};
  Savings savings;
  for (Duration work = pace.time_to_next_stop(); work < phase; work = pace.time_to_next_stop()) {
    phase -= work;
    pace.note_stop({.work = work, .snapshot_cost = snapshot_cost});
    if (pace.wants_a_trial()) pace.note_trial(commit_cost);
    const CommitPace::Saving saving = pace.choose();
    savings.commits += saving == CommitPace::Saving::commit ? 1 : 0;
    savings.snapshots += saving == CommitPace::Saving::snapshot ? 1 : 0;
  }
  savings.cost = savings.commits * commit_cost + savings.snapshots * snapshot_cost;
  return savings;
}

TEST(CommitPace, SavingsAddAboutAFourteenthToACalmPhase) {
  for (const Duration commit_cost : {1ms, 100ms, 500ms, 2000ms, 60'000ms}) {
    const Savings savings = savings_in(2h, commit_cost, std::min<Duration>(commit_cost / 2, 100ms));
    EXPECT_GT(savings.commits, 0);
    EXPECT_LT(savings.cost, 7200s / 13);
  }
}

TEST(CommitPace, APhaseTooShortForACommitTakesSnapshots) {
  const Savings savings = savings_in(100s, 20s, 200ms);
  EXPECT_EQ(savings.commits, 0);
  EXPECT_GT(savings.snapshots, 10);
  EXPECT_EQ(savings_in(100s, 200ms, 100ms).snapshots, 0);
}

TEST(CommitPace, NoStopIsPlannedShortlyBeforeTheEnd) {
  const auto next_stop = [](Duration work_left) {
    CommitPace pace{{.likely_cost = 1s}, {}};
    pace.note_stop({.work_left = work_left});
    return pace.time_to_next_stop();
  };
  EXPECT_EQ(next_stop(60s), 16s);
  EXPECT_GT(next_stop(20s), 20s);
}

TEST(CommitPace, TheSnapshotsThatAPhasePaysForAreEvenlySpread) {
  const auto next_stop = [](Duration work_left) {
    CommitPace pace{{.likely_cost = 100s, .can_take_snapshots = true}, {}};
    pace.note_stop({.waiting = 500ms, .snapshot_cost = 500ms, .work_left = work_left});
    return pace.time_to_next_stop();
  };
  EXPECT_GT(next_stop(19s), 19s);
  EXPECT_EQ(next_stop(22s), 11s);
  EXPECT_EQ(next_stop(45s), 15s);
}

TEST(CommitPace, APhaseThatCannotPayForAStopMakesNone) {
  const CommitPace pace{{.can_take_snapshots = true, .likely_waiting = 2s}, {}};
  ASSERT_TRUE(pace.needs_a_forecast());
  EXPECT_GT(pace.work_before_first_stop({1s, 30}), 80s);
  EXPECT_EQ(pace.work_before_first_stop({1s, 60}), 30s);
  EXPECT_LT(pace.work_before_first_stop({1s, 6000}), 47s);
  EXPECT_EQ(pace.work_before_first_stop({1h, 4}), 5min);
}

TEST(CommitPace, FullBuffersMakeAStopDearerAmongManyNodes) {
  const CommitPace pace{{.can_take_snapshots = true, .likely_waiting = 500ms}, {}};
  EXPECT_LT(pace.work_before_first_stop({2s, 20, 6s, 8}), 40s);
  EXPECT_GT(pace.work_before_first_stop({2s, 20, 6s, 256}), 40s);
}

TEST(CommitPace, SlicesThatWereDearToReplayAreCommittedAtOnce) {
  CommitPace pace{{.can_take_snapshots = true}, {}};
  pace.go_on_from({.uncommitted = 5s, .commit_cost = 1s, .work_left = 5s}, 4s);
  ASSERT_TRUE(pace.was_replay_dear());
  pace.note_stop({});
  EXPECT_EQ(pace.choose(), CommitPace::Saving::commit);
  EXPECT_FALSE(pace.was_replay_dear());
}

TEST(CommitPace, AReplayGoesOnAtThePaceOfItsSnapshot) {
  CommitPace before{{.can_take_snapshots = true}, {}};
  before.note_stop({.work = 30s, .waiting = 1s, .snapshot_cost = 1s, .work_left = 90s});
  before.note_trial(20s);
  ASSERT_EQ(before.choose(), CommitPace::Saving::snapshot);
  CommitPace after{{.can_take_snapshots = true}, {}};
  after.go_on_from(before.figures(), 5s);
  EXPECT_EQ(after.time_to_next_stop(), before.time_to_next_stop());
}

TEST(CommitPace, TheCostFollowsAGrowingStateAndKeepsWhatNoTrialSees) {
  CommitCost cost;
  cost.note_trial(10ms, 0ms, 32);
  EXPECT_EQ(cost.expected(), 320ms);
  cost.note_commit(5s);
  cost.note_trial(1ms, 0ms, 32);
  EXPECT_EQ(cost.expected(), 5s);
  cost.note_trial(110ms, 0ms, 32);
  EXPECT_EQ(cost.expected(), 8200ms);
}

}  // namespace
}  // namespace relay::state
