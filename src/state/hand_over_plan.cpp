#include "state/hand_over_plan.hpp"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "state/placement.hpp"

namespace relay::state {
namespace {

/// The processes that stay and have the Store. They take turns.
class Heirs {
 public:
  Heirs(std::span<const int> node_of_rank, std::vector<bool> is_heir)
      : node_of_(node_of_rank), is_heir_(std::move(is_heir)) {
    std::set<int> nodes;
    for (const Rank rank : order_makers(node_of_)) {
      if (!is_heir_[rank]) continue;
      in_turn_.push_back(rank);
      nodes.insert(node_of_[rank]);
    }
    node_count_ = nodes.size();
  }

  bool empty() const { return in_turn_.empty(); }

  /// Those to add, so that as many heirs as are wanted hold something, on as many nodes as can be.
  std::vector<Rank> top_up(std::span<const Rank> holders, std::size_t wanted) {
    std::set<Rank> ranks;
    std::set<int> nodes;
    const auto count_in = [&](Rank rank) {
      ranks.insert(rank);
      nodes.insert(node_of_[rank]);
    };
    for (const Rank rank : holders) {
      if (is_heir_[rank]) count_in(rank);
    }
    std::vector<Rank> added;
    while (true) {
      const bool lacks_a_node = nodes.size() < std::min(wanted, node_count_);
      if (!lacks_a_node && ranks.size() >= std::min(wanted, in_turn_.size())) return added;
      const Rank rank = in_turn_[turn_++ % in_turn_.size()];
      if (lacks_a_node ? nodes.contains(node_of_[rank]) : ranks.contains(rank)) continue;
      count_in(rank);
      added.push_back(rank);
    }
  }

 private:
  std::span<const int> node_of_;
  std::vector<bool> is_heir_;
  std::vector<Rank> in_turn_;
  std::size_t node_count_ = 0;
  std::size_t turn_ = 0;
};

/// Who holds what one process saved.
struct Part {
  /// By shard of the part: those that have it as it was committed.
  std::vector<std::vector<Rank>> plain;
  /// Those that have all of it as it was salvaged.
  std::vector<Rank> salvagers;
  Salvage salvage;
};

/// By origin.
std::vector<Part> find_parts(std::span<const Inventory> by_rank, const Manifest& manifest) {
  std::vector<Part> parts(manifest.ranks);
  for (Part& part : parts) part.plain.resize(manifest.shards_per_rank());
  for (Rank rank = 0; rank < std::ssize(by_rank); ++rank) {
    for (const Inventory::Commit& held : by_rank[rank].commits) {
      if (held.manifest.serial != manifest.serial) continue;
      for (const Salvage& salvage : held.salvaged) {
        parts[salvage.origin].salvagers.push_back(rank);
        parts[salvage.origin].salvage = salvage;
      }
      for (const ShardId shard : held.shards) {
        const Rank origin = manifest.origin_of(shard);
        if (held.has_salvaged(origin)) continue;
        parts[origin].plain[shard % manifest.shards_per_rank()].push_back(rank);
      }
    }
  }
  return parts;
}

/// A salvaged part goes whole, since its shards don't mix with the plain ones. It needs one heir to
/// keep the phase's progress, and more only if it is the last form of some shard.
void bequeath(Part& part, ShardId first_shard, Heirs& heirs, std::size_t wanted,
              std::span<Bequest> by_rank) {
  if (!part.salvagers.empty()) {
    const bool is_last_form = std::ranges::any_of(part.plain, &std::vector<Rank>::empty);
    for (const Rank heir : heirs.top_up(part.salvagers, is_last_form ? wanted : 1)) {
      for (std::size_t place = 0; place < part.plain.size(); ++place) {
        by_rank[part.salvagers.front()].to_send.push_back({first_shard + place, heir});
      }
      by_rank[heir].salvaged.push_back(part.salvage);
      part.salvagers.push_back(heir);
    }
  }
  for (std::size_t place = 0; place < part.plain.size(); ++place) {
    const std::vector<Rank>& sources = part.plain[place];
    if (sources.empty()) continue;
    std::vector<Rank> holders = sources;
    holders.insert(holders.end(), part.salvagers.begin(), part.salvagers.end());
    for (const Rank heir : heirs.top_up(holders, wanted)) {
      by_rank[sources[place % sources.size()]].to_send.push_back({first_shard + place, heir});
    }
  }
}

/// By rank.
std::vector<Bequest> plan_for(std::uint64_t lineage, std::span<const Holdings> by_rank,
                              std::span<const int> node_of_rank) {
  Bequest common{.lineage = lineage};
  std::vector<Inventory> inventories(by_rank.size());
  std::vector<bool> is_heir(by_rank.size());
  std::size_t copies = 0;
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
  const std::optional<WholeCommit> chosen = newest_in_memory(inventories);
  if (chosen) {
    common.manifest = chosen->manifest;
    common.is_confirmed = chosen->is_confirmed;
  }

  std::vector<Bequest> bequests(by_rank.size(), common);
  if (!chosen || heirs.empty()) return bequests;
  std::vector<Part> parts = find_parts(inventories, common.manifest);
  for (Rank origin = 0; origin < common.manifest.ranks; ++origin) {
    bequeath(parts[origin], common.manifest.first_shard(origin, 0), heirs, copies + 1, bequests);
  }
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
