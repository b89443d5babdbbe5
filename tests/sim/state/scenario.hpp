// What a seed stands for: a job that keeps state, and the faults that strike it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "record/commit.hpp"

namespace relay::sim {

/// A promise that the models break on purpose.
enum class Plant {
  none,
  gap,
  repeat,
  early_done,
  forgotten_copies,
  false_nodes,
  no_hand_over,
  no_catch_up,
  unsynced_files,
  unsynced_folders,
  slice_twice,
  slice_never
};

struct Fault {
  enum class Kind {
    crash,
    node_crash,
    cut,  ///< Off a node, whose processes still run and reach the disk, perhaps much later.
    pause,
    broken_link,
    notice,  ///< To a node, whose processes then leave in good order.
    // From here on, only for a job with a directory.
    job_killed,
    power_cut,
    disk_error,
  };

  Kind kind = Kind::crash;
  /// Steps are counted over all processes, and the one that takes this step is the victim.
  int step = 0;
};

inline bool needs_directory(Fault::Kind kind) {
  return kind >= Fault::Kind::job_killed;
}

struct Scenario {
  std::uint64_t seed = 0;
  bool is_small = false;
  /// How many processes each node of the first job has.
  std::vector<int> nodes;
  chaos::StateSettings state;
  int phases = 0;
  int slices = 0;
  int slice_updates = 0;
  int items_per_buffer = 0;
  /// In turns of the scheduler: the longest that a buffer or a piece of news is on its way.
  int longest_delay = 0;
  /// How likely it is that a process which is lost is replaced.
  int replacement_percent = 0;
  /// If not, any survivor may miss a `done`. A State is meant to need only P1 to P3.
  bool keeps_p6 = true;
  std::optional<std::size_t> large_part_bytes = {};
  bool keeps_owners = false;
  bool has_slow_changes = false;
  bool are_slow_changes_late = false;
  /// As on notice. Otherwise they regroup at once, as in leave().
  bool leaves_at_commits = false;
  /// Each process draws one before each restore.
  bool has_weights = false;
  /// A regroup may add a node.
  bool grows = false;
  std::vector<Fault> faults;
  /// Allocations are counted over all processes, from 1. After the abort, the program regroups.
  int refused_allocation = 0;
  /// Another process crashes at that moment, and the verdict on it outruns the abort.
  bool is_refusal_outrun = false;
  Plant plant = Plant::none;
};

class Random;

/// A small one has few enough steps to try a fault at each.
Scenario draw_scenario(std::uint64_t seed, bool is_small);
/// Has several nodes leave, at once or one after the other, among the faults that it has.
void add_leavers(Scenario& scenario);
/// Gives the job enough nodes for stripes, and has its parts count as large.
void add_parity(Scenario& scenario);
/// After add_parity(): gives it enough nodes for wide stripes, and often processes for two
/// planners.
void widen(Scenario& scenario);
/// Call it last.
void add_chains(Scenario& scenario);
std::vector<int> draw_nodes(Random& random, bool is_small);
std::string name_of(Fault::Kind kind);
std::string describe(const Scenario& scenario);

}  // namespace relay::sim
