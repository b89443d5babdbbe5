// What one process does for a State, in one generation of the job.
#pragma once

#include <cstdint>
#include <memory>

#include "relay/state/detail/feed.hpp"
#include "relay/state/detail/kept_values.hpp"
#include "relay/updates/updates.hpp"
#include "state/commit_forecast.hpp"
#include "state/exchange.hpp"
#include "state/part_copy.hpp"
#include "state/step_times.hpp"
#include "state/store.hpp"

namespace relay::state {

/// Its calls throw EpochFailed, or another exception with which the caller must abort the job.
class Keeper {
 public:
  Keeper(const std::shared_ptr<Store>& store, Updates& updates, detail::KeptValues values);
  Keeper(const Keeper&) = delete;
  Keeper& operator=(const Keeper&) = delete;
  ~Keeper();

  void restore();
  void keep_new_containers();
  void commit(bool ends_a_body);
  /// Returns whether the phase must be finished for undo_what_was_repeated(). It takes no epoch.
  bool note_call(const Call& call);
  void undo_what_was_repeated(const Call& call);
  /// Runs a resumable phase and commits it.
  void run_feed(const detail::Feed& feed);

  /// The program has no phase left.
  void expect_no_commit() { forecast_.expect_none(); }

  std::uint64_t phases() const;
  /// See DiskWriter::is_left_behind(). It is true only once, so that no job regroups for ever.
  bool finds_itself_left_behind();
  /// See DiskWriter::find_stray_claim(). It is true only once for each.
  bool finds_a_stray_claim();

 private:
  // Each has a file of its own. They are members so that Job and Updates need only one friend.
  class Contents;
  class DiskWriter;
  class Committer;
  class Repeats;
  class Resumer;
  class Restorer;
  class SliceLog;
  class Snapshotter;

  void restore_all();
  /// If the containers have half of a phase, it is misuse to use them outside run_resumable().
  void close_half_of_phase();
  void open_parts();
  /// The values keep what the program has done to them since the restore.
  void restore_containers(const PartCopies& spared);
  void commit_phase(bool is_by_call);
  void follow_commit();

  std::shared_ptr<Store> store_;
  Job job_;
  StepTimes times_;
  Exchange exchange_;
  CommitForecast forecast_;
  std::unique_ptr<Contents> contents_;
  std::unique_ptr<DiskWriter> disk_;
  std::unique_ptr<Committer> committer_;
  std::unique_ptr<Repeats> repeats_;
  /// The best guess at what a commit costs, before any trial.
  Duration last_cost_{};
  /// The slices have stopped for a notice that still stands, and no hand-over has followed.
  bool is_notice_stale_ = false;
};

}  // namespace relay::state
