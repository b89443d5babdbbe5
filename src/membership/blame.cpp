#include "membership/blame.hpp"

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <set>
#include <utility>

namespace relay {
namespace {

/// For each node that has a dead link, the other ends.
using DeadLinks = std::map<int, std::set<int>>;
/// The less, the better a quorum can spare them.
using Cost = std::pair<int, Rank>;

/// A quorum counts survivors, and the lowest of them breaks a tie.
Cost cost_of(const RankSet& ranks, const RankSet& lost) {
  const std::vector<Rank> survivors = (ranks - lost).ranks();
  return {static_cast<int>(survivors.size()), survivors.empty() ? 0 : -survivors.front()};
}

/// The smaller side of each group of linked nodes. Nothing, if a group does not fall into two.
std::optional<RankSet> smaller_sides(const DeadLinks& links, const RankSet& lost,
                                     const Shape& shape) {
  RankSet blamed;
  std::map<int, int> side_of;
  for (const auto& [first, its_ends] : links) {
    if (!side_of.emplace(first, 0).second) continue;
    std::array<RankSet, 2> sides;
    for (std::vector<int> to_visit{first}; !to_visit.empty();) {
      const int node = to_visit.back();
      to_visit.pop_back();
      const int side = side_of.at(node);
      sides[side].merge(whole_node(shape, node));
      for (const int end : links.at(node)) {
        if (side_of.emplace(end, 1 - side).second) to_visit.push_back(end);
        if (side_of.at(end) == side) return std::nullopt;
      }
    }
    blamed.merge(cost_of(sides[0], lost) < cost_of(sides[1], lost) ? sides[0] : sides[1]);
  }
  return blamed;
}

/// The node with the most dead links, the cheapest among equals, until no link is left.
RankSet worst_nodes(DeadLinks links, const RankSet& lost, const Shape& shape) {
  std::map<int, Cost> costs;
  for (const auto& [node, ends] : links) costs[node] = cost_of(whole_node(shape, node), lost);
  const auto merit = [&](const auto& entry) {
    return std::pair{-std::ssize(entry.second), costs.at(entry.first)};
  };
  RankSet blamed;
  while (!links.empty()) {
    const auto worst = links.extract(std::ranges::min_element(links, {}, merit));
    blamed.merge(whole_node(shape, worst.key()));
    for (const int end : worst.mapped()) {
      links.at(end).erase(worst.key());
      if (links.at(end).empty()) links.erase(end);
    }
  }
  return blamed;
}

/// Whether a node that is spared has as many accusers as are kept. It may then have others.
bool may_leave_dead_links(const RankSet& blamed, const std::vector<Complaint>& complaints,
                          const Shape& shape) {
  std::map<int, int> accusers_of;
  return std::ranges::any_of(complaints, [&](const Complaint& complaint) {
    return ++accusers_of[complaint.accused] >= enough_accusers &&
           !blamed.includes(whole_node(shape, complaint.accused));
  });
}

}  // namespace

RankSet blame_for(const std::vector<Complaint>& complaints, const RankSet& lost,
                  const Shape& shape) {
  DeadLinks links;
  for (const auto& [accuser, accused] : complaints) {
    links[accuser].insert(accused);
    links[accused].insert(accuser);
  }
  // A few bad nodes are no split, even if their links happen to fall into two sides.
  const RankSet worst = worst_nodes(links, lost, shape);
  const std::optional<RankSet> smaller = smaller_sides(links, lost, shape);
  if (!smaller) return worst;
  // But so few accusers are kept that a whole split looks like the fault of three on each side.
  const bool is_split = (*smaller - lost).count() <= (worst - lost).count() ||
                        may_leave_dead_links(worst, complaints, shape);
  return is_split ? *smaller : worst;
}

}  // namespace relay
