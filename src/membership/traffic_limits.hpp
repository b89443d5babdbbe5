// What keeps the agents' traffic from growing with the square of their number.
#pragma once

#include <optional>

namespace relay {

struct TrafficLimits {
  /// Among so many agents or fewer, all reports go straight to all: that is two hops quicker, and
  /// a round of them is under a thousand messages. See journal/111-reports-through-a-leader.md.
  int most_to_broadcast = 32;
  /// RELAY_CHECKS_PER_SECOND. An agent with more peers than it could probe at this rate lets them
  /// rest, and checks so many a second in turn (detector/watch.hpp). An idle agent then sends about
  /// twice that many segments a second, however many peers it has. It is off because a link that
  /// dies between two hosts, while both reach the rest, is found only at their turn: up to
  /// peers / rate seconds later than promised. Set it to 32 among several hundred hosts or more.
  /// See journal/112-letting-peers-rest.md.
  std::optional<int> checks_per_second;
};

}  // namespace relay
