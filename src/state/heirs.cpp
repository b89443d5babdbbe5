#include "state/heirs.hpp"

#include <algorithm>
#include <numeric>
#include <set>
#include <utility>

#include "relay/updates/key.hpp"
#include "state/census.hpp"
#include "state/placement.hpp"

namespace relay::state {

Heirs::Heirs(std::span<const int> node_of_rank, std::span<const int> launcher_of_rank,
             std::vector<bool> is_heir, int copies, Rank planner)
    : node_of_(node_of_rank.begin(), node_of_rank.end()),
      launcher_of_(launcher_of_rank.begin(), launcher_of_rank.end()),
      is_heir_(std::move(is_heir)),
      turn_(detail::hash_key(planner + 1) >> 32),
      rebuilders_turn_(turn_ / 2) {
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
  tolerance_ = tolerance_of(static_cast<int>(node_count_), copies);
  if (node_count_ == 1) {
    node_of_ = launcher_of_;
    node_count_ = launcher_count_;
  }
  if (node_count_ == 1) {
    std::iota(node_of_.begin(), node_of_.end(), 0);
    node_count_ = in_turn_.size();
  }
  place_of_node_.resize(node_of_.size());
  for (const Rank rank : in_turn_) place_of_node_[node_of_[rank]] = 1;
  std::exclusive_scan(place_of_node_.begin(), place_of_node_.end(), place_of_node_.begin(), 0);
}

Spread Heirs::start_stripe(int rows) const {
  return {static_cast<int>(node_count_), tolerance_.rack, rows};
}

bool Heirs::try_to_take(Rank rank, Spread& stripe) const {
  const int place = place_of_node_[node_of_[rank]];
  if (!is_heir_[rank] || !stripe.has_room_on(place)) return false;
  stripe.add(place);
  return true;
}

std::vector<Rank> Heirs::top_up(std::span<const Rank> holders) {
  const std::size_t wanted = tolerance_.any + 1;
  Spread nodes = start_stripe(tolerance_.any);
  std::vector<Rank>& ranks = ranks_counted_;
  std::vector<int>& launchers = launchers_counted_;
  ranks.clear();
  launchers.clear();
  const auto has_launcher_of = [&](Rank rank) {
    return std::ranges::count(launchers, launcher_of_[rank]) > 0;
  };
  const auto count_in = [&](Rank rank) {
    ranks.push_back(rank);
    if (!has_launcher_of(rank)) launchers.push_back(launcher_of_[rank]);
  };
  for (const Rank rank : holders) {
    if (is_heir_[rank]) count_in(rank);
    try_to_take(rank, nodes);
  }
  std::vector<Rank> added;
  while (true) {
    const bool lacks_a_node = nodes.size() < std::min(wanted, node_count_);
    const bool lacks_a_launcher = launchers.size() < std::min(wanted, launcher_count_);
    if (!lacks_a_node && !lacks_a_launcher && ranks.size() >= std::min(wanted, in_turn_.size()))
      return added;
    const Rank rank = next();
    if (std::ranges::count(ranks, rank) > 0) continue;
    if (lacks_a_node ? !try_to_take(rank, nodes) : lacks_a_launcher && has_launcher_of(rank))
      continue;
    count_in(rank);
    added.push_back(rank);
  }
}

Rank Heirs::keep_one(std::span<const Rank> holders, Spread& stripe) const {
  for (const Rank rank : holders) {
    if (try_to_take(rank, stripe)) return rank;
  }
  return nobody;
}

void Heirs::favour(std::span<const Rank> ranks_without_blocks, std::size_t blocks) {
  std::vector<Rank> empty = in_turn_;
  std::erase_if(empty,
                [&](Rank rank) { return !std::ranges::binary_search(ranks_without_blocks, rank); });
  if (empty.empty() || empty.size() == node_of_.size()) return;
  // A share of one lot may be a small part of a block.
  const std::size_t room = blocks * empty.size() / (node_of_.size() - empty.size());
  for (std::size_t block = 0; block < room; ++block)
    favoured_.push_back(empty[(turn_ + block) % empty.size()]);
}

Rank Heirs::add_one(Spread& stripe) {
  for (auto place = favoured_.begin(); place != favoured_.end(); ++place) {
    const Rank rank = *place;
    if (!try_to_take(rank, stripe)) continue;
    favoured_.erase(place);
    return rank;
  }
  for (std::size_t tries = 0; tries < in_turn_.size(); ++tries) {
    const Rank rank = next();
    if (try_to_take(rank, stripe)) return rank;
  }
  return nobody;
}

}  // namespace relay::state
