#include "route/grid.hpp"

#include <algorithm>

#include "route/one_hop_grid.hpp"
#include "route/three_hop_grid.hpp"
#include "route/two_hop_grid.hpp"

namespace relay {

std::vector<Seat> Grid::first_members(int group, int count) {
  std::vector<Seat> members;
  for (int member = 0; member < count; ++member) members.push_back({group, member});
  return members;
}

LinkCount Grid::links_to_first_members(Seat seat, int count) const {
  const int begin = groups_.places_of(seat.group).begin;
  return {.total = count,
          .on_node = groups_.node_of(seat).overlap({begin, begin + count}),
          .to_itself = seat.member < count};
}

std::unique_ptr<Grid> make_grid(int hops, Groups groups) {
  if (hops == 1) return std::make_unique<OneHopGrid>(std::move(groups));
  if (hops == 2) return std::make_unique<TwoHopGrid>(std::move(groups));
  return std::make_unique<ThreeHopGrid>(std::move(groups));
}

int least_max_neighbours(int hops, const GroupsSummary& groups) {
  const int other_groups = groups.count - 1;
  if (hops < 3) return groups.max_width - 1 + other_groups;
  const auto at_width = [&](int width) { return width - 1 + other_groups / width; };
  return std::max(at_width(groups.min_width), at_width(groups.max_width));
}

int max_network_crossings(int hops, const GroupsSummary& groups, int node_count) {
  if (node_count == 1) return 0;
  // One between the groups, and one within each end's group if that is mixed. A route that stays
  // in one group can cross within it twice, but then has nothing to cross in between.
  return std::min(hops, 1 + groups.mixed_groups);
}

}  // namespace relay
