// What keeps the agents' traffic from growing with the square of their number.
#pragma once

#include <optional>

namespace relay {

struct TrafficLimits {
  /// Among so many agents or fewer, all reports go straight to all: that is two hops quicker, and
  /// a round of them is under a thousand messages. See journal/111-reports-through-a-leader.md.
  int most_to_broadcast = 32;
  /// If set, an agent with more peers than it could probe at this rate lets them rest, and checks
  /// so many a second in turn.
  std::optional<int> checks_per_second;
};

}  // namespace relay
