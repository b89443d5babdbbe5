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
  /// Among so many or fewer, each watches every other, for under one idle segment a second each.
  /// Among more the mesh is sparse. That follows from the roster, so all agents agree on it.
  /// See journal/834-a-full-mesh-up-to-512-hosts.md.
  int most_to_watch_all = 512;
  /// In a sparse mesh, an agent watches so many of those before it, and as many after it.
  int neighbours_a_side = 4;
  /// There, the lowest agents stay connected with all: the leader and its deputies.
  int hubs = 3;
};

}  // namespace relay
