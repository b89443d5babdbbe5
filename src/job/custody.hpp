// The commits that a process holds for one job, through all its generations.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "job/checkpoint_numbers.hpp"
#include "job/program_place.hpp"

namespace relay::state {

struct Store;

/// Which of the job's Checkpoints have been restored, by their numbers.
struct UsedNumbers {
  /// Those that this adds are unused.
  void extend_to(std::int64_t number);
  void note_used(std::int64_t number);
  bool is_used(std::int64_t number) const;
  std::int64_t count() const { return made - std::ssize(unused); }

  std::int64_t made = 0;
  std::vector<std::int64_t> unused = {};
  /// It comes from the job's first processes with no gap, so an unused one has no commit.
  bool is_complete = false;

  static auto fields(auto& self) { return std::tie(self.made, self.unused, self.is_complete); }
};

struct Custody {
  /// If so, newcomers must catch up.
  bool knows_of_checkpoints() const { return used.made > 0 || checkpoints_made() > 0; }
  void note_label(std::uint64_t label) {
    if (labels.size() < most_labels) labels.insert(label);
  }

  /// A program may make ever new ones. Those that an attempt begins with come early.
  static constexpr std::size_t most_labels = 128;
  /// Of the conveyors that the job's tried processes have made. They stand for containers' types.
  std::set<std::uint64_t> labels;
  /// Of each Checkpoints that a State of this job has used, for as long as the program keeps it,
  /// and the inherited.
  std::vector<std::weak_ptr<Store>> stores;
  /// By lineage: those that a restore has matched with a Checkpoints, until all have destroyed it.
  std::map<std::uint64_t, std::weak_ptr<Store>> matched;
  /// By lineage: those that a hand-over has brought, and that the program has yet to restore.
  std::map<std::uint64_t, std::shared_ptr<Store>> inherited;
  /// Of every Checkpoints that this process has restored in the job: its name by its number, its
  /// number by its folder, and its whole directory.
  std::map<std::int64_t, std::string> names;
  std::map<std::string, std::int64_t> folders;
  std::set<std::string> directories;
  /// The last that the program has come to for the first time, unless a run_with_recovery() has
  /// begun or ended since. An attempt that has restored it has been through all that it will
  /// repeat.
  std::weak_ptr<Store> furthest;
  /// A Checkpoints may come with the commits of an earlier job.
  UsedNumbers used{last_checkpoints_used()};
  /// The first of the launcher's directories that this process has seen claimed.
  std::string first_launch_directory;
  ProgramPlace place;
  /// This generation begins with a catch-up, which has not been done.
  bool awaits_catch_up = false;
  /// The last generation whose commit has found that some process is leaving.
  std::optional<int> seen_off_in;
  /// A catch-up has found that its host has the files that the job had loaded by then.
  bool has_the_jobs_files = false;
  /// It was refused memory in a hand-over, so it takes nothing in the next try.
  bool has_no_room = false;
  /// It was admitted at a regroup, and has yet to get through a restore. So its program may not fit
  /// the job: its errors cost only itself, and neither a drain nor an eviction relies on it.
  bool is_new = true;
  /// It has found a directory with the claim of another side of the job.
  bool was_left_behind = false;
  /// It is leaving for its host's notice, and its program has time to restore once more.
  bool may_stay = false;
  /// It is leaving because it holds the job back.
  bool is_slow = false;
  /// How many Checkpoints it had made when its first restore began.
  std::int64_t made_at_first = 0;
  /// Its host has joined or come back since the start, perhaps with an old or empty disk.
  bool is_host_new = false;
};

}  // namespace relay::state
