#include "state/repair_plan.hpp"

#include <algorithm>
#include <optional>
#include <utility>

#include "relay/updates/key.hpp"
#include "state/heirs.hpp"

namespace relay::state {
namespace {

/// A block, and who is to get it.
using Need = std::pair<BlockId, Rank>;

/// A number has the planner's rank above these.
constexpr int counter_bits = 28;

/// Its members come first.
std::vector<BlockId> blocks_of(const Stripe& stripe) {
  std::vector<BlockId> blocks;
  for (const Stripe::Member& member : stripe.members) blocks.push_back({member.shard});
  for (std::uint32_t row = 0; row < stripe.rows; ++row) blocks.push_back(stripe.parity(row));
  return blocks;
}

std::vector<bool> all_but(std::span<const Rank> ranks, std::size_t job_size) {
  std::vector<bool> by_rank(job_size, true);
  for (const Rank rank : ranks) by_rank.at(rank) = false;
  return by_rank;
}

class Planner {
 public:
  Planner(const Census& census, const RepairTerms& terms, const FailureDomains& domains, Rank self)
      : census_(census),
        terms_(terms),
        heirs_(domains.wide, domains.narrow, all_but(terms.non_heirs, domains.wide.size()),
               terms.copies, self),
        next_number_(static_cast<std::uint64_t>(self) << counter_bits) {}

  std::map<Rank, RepairOrders> plan() {
    if (terms_.restores_redundancy) {
      heirs_.favour(terms_.ranks_without_blocks, count_blocks_of_stripes());
      for (const auto& [name, stripe] : census_.stripes) repair_stripe(stripe);
      drop_other_parity();
      top_up_copies();
    } else {
      for (const auto& [name, stripe] : census_.stripes) rebuild_members(stripe);
    }
    for (const auto& [id, shard] : census_.by_shard) {
      if (shard.is_with_its_origin || shard.holders.empty()) continue;
      orders_[shard.holders[detail::hash_key(id + 1) % shard.holders.size()]].orphans.push_back(id);
    }
    return std::move(orders_);
  }

 private:
  /// By node, in blocks.
  struct Load {
    std::size_t sent = 0;
    std::size_t received = 0;
  };

  bool is_held(const BlockId& block) const { return !census_.holders_of(block).empty(); }
  bool is_slow(Rank rank) const { return std::ranges::binary_search(terms_.slow_ranks, rank); }
  Load& load_of(Rank rank) { return loads_[heirs_.node_of(rank)]; }

  /// The lowest is the best.
  auto cost_of_reading(Rank holder) {
    return std::tuple{is_slow(holder), load_of(holder).sent, sent_by_rank_[holder]};
  }

  Rank best_source(const BlockId& block) {
    return std::ranges::min(census_.holders_of(block), {},
                            [this](Rank holder) { return cost_of_reading(holder); });
  }

  void note_sending(Rank source) {
    ++load_of(source).sent;
    ++sent_by_rank_[source];
  }

  std::size_t count_blocks_of_stripes() const {
    std::size_t blocks = 0;
    for (const auto& [name, stripe] : census_.stripes) {
      for (const BlockId& block : blocks_of(stripe)) blocks += census_.holders_of(block).size();
    }
    return blocks;
  }

  /// Each block gets a node of its own, and no rack more than the stripe has rows. If there is no
  /// room for that, some members get all their copies instead, and so are never among those that
  /// the stripe has lost.
  void repair_stripe(const Stripe& stripe) {
    const std::size_t nodes = heirs_.node_count();
    const std::size_t members = stripe.members.size();
    const bool is_kept = nodes >= stripe.rows + 2;
    std::size_t copied = is_kept ? members - std::min(members, nodes - stripe.rows) : members;
    std::vector<BlockId> blocks = blocks_of(stripe);
    put_cheapest_to_copy_first(std::span{blocks}.first(members));
    if (!is_kept) blocks.resize(members);
    const Rank rebuilder = start_rebuild_if_needed(stripe, blocks);

    std::optional<std::vector<Need>> needs;
    // Its rows alone always fit.
    while (!(needs = find_keepers(std::span{blocks}.subspan(copied), stripe.rows))) ++copied;
    for (const BlockId& block : std::span{blocks}.first(copied)) {
      if (!is_held(block)) needs->emplace_back(block, rebuilder);
      const auto holders = is_held(block) ? census_.holders_of(block) : std::span{&rebuilder, 1};
      for (const Rank heir : heirs_.top_up(holders)) needs->emplace_back(block, heir);
    }
    supply(stripe, rebuilder, std::move(*needs));
  }

  /// Returns those that must get their block, or nothing if some block has no room.
  std::optional<std::vector<Need>> find_keepers(std::span<const BlockId> blocks,
                                                std::uint32_t rows) {
    std::vector<Need> needs;
    Spread spread = heirs_.start_stripe(static_cast<int>(rows));
    for (const BlockId& block : blocks) {
      keepers_[block] = heirs_.keep_one(census_.holders_of(block), spread);
      if (keepers_[block] == nobody) needs.emplace_back(block, nobody);
    }
    for (auto& [block, heir] : needs) {
      keepers_[block] = heir = heirs_.add_one(spread);
      if (heir == nobody) return std::nullopt;
    }
    return needs;
  }

  void rebuild_members(const Stripe& stripe) {
    std::vector<BlockId> members = blocks_of(stripe);
    members.resize(stripe.members.size());
    supply(stripe, start_rebuild_if_needed(stripe, members), {});
  }

  void top_up_copies() {
    for (const auto& [id, shard] : census_.by_shard) {
      if (shard.is_in_stripe) continue;
      for (const Rank heir : heirs_.top_up(shard.holders)) copy({{id}, heir}, {shard.stripe});
    }
  }

  void copy(const Need& need, const Stripe& stripe) {
    const Rank source = best_source(need.first);
    note_sending(source);
    const RepairOrders::Delivery delivery = announce(need, stripe);
    orders_[source].deliveries.push_back(delivery);
  }

  void drop_other_parity() {
    for (const auto& [block, holders] : census_.parity_holders) {
      const auto keeper = keepers_.find(block);
      for (const Rank holder : holders) {
        if (keeper != keepers_.end() && keeper->second == holder) continue;
        orders_[holder].surplus.push_back(block);
      }
    }
  }

  RepairOrders::Delivery announce(const Need& need, const Stripe& stripe) {
    orders_[need.second].arrivals.push_back({next_number_, need.first, stripe});
    return {need.first, need.second, next_number_++};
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
    RepairOrders& orders = orders_[rebuilder];
    for (const Stripe::Member& member : stripe.members) {
      const Need own{{member.shard}, rebuilder};
      if (is_held(own.first)) continue;
      orders.orphans.push_back(member.shard);
      if (std::ranges::count(needs, own) > 0) continue;
      needs.push_back(own);
      orders.surplus.push_back(own.first);
    }
    for (const Need& need : needs) orders.rebuilds.back().outputs.push_back(announce(need, stripe));
  }

  Rank start_rebuild_if_needed(const Stripe& stripe, std::span<const BlockId> wanted) {
    const auto is_at_hand = [this](const BlockId& block) {
      return std::ranges::any_of(census_.holders_of(block),
                                 [this](Rank holder) { return !is_slow(holder); });
    };
    if (std::ranges::all_of(wanted, is_at_hand)) return nobody;
    std::vector<BlockId> inputs = blocks_of(stripe);
    std::erase_if(inputs, [this](const BlockId& block) { return !is_held(block); });
    std::ranges::stable_sort(
        inputs, {}, [this](const BlockId& block) { return cost_of_reading(best_source(block)); });
    inputs.resize(stripe.members.size());
    const bool is_all_held =
        std::ranges::all_of(wanted, [this](const BlockId& block) { return is_held(block); });
    // It would spare the slow nothing.
    if (is_all_held && !is_at_hand(inputs.back())) return nobody;

    std::vector<Rank> sources;
    for (const BlockId& input : inputs) sources.push_back(best_source(input));
    const Rank rebuilder = choose_rebuilder(stripe, sources);
    for (std::size_t input = 0; input < inputs.size(); ++input) {
      orders_[sources[input]].contributions.push_back(
          {inputs[input], rebuilder, next_number_, input, stripe.chunks()});
      if (sources[input] != rebuilder) note_sending(sources[input]);
    }
    load_of(rebuilder).received += inputs.size();
    orders_[rebuilder].rebuilds.push_back({next_number_++, stripe, inputs});
    return rebuilder;
  }

  /// It takes in as much as all sources send, so where there are many nodes, all take turns. Among
  /// few, a source saves one block's traffic, and the heirs may all share one link.
  Rank choose_rebuilder(const Stripe& stripe, std::span<const Rank> sources) {
    if (heirs_.node_count() > 2 * (stripe.members.size() + stripe.rows))
      return heirs_.next_rebuilder();
    return std::ranges::min(sources, {}, [this](Rank rank) {
      return std::tuple{is_slow(rank), load_of(rank).received, orders_[rank].rebuilds.size()};
    });
  }

  const Census& census_;
  const RepairTerms& terms_;
  Heirs heirs_;
  std::uint64_t next_number_;
  std::map<Rank, RepairOrders> orders_;
  std::map<BlockId, Rank> keepers_;
  std::map<int, Load> loads_;
  std::map<Rank, std::size_t> sent_by_rank_;
  std::ptrdiff_t turn_ = 0;
};

}  // namespace

void RepairOrders::append(const RepairOrders& more) {
  const auto add = [](auto& list, const auto& others) {
    list.insert(list.end(), others.begin(), others.end());
  };
  add(deliveries, more.deliveries);
  add(contributions, more.contributions);
  add(rebuilds, more.rebuilds);
  add(arrivals, more.arrivals);
  add(surplus, more.surplus);
  add(orphans, more.orphans);
}

std::map<Rank, RepairOrders> plan_repair(const Census& census, const RepairTerms& terms,
                                         const FailureDomains& domains, Rank planner) {
  return Planner{census, terms, domains, planner}.plan();
}

}  // namespace relay::state
