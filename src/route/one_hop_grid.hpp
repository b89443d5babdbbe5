// Every process has a link to every other, so a link says who sent an item and no tag is needed.
#pragma once

#include "route/grid.hpp"

namespace relay {

class OneHopGrid final : public Grid {
 public:
  /// Takes a single group.
  explicit OneHopGrid(Groups groups) : Grid(std::move(groups)) {}

  int hops() const override { return 1; }

  Step step(int /*hop*/, Journey journey) const override { return {.to = journey.target}; }

  std::optional<Journey> journey_of(int /*hop*/, Seat from, Seat to, int /*tag*/) const override {
    return Journey{from, to};
  }

  int tag_count(int /*hop*/, int /*group*/) const override { return 1; }

  std::vector<Seat> peers(int /*hop*/, Seat seat) const override {
    return first_members(seat.group, groups().job_size());
  }

  LinkCount links(int /*hop*/, Seat seat) const override {
    return links_to_first_members(seat, groups().job_size());
  }
};

}  // namespace relay
