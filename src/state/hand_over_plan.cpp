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

/// Fills in the estate, which has only its lineage, and returns the bequests by rank.
std::vector<Bequest> plan_for(Estate& estate, std::span<const Holdings> by_rank,
                              std::span<const int> node_of_rank) {
  std::vector<Inventory> inventories(by_rank.size());
  std::vector<bool> is_heir(by_rank.size());
  for (std::size_t rank = 0; rank < by_rank.size(); ++rank) {
    const auto held =
        std::ranges::find(by_rank[rank].inventories, estate.lineage, &Inventory::lineage);
    if (held == by_rank[rank].inventories.end()) continue;
    inventories[rank] = *held;
    is_heir[rank] = !by_rank[rank].is_leaving;
    estate.setup = held->setup;
  }
  // A newcomer can't tell which of its Checkpoints any but the job's first will be.
  estate.goes_to_newcomers = static_cast<std::uint32_t>(estate.lineage) == 1 &&
                             std::count(is_heir.begin(), is_heir.end(), true) == 0;
  if (estate.goes_to_newcomers) {
    std::set<Claim> claims;
    for (std::size_t rank = 0; rank < by_rank.size(); ++rank) {
      is_heir[rank] = !by_rank[rank].is_leaving && by_rank[rank].is_new;
      claims.insert(inventories[rank].claims.begin(), inventories[rank].claims.end());
    }
    estate.claims.assign(claims.begin(), claims.end());
  }
  const int copies = estate.setup.copies;
  Heirs heirs{node_of_rank, std::move(is_heir)};
  estate.has_heirs = !heirs.empty();
  estate.confirmed_phases = most_confirmed(inventories);
  estate.first_state = latest_first_state(inventories);
  const Censuses censuses = take_census(inventories);
  const Census* const commit = newest_whole(censuses, estate.confirmed_phases);
  std::vector<Bequest> bequests(by_rank.size());
  if (commit == nullptr || heirs.empty()) return bequests;

  const Census& latest = latest_on(censuses, *commit);
  estate.manifest = commit->manifest;
  estate.is_confirmed = commit->is_confirmed;
  if (&latest != commit) estate.sequel = latest.manifest;
  RepairPlan repair = plan_repair(*commit, heirs, copies);
  RepairPlan of_sequel = &latest != commit ? plan_repair(latest, heirs, copies) : RepairPlan{};
  for (std::size_t rank = 0; rank < bequests.size(); ++rank) {
    Bequest& bequest = bequests[rank];
    bequest.repair = std::move(repair.by_rank[rank]);
    if (&latest != commit) bequest.repair_of_sequel = std::move(of_sequel.by_rank[rank]);
  }
  bequeath_salvage(latest, heirs, bequests);
  return bequests;
}

}  // namespace

HandOverPlan plan_hand_over(std::span<const Holdings> by_rank, std::span<const int> node_of_rank) {
  std::set<std::uint64_t> lineages;
  for (const Holdings& holdings : by_rank) {
    if (!holdings.is_leaving) continue;
    for (const Inventory& inventory : holdings.inventories) lineages.insert(inventory.lineage);
  }
  HandOverPlan plan;
  plan.by_rank.resize(by_rank.size());
  for (const std::uint64_t lineage : lineages) {
    Estate& estate = plan.estates.emplace_back(Estate{.lineage = lineage});
    std::vector<Bequest> bequests = plan_for(estate, by_rank, node_of_rank);
    for (std::size_t rank = 0; rank < by_rank.size(); ++rank) {
      plan.by_rank[rank].push_back(std::move(bequests[rank]));
    }
  }
  return plan;
}

}  // namespace relay::state
