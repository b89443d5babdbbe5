#include "state/restore_plan.hpp"

#include <gtest/gtest.h>

#include <numeric>

namespace relay::state {
namespace {

/// Of a job of two, in which a commit's serial is also its number of phases.
Inventory::Commit held_by(Rank origin, std::uint64_t serial, std::size_t shards) {
  Inventory::Commit commit{{serial, serial, 2, 1, 0, {}, {}}, origin, std::vector<ShardId>(shards)};
  commit.manifest.pieces = {{.serial = serial}};
  std::iota(commit.shards.begin(), commit.shards.end(), 0);
  return commit;
}

constexpr std::size_t all = 2 * shards_per_part;

RestorePlan plan_for(const std::vector<Inventory>& by_rank) {
  return plan_restore(by_rank, std::nullopt, {std::vector<int>(by_rank.size())});
}

TEST(RestorePlan, TakesAWholeCommitThatNoSurvivorSawDone) {
  const RestorePlan plan = plan_for({{{held_by(0, 4, all), held_by(0, 5, all)}, 4}});
  EXPECT_EQ(plan.choice.manifest.serial, 5U);
}

TEST(RestorePlan, PassesOverACommitThatLacksAShardAndNeverUsesItsSerialAgain) {
  const RestorePlan plan = plan_for({{{held_by(0, 4, all), held_by(0, 5, all - 1)}, 4}});
  EXPECT_EQ(plan.choice.manifest.serial, 4U);
  EXPECT_EQ(plan.choice.next_serial, 6U);
}

TEST(RestorePlan, NeverGoesBackBeforeWhatOneSurvivorSawDone) {
  EXPECT_THROW(plan_for({{{held_by(0, 4, all)}, 4}, {{held_by(1, 5, all - 1)}, 5}}), Error);
}

TEST(RestorePlan, NeverStartsAfreshIfTheFirstCommitMayHaveBeenDoneForTheLost) {
  EXPECT_THROW(plan_for({{{held_by(0, 0, all - 1), held_by(0, 1, all - 1)}, 0}}), Error);
  EXPECT_EQ(plan_for({{{held_by(0, 0, all - 1)}, 0}}).choice.source, Source::nothing);
}

TEST(RestorePlan, TakesTheValuesOfAFirstStateThatIsNotWholeOnlyIfAPhaseMayHaveBegun) {
  Inventory::Commit first = held_by(0, 0, all - 1);
  EXPECT_EQ(plan_for({{{first}, 0}}).choice.source, Source::nothing);
  first.is_confirmed = true;
  EXPECT_EQ(plan_for({{{first}, 0}}).choice.source, Source::first_values);
}

TEST(RestorePlan, NewcomersAloneDoNotStartAfresh) {
  EXPECT_THROW(plan_for({{}, {}}), Error);
  EXPECT_EQ(plan_for({{}, {{}, 0}}).choice.source, Source::nothing);
}

TEST(RestorePlan, EachSurvivorDealsOutItsOwnShards) {
  const RestorePlan plan = plan_for({{{held_by(0, 4, all)}, 4}, {{held_by(1, 4, all)}, 4}});
  for (const Rank rank : {0, 1}) {
    ASSERT_EQ(plan.by_rank[rank].tasks.size(), shards_per_part);
    for (const auto& task : plan.by_rank[rank].tasks) {
      EXPECT_EQ(plan.choice.manifest.origin_of(task.shard), rank);
    }
  }
}

TEST(RestorePlan, KeepsTheFinishedSlicesOnlyWithTheCommitThatHasThem) {
  Inventory::Commit half = held_by(0, 0, all);
  half.manifest.half_done = {.slices = 9, .finished = {{0, 4}}};
  half.is_confirmed = true;
  EXPECT_EQ(plan_for({{{half}, 0}}).choice.half_done.slices_left(), 5U);
  half.shards.pop_back();
  const RestorePlan::Choice choice = plan_for({{{half}, 0}}).choice;
  EXPECT_EQ(choice.source, Source::first_values);
  EXPECT_TRUE(choice.half_done.empty());
}

}  // namespace
}  // namespace relay::state
