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
  /// For the phases that are committed from now on, other than by the program's own commit().
  void note_call(const Call& call);
  /// Another call with the same end may then follow, so no commit is known as its own.
  void note_that_call_may_break_off() { may_call_break_off_ = true; }
  /// Call it if nothing has been committed since the restore. If an earlier attempt has got through
  /// that call's first phase, the commit has all that precedes the call. It takes no epoch.
  bool may_have_repeated(const Call& call, bool is_first_call);
  /// If so, all call this.
  void undo_what_was_repeated(const Call& call, bool is_first_call);
  /// Runs a resumable phase and commits it.
  void run_feed(const detail::Feed& feed);

  /// The program has no phase left.
  void expect_no_commit() { forecast_.expect_none(); }

  std::uint64_t phases() const;
  /// See DiskWriter::is_left_behind(). It is true only once, so that no job regroups for ever.
  bool finds_itself_left_behind();

 private:
  // Each has a file of its own. They are members so that Job and Updates need only one friend.
  class Contents;
  class DiskWriter;
  class Committer;
  class Resumer;
  class Restorer;
  class SliceLog;
  class Snapshotter;

  /// If the containers have half of a phase, it is misuse to use them outside run_resumable().
  void close_half_of_phase();
  void open_parts();
  /// The values keep what the program has done to them since the restore.
  void restore_containers(const PartCopies& spared);
  /// By how many processes have found any.
  struct Changes {
    std::uint64_t of_containers = 0;
    std::uint64_t of_values = 0;
    /// See has_adapted_state_.
    std::uint64_t on_purpose = 0;

    bool any() const { return of_containers + of_values > 0; }
  };
  bool has_own_containers_changed(bool looks_for_writes);
  /// An epoch. They are those since the last commit or restore.
  Changes find_changes(bool looks_for_writes);
  void commit_phase(const Call& call);
  void follow_commit();

  std::shared_ptr<Store> store_;
  Job job_;
  StepTimes times_;
  Exchange exchange_;
  CommitForecast forecast_;
  std::unique_ptr<Contents> contents_;
  std::unique_ptr<DiskWriter> disk_;
  std::unique_ptr<Committer> committer_;
  Call call_;
  bool may_call_break_off_ = false;
  /// The program may have changed its restored containers before its first run(), on purpose.
  bool has_adapted_state_ = false;
  /// The best guess at what a commit costs, before any trial.
  Duration last_cost_{};
  /// The slices have stopped for a notice that still stands, and no hand-over has followed.
  bool is_notice_stale_ = false;
};

}  // namespace relay::state
