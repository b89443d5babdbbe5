// What keeps the agents' traffic from growing with the square of their number. Only the simulator
// and the tests change the numbers, to put a small job through what a large one does.
#pragma once

namespace relay {

/// Among more, a round of calls or votes may take seconds, and those who wait for it are patient.
inline constexpr int most_hosts_of_a_small_job = 100;

struct TrafficLimits {
  /// Among so many agents or fewer, each reports straight to all: that is two hops quicker, and a
  /// round is under a thousand messages.
  /// See journal/111-reports-through-a-leader.md.
  int most_to_broadcast = 32;
  /// How many are asked at once whether they could bridge a dead path. With none, no path is
  /// bridged, so that any dead path tries the choice of an end to name.
  int most_thirds = 8;
};

}  // namespace relay
