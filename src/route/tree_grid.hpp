// One hop, with links only along the edges of the RankTree. It is for a conveyor whose items go to
// no other targets, and which then needs one link for each process, and not a mesh.
#pragma once

#include <algorithm>
#include <vector>

#include "route/grid.hpp"
#include "route/rank_tree.hpp"

namespace relay {

class TreeGrid final : public Grid {
 public:
  /// Takes a single group.
  explicit TreeGrid(Groups groups) : Grid(std::move(groups)) {}

  int hops() const override { return 1; }

  /// The target must be among the sender's peers.
  Step step(int /*hop*/, Journey journey) const override { return {.to = journey.target}; }

  std::optional<Journey> journey_of(int /*hop*/, Seat from, Seat to, int /*tag*/) const override {
    return Journey{from, to};
  }

  int tag_count(int /*hop*/, int /*group*/) const override { return 1; }

  std::vector<Seat> peers(int /*hop*/, Seat seat) const override {
    const RankTree tree{groups().rank_of(seat), groups().job_size()};
    std::vector<Seat> peers{seat};
    if (tree.parent) peers.push_back(groups().seat_of(*tree.parent));
    for (const Rank child : tree.children) peers.push_back(groups().seat_of(child));
    return peers;
  }

  LinkCount links(int hop, Seat seat) const override {
    const std::vector<Seat> all = peers(hop, seat);
    const Stretch node = groups().node_of(seat);
    const auto is_on_node = [&](Seat peer) { return node.contains(groups().place_of(peer)); };
    return {.total = static_cast<int>(all.size()),
            .on_node = static_cast<int>(std::ranges::count_if(all, is_on_node)),
            .to_itself = 1};
  }
};

}  // namespace relay
