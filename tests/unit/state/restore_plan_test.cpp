#include "state/restore_plan.hpp"

#include <gtest/gtest.h>

#include <algorithm>

namespace relay::state {
namespace {

constexpr std::size_t all = 2 * shards_per_part;

/// Of a job of two, in which a commit's serial is also its number of phases.
HeldCommit held_by(Rank origin, std::uint64_t serial, std::size_t shards) {
  HeldCommit commit{{serial, serial, 2, 1, 0, {}, {}}, origin};
  commit.manifest.pieces = {{.serial = serial}};
  for (ShardId shard = 0; shard < shards; ++shard) commit.shards.emplace(shard, Bytes{});
  return commit;
}

struct Held {
  std::vector<HeldCommit> commits = {};
  std::optional<std::uint64_t> confirmed_phases = {};
};

RestorePlan plan_for(const std::vector<Held>& by_rank) {
  MergedReports reports;
  std::vector<Inventory> inventories;
  Censuses censuses;
  for (Rank rank = 0; rank < std::ssize(by_rank); ++rank) {
    Store store;
    store.confirmed_phases = by_rank[rank].confirmed_phases;
    for (const HeldCommit& commit : by_rank[rank].commits) {
      store.commits.emplace(commit.manifest.serial, commit);
      censuses[{0, commit.manifest.serial}].count_in(rank, split_among_planners(commit, 1).at(0));
    }
    inventories.push_back(take_inventory(store, {}, rank, reports));
  }
  report_census(censuses, reports);
  return plan_restore(inventories, summarize(inventories, reports), std::nullopt, {});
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
  HeldCommit first = held_by(0, 0, all - 1);
  EXPECT_EQ(plan_for({{{first}, 0}}).choice.source, Source::nothing);
  first.is_confirmed = true;
  EXPECT_EQ(plan_for({{{first}, 0}}).choice.source, Source::first_values);
}

TEST(RestorePlan, NewcomersAloneDoNotStartAfresh) {
  EXPECT_THROW(plan_for({{}, {}}), Error);
  EXPECT_EQ(plan_for({{}, {{}, 0}}).choice.source, Source::nothing);
}

TEST(RestorePlan, OthersDealOutOnlyTheShardsOfTheLost) {
  Census census;
  census.count_in(0, split_among_planners(held_by(1, 4, all), 1).at(0));
  const std::vector<ShardId> orphans = plan_repair(census, {}, {{0}, {0}}, 0).at(0).orphans;
  EXPECT_EQ(orphans.size(), shards_per_part);
  EXPECT_EQ(std::ranges::max(orphans), shards_per_part - 1);
}

TEST(RestorePlan, KeepsTheFinishedSlicesOnlyWithTheCommitThatHasThem) {
  HeldCommit half = held_by(0, 0, all);
  half.manifest.half_done = {.slices = 9, .finished = {{0, 4}}};
  half.is_confirmed = true;
  EXPECT_EQ(plan_for({{{half}, 0}}).choice.half_done.slices_left(), 5U);
  half.shards.erase(all - 1);
  const RestorePlan::Choice choice = plan_for({{{half}, 0}}).choice;
  EXPECT_EQ(choice.source, Source::first_values);
  EXPECT_TRUE(choice.half_done.empty());
}

}  // namespace
}  // namespace relay::state
