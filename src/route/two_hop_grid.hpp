// Across to the sender's counterpart in the target's group, then within that group. The network
// comes first so that a hot target's node-mates do its socket work.
//
// A sender's counterpart has the same member number. Where the target's group is too narrow for
// that, the sender's group goes round it in several *laps*, and each group starts its later laps
// at a different member, so that the extra load is spread.
#pragma once

#include <vector>

#include "route/grid.hpp"

namespace relay {

class TwoHopGrid final : public Grid {
 public:
  explicit TwoHopGrid(Groups partition);

  int hops() const override { return 2; }
  Step step(int hop, Journey journey) const override;
  std::optional<Journey> journey_of(int hop, Seat from, Seat to, int tag) const override;
  int tag_count(int hop, int group) const override;
  std::vector<Seat> peers(int hop, Seat seat) const override;
  LinkCount links(int hop, Seat seat) const override;

 private:
  Seat counterpart(Seat sender, int group) const;
  /// The member of `group` whose counterpart on this lap is `seat`, if the group is wide enough.
  std::optional<Seat> sender_on_lap(int lap, int group, Seat seat) const;
  /// Visits the peers that `seat` has in `group` on the first hop.
  template <typename Visit>
  void for_each_peer_in(int group, Seat seat, Visit visit) const;

  /// By a group's width, then by member: how many senders of the job reach it on later laps.
  std::vector<std::vector<int>> later_senders_;
};

}  // namespace relay
