// One process of a job under test: it runs epochs, regroups after each failure, and records it all.
#pragma once

#include <filesystem>

#include "client/traffic.hpp"
#include "relay/state/checkpoints.hpp"

namespace chaos {

struct ClientSettings {
  std::filesystem::path directory;
  Workload workload;
  /// The job ends with the first epoch that is done after this long, unless ordered to earlier.
  Seconds duration = 60;
  /// Forks a child that does nothing but outlive this process, as a careless program might.
  /// --fork checks that such a child hides no crash, with no gain to measure. It is off because it
  /// leaves the child behind. Turn it on for that check. No journal entry or page covers it.
  bool forks_child = false;
  /// If not zero, it keeps state, and a phase of that many updates comes before each epoch.
  /// That also checks commits and restores; the gain was not measured. Off, only conveyors are
  /// tried. Set it to test committed state. See docs/chaos.md and journal/76-testing-a-commit.md.
  std::uint64_t phase_updates = 0;
  /// Its phases are too short for Relay to commit their slices by itself.
  relay::CheckpointOptions checkpoints{.copies = 2, .commit_interval = std::chrono::seconds{0}};
};

/// Returns the exit status: 0 unless the job did not start or this process was left out of it.
int run_client(const ClientSettings& settings);

}  // namespace chaos
