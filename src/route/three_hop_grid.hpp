// Within the sender's group to its gateway for the target's group, across to that group's gateway
// for the sender's, then within that group to the target.
//
// Each group deals all the groups, itself too, to its members in turn: the gateway for group B is
// member B mod width, which got B in *round* B div width. So two groups share a single link.
#pragma once

#include <vector>

#include "route/grid.hpp"

namespace relay {

class ThreeHopGrid final : public Grid {
 public:
  explicit ThreeHopGrid(Groups groups) : Grid(std::move(groups)) {}

  int hops() const override { return 3; }
  Step step(int hop, Journey journey) const override;
  std::optional<Journey> journey_of(int hop, Seat from, Seat to, int tag) const override;
  int tag_count(int hop, int group) const override;
  std::vector<Seat> peers(int hop, Seat seat) const override;
  LinkCount links(int hop, Seat seat) const override;

 private:
  Seat gateway(int own_group, int other_group) const;
  /// How many members of its group, from the first on, a process has links to.
  int linked_members(Seat seat) const;
  LinkCount links_across(Seat seat) const;

  /// Numbers the processes in all the groups that one gateway of `own_group` serves.
  int tag_of_far_end(int own_group, Seat far_end) const;
  std::optional<Seat> far_end_of(Seat gateway, int tag) const;
};

}  // namespace relay
