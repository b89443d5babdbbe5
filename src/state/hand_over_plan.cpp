#include "state/hand_over_plan.hpp"

#include <algorithm>
#include <set>
#include <utility>

namespace relay::state {
namespace {

/// A salvaged part goes whole, to one heir. If that is lost, the phase makes it again.
void bequeath_salvage(const Census& latest, Heirs& heirs, std::span<Bequest> by_rank) {
  const Manifest& manifest = latest.manifest;
  for (const auto& [origin, part] : latest.salvaged) {
    for (const Rank heir : heirs.top_up(part.holders, 1)) {
      by_rank[heir].salvaged.push_back(part.salvage);
      for (const std::size_t container :
           {part.salvage.progress.container, manifest.containers - 1}) {
        const ShardId first = manifest.first_shard(origin, container);
        for (ShardId shard = first; shard < first + shards_per_part; ++shard) {
          by_rank[part.holders.front()].to_send.push_back({shard, heir});
        }
      }
    }
  }
}

/// By rank.
std::vector<Bequest> plan_for(std::uint64_t lineage, std::span<const Holdings> by_rank,
                              std::span<const int> node_of_rank) {
  Bequest common{.lineage = lineage};
  std::vector<Inventory> inventories(by_rank.size());
  std::vector<bool> is_heir(by_rank.size());
  int copies = 0;
  for (std::size_t rank = 0; rank < by_rank.size(); ++rank) {
    const auto held = std::ranges::find(by_rank[rank].inventories, lineage, &Inventory::lineage);
    if (held == by_rank[rank].inventories.end()) continue;
    inventories[rank] = *held;
    is_heir[rank] = !by_rank[rank].is_leaving;
    copies = held->setup.copies;
  }
  Heirs heirs{node_of_rank, std::move(is_heir)};
  common.has_heirs = !heirs.empty();
  common.confirmed_phases = most_confirmed(inventories);
  common.first_state = latest_first_state(inventories);
  const Censuses censuses = take_census(inventories);
  const Census* const commit = newest_whole(censuses, common.confirmed_phases);
  std::vector<Bequest> bequests(by_rank.size(), common);
  if (commit == nullptr || heirs.empty()) return bequests;

  const Census& latest = latest_on(censuses, *commit);
  RepairPlan repair = plan_repair(*commit, heirs, copies);
  RepairPlan of_sequel = &latest != commit ? plan_repair(latest, heirs, copies) : RepairPlan{};
  for (std::size_t rank = 0; rank < bequests.size(); ++rank) {
    Bequest& bequest = bequests[rank];
    bequest.manifest = commit->manifest;
    bequest.is_confirmed = commit->is_confirmed;
    bequest.repair = std::move(repair.by_rank[rank]);
    if (&latest == commit) continue;
    bequest.sequel = latest.manifest;
    bequest.repair_of_sequel = std::move(of_sequel.by_rank[rank]);
  }
  bequeath_salvage(latest, heirs, bequests);
  return bequests;
}

}  // namespace

std::vector<std::vector<Bequest>> plan_hand_over(std::span<const Holdings> by_rank,
                                                 std::span<const int> node_of_rank) {
  std::set<std::uint64_t> lineages;
  for (const Holdings& holdings : by_rank) {
    if (!holdings.is_leaving) continue;
    for (const Inventory& inventory : holdings.inventories) lineages.insert(inventory.lineage);
  }
  std::vector<std::vector<Bequest>> plan(by_rank.size());
  for (const std::uint64_t lineage : lineages) {
    std::vector<Bequest> bequests = plan_for(lineage, by_rank, node_of_rank);
    for (std::size_t rank = 0; rank < plan.size(); ++rank) {
      plan[rank].push_back(std::move(bequests[rank]));
    }
  }
  return plan;
}

}  // namespace relay::state
