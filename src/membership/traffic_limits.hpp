// What keeps the agents' traffic from growing with the square of their number. Only the simulator
// and the tests change these, to put a small job through what a large one does.
#pragma once

namespace relay {

struct TrafficLimits {
  /// Among so many agents or fewer, each watches every other and reports straight to all: that is
  /// two hops quicker, and a round is under a thousand messages. Among more, the mesh is sparse.
  /// See journal/111-reports-through-a-leader.md and journal/113-a-sparse-mesh.md.
  int most_to_broadcast = 32;
  /// In a sparse mesh, an agent watches so many of those before it, and as many after it.
  int neighbours_a_side = 4;
  /// There, the lowest agents stay connected with all: the leader and its deputies.
  int hubs = 3;
};

}  // namespace relay
