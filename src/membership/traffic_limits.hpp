// What keeps the agents' traffic from growing with the square of their number. Only the simulator
// and the tests change the numbers, to put a small job through what a large one does.
#pragma once

namespace relay {

struct TrafficLimits {
  /// Among so many agents or fewer, each watches every other and reports straight to all: that is
  /// two hops quicker, and a round is under a thousand messages.
  /// See journal/111-reports-through-a-leader.md.
  int most_to_broadcast = 32;
  /// RELAY_SPARSE_MESH: among more, each watches only a few. At 1,000, that leaves an agent about
  /// 30 sockets for 2,000, and 7 idle segments a second for 840. It is off because a list can be
  /// wrong when most launchers die at once, and news late behind a one-way firewall. Turn it on for
  /// many hundreds of hosts, if the full mesh burdens them. See journal/113-a-sparse-mesh.md.
  bool allows_sparse_mesh = false;
  /// In a sparse mesh, an agent watches so many of those before it, and as many after it.
  int neighbours_a_side = 4;
  /// There, the lowest agents stay connected with all: the leader and its deputies.
  int hubs = 3;
};

}  // namespace relay
