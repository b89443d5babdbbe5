// The cost model: how long a uniform phase takes on a given network. docs/scaling.md holds it
// against the runs that it was fitted to.
#pragma once

#include <cstddef>

namespace relay::tool {

struct Phase {
  int processes = 1;
  int nodes = 1;
  int hops = 1;
  int network_crossings = 0;
  double items_per_process = 0;
  std::size_t item_bytes = 0;
};

struct Hardware {
  /// What plain TCP carries out of each node while all nodes send.
  double link_gbit_per_s = 0;
  double round_trip_us = 0;
  /// For each node. Zero for one a process.
  int cores = 0;
};

struct Estimate {
  /// For the payload alone, at the link's full speed.
  double network_s = 0;
  /// To make, forward and apply the items, with the system calls.
  double cpu_s = 0;
  double empty_epoch_s = 0;
  /// If the network and the cores overlapped perfectly.
  double best_phase_s = 0;
  double phase_s = 0;
};

Estimate estimate(const Phase& phase, const Hardware& hardware);

}  // namespace relay::tool
