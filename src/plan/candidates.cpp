#include "plan/candidates.hpp"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "route/grid.hpp"

namespace relay {
namespace {

/// 1, 2, 3, 4, 6, 8, 12, 16, 24 and so on, and `widest` itself.
std::vector<int> widths_up_to(int widest) {
  std::vector<int> widths;
  for (int power = 1; power < widest; power *= 2) {
    widths.push_back(power);
    if (power > 1 && power + power / 2 < widest) widths.push_back(power + power / 2);
  }
  widths.push_back(widest);
  return widths;
}

/// Each partition once, leaving out only some that no grid within the limit could stand on.
std::set<Borders> partitions(const Lineup& lineup, int max_neighbours, int max_in_group) {
  const int widest_node = lineup.node_at(0).width();
  const int widest_group = std::min(lineup.size(), max_in_group + 1);
  const auto widths = widths_up_to(widest_group);
  // Among groups this narrow, even the gateways of three hops would have too many to serve.
  const auto is_too_narrow = [&](int width) {
    return lineup.size() / widest_group / width > max_neighbours + 1;
  };
  // So they would if no group is wider than this. Those partitions take the longest to cut.
  const auto are_too_many = [&](int widest) {
    return lineup.size() / widest / widest > max_neighbours + 1;
  };

  std::set<Borders> found;
  for (const int min_width : widths) {
    if (is_too_narrow(2 * min_width)) continue;
    if (!are_too_many(2 * min_width)) found.insert(lineup.cut_evenly(min_width));
    for (const int max_width : widths) {
      if (max_width < min_width) continue;
      if (!are_too_many(std::max(max_width, 2 * min_width)))
        found.insert(lineup.cut_by_node(min_width, max_width));
      if (max_width >= widest_node) break;
    }
  }
  return found;
}

/// Orders tiers by their worst route, and then by how much of the job has such routes: a few narrow
/// nodes are no reason to mix the others.
struct NetworkUse {
  int crossings = 0;
  int mixed_quarters = 0;

  auto operator<=>(const NetworkUse&) const = default;
};

}  // namespace

std::vector<Tier> candidate_tiers(const Lineup& lineup, int node_count, std::optional<int> hops,
                                  int max_neighbours, int max_in_group) {
  std::map<NetworkUse, std::vector<Candidate>> by_use;
  const auto consider = [&](int hop_count, const Borders& borders) {
    if (hops && *hops != hop_count) return;
    const GroupsSummary groups = summarize(lineup, borders);
    if (least_max_neighbours(hop_count, groups) > max_neighbours) return;
    NetworkUse use{.crossings = max_network_crossings(hop_count, groups, node_count)};
    if (use.crossings > 1) use.mixed_quarters = 4 * groups.ranks_in_mixed_groups / lineup.size();
    by_use[use].push_back({hop_count, borders});
  };

  consider(1, lineup.cut_evenly(lineup.size()));
  const auto all_borders = partitions(lineup, max_neighbours, max_in_group);
  for (int hop_count = 2; hop_count <= max_hops; ++hop_count) {
    for (const Borders& borders : all_borders) consider(hop_count, borders);
  }

  std::vector<Tier> tiers;
  for (auto& [use, candidates] : by_use) tiers.push_back({use.crossings, std::move(candidates)});
  return tiers;
}

}  // namespace relay
