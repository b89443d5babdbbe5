// A program that keeps state, for P11. Plain phases take turns with resumable ones, and each
// process can tell by itself whether its part of the containers is just what some commit left.
//
// Every phase makes the same updates but for a factor, its stamp. So a value is the sum of the
// stamps so far times a constant, and checking it costs the same after any number of phases.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "client/slow_changes.hpp"
#include "record/commit.hpp"
#include "record/moment.hpp"
#include "relay/relay.hpp"

namespace chaos {

/// The updates of a phase, by number, and what they add up to. The same in all processes.
struct PhasePlan {
  PhasePlan(std::uint64_t slice_count, std::uint64_t updates_in_slice);

  std::uint64_t slices;
  std::uint64_t slice_updates;
  /// By key.
  std::vector<std::uint64_t> total_weights;
  std::vector<std::uint64_t> list_lengths;
  /// For the array.
  bool keeps_owners = false;
  /// Most phases are plain then, and each of those also takes a step of SlowChanges.
  bool has_slow_changes = false;
  /// Their containers are made after the restore.
  bool are_slow_changes_late = false;
};

/// One process's share of the program, in one generation. Its calls return nothing if they fail.
class Phases {
 public:
  /// `attempt` is the same in all processes, and differs between generations and between jobs.
  Phases(const relay::Job& job, relay::Checkpoints& checkpoints, const PhasePlan& plan,
         std::uint64_t attempt, std::function<void(Moment)> pass);

  std::optional<CommitSeen> restore();
  /// Runs the next phase, and commits it.
  std::optional<CommitSeen> run_next();

  /// The kind of step that was begun last.
  Moment step() const { return step_; }

 private:
  /// The value that is kept beside the containers.
  struct Tally {
    std::uint64_t phases = 0;
    std::uint64_t stamp = 0;
    std::uint64_t previous_stamp = 0;
    /// Sums of the stamps of the phases that have updated each.
    std::uint64_t of_array = 0;
    std::uint64_t of_map = 0;
    /// The stamp of the last that has updated the lists.
    std::uint64_t of_lists = 0;
    RELAY_FIELDS(phases, stamp, previous_stamp, of_array, of_map, of_lists)
  };

  struct ListEntry {
    std::uint64_t stamp;
    std::uint64_t number;
    RELAY_FIELDS(stamp, number)
  };

  /// A list has only the entries of one phase, so that it doesn't grow for ever.
  struct AppendOrRenew {
    void operator()(std::vector<ListEntry>& list, const ListEntry& entry) const;
  };

  relay::Status run_plain();
  relay::Status run_resumable(auto& container, auto update_of);
  void enter(Moment step);
  CommitSeen look(bool is_restore) const;
  bool is_array_right() const;
  bool is_map_right() const;
  bool are_lists_right() const;

  const PhasePlan& plan_;
  std::uint64_t attempt_;
  std::function<void(Moment)> pass_;
  Moment step_ = Moment::joined;

  relay::Updates updates_;
  relay::Array<std::uint64_t> array_;
  relay::HashMap<std::uint64_t, std::uint64_t, relay::Combining<relay::Add>> map_;
  relay::HashMap<std::uint64_t, std::vector<ListEntry>, AppendOrRenew, ListEntry> lists_;
  std::optional<SlowChanges> slow_;
  Tally tally_;
  relay::State state_;
};

}  // namespace chaos
