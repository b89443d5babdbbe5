// One attempt at the slices of a resumable phase.
//
// Each process makes its own slices one after the other and waits for nobody, until an agreed time
// has passed, a host has notice, or it is far behind. Then all stop: they finish the epoch, so that
// the containers have all of each slice that was begun, and tell rank 0 how far they have got. They
// may commit that, or take a snapshot. The slices that are left are dealt out anew.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "api/job_access.hpp"
#include "state/committer.hpp"
#include "state/slice_log.hpp"
#include "state/snapshotter.hpp"
#include "state/stop_reports.hpp"

namespace relay::state {

class Keeper::Resumer {
 public:
  Resumer(Job& job, Store& store, Exchange& exchange, Contents& contents, Committer& committer,
          CommitForecast& forecast, bool& is_notice_stale, SliceLog& slices);
  Resumer(const Resumer&) = delete;
  Resumer& operator=(const Resumer&) = delete;
  ~Resumer();

  /// Makes the slices that are left, and commits the phase by that function.
  void run(Duration likely_cost_of_a_commit, const std::function<void()>& commit_phase);

 private:
  void run_to_the_end(Duration likely_cost, const std::function<void()>& commit_phase);
  void note_failure();
  Standing begin(Duration likely_cost);
  std::uint64_t digest_of_unkept() const;
  /// The snapshot stays good for a further loss.
  void replay_if_possible(const Standing& standing, CommitPace& pace);

  std::uint64_t place() const;
  StopReport make_slices(const CommitPace& pace);
  bool has_order_dependent_updates() const;
  /// Adds what can only be seen once the epoch is done.
  void look_back(StopReport& report);
  Standing compare_notes(StopReport own);

  void save_if_due(CommitPace& pace, int trial_parts);
  void commit_by(const std::function<void()>& commit, const CommitPace& pace);
  Duration try_cost_of_a_commit(int parts);
  double share_changed(std::size_t container) const;
  void heed_notice_after(const Standing& standing);
  void let_leavers_go(bool has_leavers);
  /// In the log of rank 0.
  void tell(const auto&... words) const;

  JobAccess job_access_;
  Job& job_;
  Store& store_;
  Exchange& exchange_;
  Contents& contents_;
  Committer& committer_;
  CommitForecast& forecast_;
  /// As in the Keeper.
  bool& is_notice_stale_;
  SliceLog& slices_;
  const detail::Feed& feed_;
  const HalfDone& half_done_;
  Snapshotter snapshots_;
  /// The ranks in the order in which slices are dealt out.
  std::vector<Rank> makers_;
  bool may_commit_ = true;
  bool may_take_snapshots_ = true;
  bool heeds_notice_ = false;
  std::uint64_t unkept_at_start_ = 0;
  Time counted_until_ = Clock::now();
  /// Rank 0 goes by its own.
  CommitCost cost_;
};

}  // namespace relay::state
