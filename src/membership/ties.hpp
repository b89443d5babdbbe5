// Whom an agent stays connected with in a sparse mesh. The agents stand in a ring, in the order of
// their numbers, so that the loss of one changes only the ties of those around it.
#pragma once

#include <algorithm>
#include <span>

#include "membership/detector/watch.hpp"
#include "membership/traffic_limits.hpp"
#include "roster/rank_set.hpp"

namespace relay {

class Ties {
 public:
  Ties() = default;
  /// `ring` has those that have not gone, in ascending order, and `self` is among them.
  Ties(std::span<const int> ring, int self, const TrafficLimits& limits) {
    const std::ptrdiff_t size = std::ssize(ring);
    const std::ptrdiff_t place = std::ranges::find(ring, self) - ring.begin();
    for (int step = 1; step <= limits.neighbours_a_side && step < size; ++step) {
      neighbours_.insert(ring[(place + step) % size]);
      neighbours_.insert(ring[(place + size - step) % size]);
    }
    for (int hub = 0; hub < limits.hubs && hub < size; ++hub) hubs_.insert(ring[hub]);
    is_hub_ = hubs_.contains(self);
  }

  const AgentSet& hubs() const { return hubs_; }
  detector::Tie of(int agent) const {
    if (neighbours_.contains(agent)) return detector::Tie::watched;
    return is_hub_ || hubs_.contains(agent) ? detector::Tie::kept : detector::Tie::passing;
  }

 private:
  AgentSet neighbours_;
  AgentSet hubs_;
  bool is_hub_ = false;
};

}  // namespace relay
