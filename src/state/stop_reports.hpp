// What the processes of a resumable phase tell rank 0 at its start and at each stop, and the
// answer.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "state/commit_pace.hpp"
#include "state/snapshot.hpp"

namespace relay::state {

struct StopReport {
  std::uint64_t container = 0;
  std::uint64_t slices = 0;
  std::optional<Duration> commit_interval = {};
  Duration notice_wait{};
  /// Since the last stop.
  std::uint64_t made = 0;
  /// Of its kept parts.
  std::uint64_t bytes = 0;
  Duration making{};
  Duration finishing{};
  /// What its slices would have taken in the middle of a longer stretch.
  Duration steady_work{};
  /// Of the last epoch with next to nothing in it.
  Duration latency{};
  Duration likely_cost{};
  Duration snapshot_cost{};
  LossRate losses{};
  StopMark::Id snapshot{};
  /// It has changed something that a commit of slices would get wrong.
  bool forbids_commits = false;
  bool forbids_snapshots = false;
  bool has_seen_notice = false;
  Duration age_of_notice{};
  bool is_leaving = false;
  bool is_far_behind = false;
  bool has_digest = false;
  /// Of its kept parts.
  std::uint64_t digest = 0;
  /// Its share of HalfDone::tally.
  std::uint64_t tally = 0;
  /// If it has been the one to make it.
  WitnessSlice witness = {};
  /// Only at the start: HalfDone::setting, as it is here and as in its snapshot.
  std::uint64_t setting = 0;
  std::uint64_t setting_of_snapshot = 0;
  /// Only at the start: as in Standing, for this call and for an earlier attempt's.
  std::uint64_t changed_before = 0;
  std::uint64_t changed_before_last_time = 0;

  static auto fields(auto& self) {
    return std::tie(self.container, self.slices, self.commit_interval, self.notice_wait, self.made,
                    self.bytes, self.making, self.finishing, self.steady_work, self.latency,
                    self.likely_cost, self.snapshot_cost, self.losses, self.snapshot,
                    self.forbids_commits, self.forbids_snapshots, self.has_seen_notice,
                    self.age_of_notice, self.is_leaving, self.is_far_behind, self.has_digest,
                    self.digest, self.tally, self.setting, self.setting_of_snapshot,
                    self.changed_before, self.changed_before_last_time, self.witness);
  }
};

struct Standing {
  /// Those of rank 0, since all must act alike, and their environments may differ.
  std::optional<Duration> commit_interval = {};
  Duration notice_wait{};
  std::vector<SliceRange> finished = {};
  /// Ascending.
  std::vector<Rank> stragglers = {};
  Duration work{};
  Duration waiting{};
  Duration work_left = Duration::max();
  /// The most of any process.
  std::uint64_t bytes = 0;
  Duration likely_cost = Duration::max();
  Duration snapshot_cost{};
  LossRate losses{};
  /// The latest, and a process that has it.
  StopMark::Id snapshot{};
  Rank holder = 0;
  bool forbids_commits = false;
  bool forbids_snapshots = false;
  bool has_notice = false;
  Duration age_of_notice{};
  /// Some process is ready to hand over. None is if all hosts have notice.
  bool has_leavers = false;
  /// The sum, if all have given theirs.
  std::optional<std::uint64_t> digest = {};
  std::uint64_t tally = 0;
  WitnessSlice witness = {};
  /// That of rank 0. The phase can't be committed if another has other values.
  std::uint64_t setting = 0;
  /// What has changed between the last commit and the call: a bit for the values, and one for
  /// each container, modulo 63.
  std::uint64_t changed_before = 0;

  static auto fields(auto& self) {
    return std::tie(self.commit_interval, self.notice_wait, self.finished, self.stragglers,
                    self.work, self.waiting, self.work_left, self.bytes, self.likely_cost,
                    self.snapshot_cost, self.losses, self.snapshot, self.holder,
                    self.forbids_commits, self.forbids_snapshots, self.has_notice,
                    self.age_of_notice, self.has_leavers, self.digest, self.tally, self.setting,
                    self.changed_before, self.witness);
  }
};

/// `makers` are in the order in which the slices were dealt out. Throws MisuseError if the
/// processes have made different calls, or if this attempt lacks a change that an earlier one had.
Standing sum_up(std::span<const StopReport> by_rank, std::span<const Rank> makers,
                HalfDone at_last_stop);

}  // namespace relay::state
