// The job that a run starts, before any fault.
#pragma once

#include <optional>
#include <vector>

#include "client/traffic.hpp"
#include "record/commit.hpp"

namespace chaos {

/// What is off here is turned on by the scenarios that test it. RunOptions, JobOptions and
/// ClientSettings say what each gains, and name the journal entries.
struct Setup {
  /// How many processes each node has. Every node has a launcher of its own.
  std::vector<int> nodes = {3, 3, 3, 3};
  /// Each node gets a network namespace, which takes privilege. Otherwise they share loopback.
  bool needs_network = false;
  Workload workload;
  Seconds timeout = 2;
  std::optional<Seconds> pause_limit;
  std::optional<int> hops;
  bool restarts = false;
  /// All on the first node.
  int spares = 0;
  bool forks_children = false;
  /// All the processes share this many cores.
  std::optional<int> cores;
  std::optional<StateSettings> state;
  int phase_updates = 400'000;
};

}  // namespace chaos
