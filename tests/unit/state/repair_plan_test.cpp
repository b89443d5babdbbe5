#include "state/repair_plan.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "state/inventory.hpp"
#include "state/stripe_placement.hpp"

namespace relay::state {
namespace {

/// What the processes of a job hold after a commit of one piece with parity.
std::vector<HeldCommit> commit_in(const std::vector<int>& node_of) {
  Manifest manifest{1, 1, static_cast<Rank>(node_of.size()), 1, 0, {}, {}};
  manifest.pieces = {{.serial = 1}};
  std::vector<HeldCommit> by_rank;
  std::map<ShardId, std::pair<Stripe, std::vector<Rank>>> stripes;
  for (Rank rank = 0; rank < manifest.ranks; ++rank) {
    HeldCommit& held = by_rank.emplace_back(HeldCommit{manifest, rank});
    ShardId id = manifest.first_shard(rank, 0);
    for (const StripeSeat& seat : place_stripes(node_of, rank, default_copies).seats) {
      const ShardId name = manifest.first_shard(seat.first_origin, 0) + seat.first_shard;
      auto& [stripe, holders] = stripes[name];
      holders = seat.holders;
      stripe.name = held.stripe_of[id] = name;
      stripe.rows = holders.size();
      stripe.members.push_back({id, seat.column, 100'000, ~id});
      held.shards.emplace(id++, Bytes{});
    }
  }
  for (const auto& [name, placed] : stripes) {
    const auto& [stripe, holders] = placed;
    for (std::uint32_t row = 0; row < stripe.rows; ++row)
      by_rank[holders[row]].parities.emplace(stripe.parity(row), Parity{stripe, FrozenBytes{{}}});
  }
  return by_rank;
}

struct Costs {
  bool is_whole = false;
  std::size_t bytes_for_rank_0 = 0;
  std::size_t most_bytes_for_a_planner = 0;
  /// In blocks, by node.
  std::vector<std::size_t> sent;
  std::vector<std::size_t> received;
};

/// The last node is lost, or else it leaves and is slow.
Costs costs_of_a_repair(int nodes, int each, bool is_lost = true) {
  std::vector<int> node_of;
  for (int node = 0; node < nodes; ++node) node_of.insert(node_of.end(), each, node);
  const std::vector<HeldCommit> held = commit_in(node_of);
  const Rank left = (nodes - 1) * each;
  RepairTerms terms{/*restores_redundancy=*/true, default_copies};
  if (is_lost) node_of.resize(left);
  const auto size = static_cast<Rank>(node_of.size());
  for (Rank rank = left; rank < size; ++rank) terms.non_heirs.push_back(rank);
  terms.slow_ranks = terms.non_heirs;

  Costs costs{.sent = std::vector<std::size_t>(nodes), .received = std::vector<std::size_t>(nodes)};
  std::vector<Censuses> censuses(size);
  std::vector<std::size_t> bytes(size);
  for (Rank rank = 0; rank < size; ++rank) {
    for (const auto& [planner, list] : split_among_planners(held[rank], size)) {
      censuses[planner][{0, 1}].count_in(rank, list);
      bytes[planner] += list.size();
    }
  }
  costs.most_bytes_for_a_planner = std::ranges::max(bytes);

  MergedReports all;
  for (Rank rank = 0; rank < size; ++rank) {
    for (auto& [id, census] : censuses[rank]) {
      census.find_stripes();
      for (const auto& [doer, orders] : plan_repair(census, terms, {node_of, node_of}, rank)) {
        costs.sent[node_of[doer]] += orders.contributions.size() + orders.deliveries.size();
        for (const auto& rebuild : orders.rebuilds)
          costs.received[node_of[doer]] += rebuild.inputs.size();
      }
    }
    Store store;
    store.commits.emplace(1, held[rank]);
    MergedReports own;
    report_census(censuses[rank], own);
    own.set_own(detail::encode(take_inventory(store, {}, rank, own)));
    all.append(own.encode());
  }
  costs.bytes_for_rank_0 = all.encode().size();
  costs.is_whole = summarize(all.by_rank<Inventory>(), all).commits.at(1).is_whole;
  return costs;
}

/// The busiest link's blocks, over the shards of a node.
double share_of_a_repair(int nodes, int each) {
  const Costs costs = costs_of_a_repair(nodes, each);
  EXPECT_TRUE(costs.is_whole);
  const std::size_t most = std::max(std::ranges::max(costs.sent), std::ranges::max(costs.received));
  return static_cast<double>(most) / static_cast<double>(each * shards_per_part);
}

TEST(RepairPlan, ALossCostsEachLinkAboutOneCommitInAJobOfAnySize) {
  EXPECT_LT(share_of_a_repair(16, 4), 1.2);
  EXPECT_LT(share_of_a_repair(32, 4), 1.15);
  EXPECT_LT(share_of_a_repair(240, 4), 1.05);
}

TEST(RepairPlan, NeitherRank0NorAPlannerHearsMoreInALargerJob) {
  const Costs small = costs_of_a_repair(32, 4);
  const Costs large = costs_of_a_repair(180, 4);
  EXPECT_LT(large.bytes_for_rank_0, small.bytes_for_rank_0 + 16);
  EXPECT_LT(large.most_bytes_for_a_planner, small.most_bytes_for_a_planner * 2);
}

TEST(RepairPlan, ASlowLeaverSendsNothingThatParityCanGive) {
  const Costs costs = costs_of_a_repair(8, 2, /*is_lost=*/false);
  EXPECT_EQ(costs.sent.back(), 0U);
  EXPECT_EQ(costs.received.back(), 0U);
  EXPECT_GT(costs.sent.front(), 0U);
}

}  // namespace
}  // namespace relay::state
