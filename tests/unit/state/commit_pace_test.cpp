#include "state/commit_pace.hpp"

#include <gtest/gtest.h>

#include <chrono>

namespace relay::state {
namespace {

using namespace std::chrono_literals;

TEST(CommitPace, OneLossMakesOnlyCheapCommitsFrequent) {
  LossRate losses;
  losses.add_work(6s);
  EXPECT_EQ(losses.work_between_commits(300ms), 4800ms);
  losses.note_loss();
  EXPECT_LT(losses.work_between_commits(300ms), 2s);
  EXPECT_EQ(losses.work_between_commits(5s), 20s);
}

TEST(CommitPace, ACommitFitsBetweenLossesThatKeepComing) {
  LossRate losses;
  for (int loss = 0; loss < 2; ++loss) {
    losses.add_work(6s);
    losses.note_loss();
  }
  for (const Duration cost : {1ms, 200ms, 3000ms})
    EXPECT_LT(losses.work_between_commits(cost) + cost, 6s);
  losses.add_work(1h);
  EXPECT_EQ(losses.work_between_commits(2s), 32s);
}

TEST(CommitPace, TheCostFollowsAGrowingStateAndKeepsWhatNoTrialSees) {
  CommitCost cost;
  cost.note_trial(10ms, 0ms);
  EXPECT_EQ(cost.expected(), 320ms);
  cost.note_commit(5s);
  cost.note_trial(1ms, 0ms);
  EXPECT_EQ(cost.expected(), 5s);
  cost.note_trial(110ms, 0ms);
  EXPECT_EQ(cost.expected(), 8200ms);
}

}  // namespace
}  // namespace relay::state
