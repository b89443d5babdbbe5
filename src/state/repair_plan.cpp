#include "state/repair_plan.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

#include "state/placement.hpp"

namespace relay::state {
namespace {

/// A block, and who is to get it.
using Need = std::pair<BlockId, Rank>;

/// Its members come first.
std::vector<BlockId> blocks_of(const Stripe& stripe) {
  std::vector<BlockId> blocks;
  for (const Stripe::Member& member : stripe.members) blocks.push_back({member.shard});
  for (std::uint32_t row = 0; row < stripe.rows; ++row) blocks.push_back(stripe.parity(row));
  return blocks;
}

std::vector<std::size_t> count_blocks_of_stripes(const Census& census, std::size_t job_size) {
  std::vector<std::size_t> by_rank(job_size);
  for (const auto& [name, stripe] : census.stripes) {
    for (const BlockId& block : blocks_of(stripe)) {
      for (const Rank holder : census.holders_of(block)) ++by_rank[holder];
    }
  }
  return by_rank;
}

class Planner {
 public:
  Planner(const Census& census, std::size_t job_size)
      : census_(census), plan_{std::vector<RepairOrders>(job_size), {}} {}

  /// Each block gets a node of its own. If there are too few, some members get all their copies
  /// instead, and so are never among those that the stripe has lost.
  void repair_stripe(const Stripe& stripe, Heirs& heirs, int copies) {
    const std::size_t nodes = heirs.node_count();
    const std::size_t members = stripe.members.size();
    const bool is_kept = nodes >= stripe.rows + 2;
    const std::size_t copied = is_kept ? members - std::min(members, nodes - stripe.rows) : members;
    std::vector<BlockId> blocks = blocks_of(stripe);
    put_cheapest_to_copy_first(std::span{blocks}.first(members));
    if (!is_kept) blocks.resize(members);
    const Rank rebuilder = start_rebuild_unless_held(stripe, blocks);

    std::vector<Need> needs;
    std::set<int> taken_nodes;
    for (const BlockId& block : std::span{blocks}.subspan(copied)) {
      keepers_[block] = heirs.keep_one(census_.holders_of(block), taken_nodes);
      if (keepers_[block] == nobody) needs.emplace_back(block, nobody);
    }
    for (auto& [block, heir] : needs) keepers_[block] = heir = heirs.add_one(taken_nodes);
    for (const BlockId& block : std::span{blocks}.first(copied)) {
      if (!is_held(block)) needs.emplace_back(block, rebuilder);
      const auto holders = is_held(block) ? census_.holders_of(block) : std::span{&rebuilder, 1};
      for (const Rank heir : heirs.top_up(holders, copies + 1)) needs.emplace_back(block, heir);
    }
    supply(stripe, rebuilder, std::move(needs));
  }

  void rebuild_members(const Stripe& stripe) {
    std::vector<BlockId> members = blocks_of(stripe);
    members.resize(stripe.members.size());
    supply(stripe, start_rebuild_unless_held(stripe, members), {});
  }

  void copy(const Need& need, const Stripe& stripe) {
    const auto load_of = [&](Rank rank) { return plan_.by_rank[rank].deliveries.size(); };
    const Rank source = std::ranges::min(census_.holders_of(need.first), {}, load_of);
    plan_.by_rank[source].deliveries.push_back(announce(need, stripe));
  }

  void drop_other_parity() {
    for (const auto& [block, holders] : census_.parity_holders) {
      const auto keeper = keepers_.find(block);
      for (const Rank holder : holders) {
        if (keeper != keepers_.end() && keeper->second == holder) continue;
        plan_.by_rank[holder].surplus.push_back(block);
      }
    }
  }

  RepairPlan take_plan() { return std::move(plan_); }

 private:
  bool is_held(const BlockId& block) const { return !census_.holders_of(block).empty(); }

  RepairOrders::Delivery announce(const Need& need, const Stripe& stripe) {
    std::vector<RepairOrders::Arrival>& arrivals = plan_.by_rank[need.second].arrivals;
    arrivals.push_back({need.first, stripe});
    return {need.first, need.second, arrivals.size() - 1};
  }

  /// Those that have copies already, then the lost, and then the others in turn.
  void put_cheapest_to_copy_first(std::span<BlockId> members) {
    std::rotate(members.begin(), members.begin() + turn_++ % std::ssize(members), members.end());
    std::ranges::stable_sort(members, {}, [&](const BlockId& block) {
      const std::size_t holders = census_.holders_of(block).size();
      return holders > 1 ? 0 : holders + 1;
    });
  }

  /// A rebuilder can make any block. It also gets the lost shards itself, so as to deal them out.
  void supply(const Stripe& stripe, Rank rebuilder, std::vector<Need> needs) {
    if (rebuilder == nobody) {
      for (const Need& need : needs) copy(need, stripe);
      return;
    }
    RepairOrders& orders = plan_.by_rank[rebuilder];
    for (const Stripe::Member& member : stripe.members) {
      const Need own{{member.shard}, rebuilder};
      if (is_held(own.first)) continue;
      plan_.rebuilders[member.shard] = rebuilder;
      if (std::ranges::count(needs, own) > 0) continue;
      needs.push_back(own);
      orders.surplus.push_back(own.first);
    }
    for (const Need& need : needs) orders.rebuilds.back().outputs.push_back(announce(need, stripe));
  }

  /// It falls to a holder of an input. The heirs may all be on one node, whose link would be slow.
  Rank start_rebuild_unless_held(const Stripe& stripe, std::span<const BlockId> wanted) {
    if (std::ranges::all_of(wanted, [&](const BlockId& block) { return is_held(block); })) {
      return nobody;
    }
    std::vector<BlockId> inputs = blocks_of(stripe);
    std::erase_if(inputs, [&](const BlockId& block) { return !is_held(block); });
    inputs.resize(stripe.members.size());
    std::vector<Rank> sources(inputs.size());
    std::ranges::transform(inputs, sources.begin(),
                           [&](const BlockId& block) { return census_.holders_of(block).front(); });
    const auto load_of = [&](Rank rank) { return plan_.by_rank[rank].rebuilds.size(); };
    const Rank rebuilder = std::ranges::min(sources, {}, load_of);
    for (std::uint32_t input = 0; input < inputs.size(); ++input) {
      plan_.by_rank[sources[input]].contributions.push_back(
          {inputs[input], rebuilder, static_cast<std::uint32_t>(load_of(rebuilder)), input,
           stripe.chunks()});
    }
    plan_.by_rank[rebuilder].rebuilds.push_back({stripe, inputs});
    return rebuilder;
  }

  const Census& census_;
  RepairPlan plan_;
  std::map<BlockId, Rank> keepers_;
  std::ptrdiff_t turn_ = 0;
};

}  // namespace

Heirs::Heirs(std::span<const int> node_of_rank, std::span<const int> launcher_of_rank,
             std::vector<bool> is_heir)
    : node_of_(node_of_rank.begin(), node_of_rank.end()),
      launcher_of_(launcher_of_rank.begin(), launcher_of_rank.end()),
      is_heir_(std::move(is_heir)) {
  std::set<int> nodes;
  std::set<int> launchers;
  for (const Rank rank : order_makers(node_of_)) {
    if (!is_heir_[rank]) continue;
    in_turn_.push_back(rank);
    nodes.insert(node_of_[rank]);
    launchers.insert(launcher_of_[rank]);
  }
  node_count_ = nodes.size();
  launcher_count_ = launchers.size();
  if (node_count_ == 1) {
    node_of_ = launcher_of_;
    node_count_ = launcher_count_;
  }
  if (node_count_ == 1) {
    std::iota(node_of_.begin(), node_of_.end(), 0);
    node_count_ = in_turn_.size();
  }
}

std::vector<Rank> Heirs::top_up(std::span<const Rank> holders, std::size_t wanted) {
  std::vector<Rank>& ranks = ranks_counted_;
  std::vector<int>& nodes = nodes_counted_;
  std::vector<int>& launchers = launchers_counted_;
  ranks.clear();
  nodes.clear();
  launchers.clear();
  const auto has_node_of = [&](Rank rank) { return std::ranges::count(nodes, node_of_[rank]) > 0; };
  const auto has_launcher_of = [&](Rank rank) {
    return std::ranges::count(launchers, launcher_of_[rank]) > 0;
  };
  const auto count_in = [&](Rank rank) {
    ranks.push_back(rank);
    if (!has_node_of(rank)) nodes.push_back(node_of_[rank]);
    if (!has_launcher_of(rank)) launchers.push_back(launcher_of_[rank]);
  };
  for (const Rank rank : holders) {
    if (is_heir_[rank]) count_in(rank);
  }
  std::vector<Rank> added;
  while (true) {
    const bool lacks_a_node = nodes.size() < std::min(wanted, node_count_);
    const bool lacks_a_launcher = launchers.size() < std::min(wanted, launcher_count_);
    if (!lacks_a_node && !lacks_a_launcher && ranks.size() >= std::min(wanted, in_turn_.size()))
      return added;
    const Rank rank = next();
    if (lacks_a_node ? has_node_of(rank) : lacks_a_launcher && has_launcher_of(rank)) continue;
    if (std::ranges::count(ranks, rank) > 0) continue;
    count_in(rank);
    added.push_back(rank);
  }
}

Rank Heirs::keep_one(std::span<const Rank> holders, std::set<int>& taken_nodes) const {
  for (const Rank rank : holders) {
    if (is_heir_[rank] && taken_nodes.insert(node_of_[rank]).second) return rank;
  }
  return nobody;
}

void Heirs::favour_the_empty(std::span<const std::size_t> blocks_by_rank) {
  std::vector<Rank> empty = in_turn_;
  std::erase_if(empty, [&](Rank rank) { return blocks_by_rank[rank] > 0; });
  if (empty.size() == job_size()) return;
  const std::size_t blocks = std::reduce(blocks_by_rank.begin(), blocks_by_rank.end());
  for (std::size_t room = blocks / (job_size() - empty.size()); room > 0; --room) {
    favoured_.insert(favoured_.end(), empty.begin(), empty.end());
  }
}

Rank Heirs::add_one(std::set<int>& taken_nodes) {
  for (auto place = favoured_.begin(); place != favoured_.end(); ++place) {
    const Rank rank = *place;
    if (!taken_nodes.insert(node_of_[rank]).second) continue;
    favoured_.erase(place);
    return rank;
  }
  while (true) {
    const Rank rank = next();
    if (taken_nodes.insert(node_of_[rank]).second) return rank;
  }
}

RepairPlan plan_repair(const Census& census, Heirs& heirs, int copies) {
  Planner planner{census, heirs.job_size()};
  if (!census.stripes.empty())
    heirs.favour_the_empty(count_blocks_of_stripes(census, heirs.job_size()));
  for (const auto& [name, stripe] : census.stripes) planner.repair_stripe(stripe, heirs, copies);
  planner.drop_other_parity();
  for (ShardId shard = 0; shard < census.manifest.shard_count(); ++shard) {
    if (census.is_in_stripe[shard]) continue;
    for (const Rank heir : heirs.top_up(census.shard_holders[shard], copies + 1)) {
      planner.copy({{shard}, heir}, {});
    }
  }
  return planner.take_plan();
}

RepairPlan plan_rebuilding(const Census& census, std::size_t job_size) {
  Planner planner{census, job_size};
  for (const auto& [name, stripe] : census.stripes) planner.rebuild_members(stripe);
  return planner.take_plan();
}

}  // namespace relay::state
