// One attempt at the slices of a resumable phase.
//
// Each process makes its own slices one after the other and waits for nobody, until an agreed time
// has passed, a host has notice, or it is far behind. Then all stop: they finish the epoch, so that
// the containers have all of each slice that was begun, and tell rank 0 how far they have got. Rank
// 0 says whether that is worth a commit, and when to stop next. The slices that are left are dealt
// out anew.
#pragma once

#include <cstdint>
#include <vector>

#include "state/committer.hpp"
#include "state/job_access.hpp"

namespace relay::state {

class Keeper::Resumer {
 public:
  static constexpr const char* must_resume_alike =
      "this phase was begun by run_resumable(). Call that again, with the same container and "
      "slices";

  Resumer(Job& job, Store& store, Exchange& exchange, Contents& contents, Committer& committer,
          const detail::Feed& feed);
  Resumer(const Resumer&) = delete;
  Resumer& operator=(const Resumer&) = delete;
  /// A host with notice waits until then, so it should outlast the phase's commit.
  ~Resumer();

  /// Returns once all are finished, and leaves the phase's commit to the caller.
  void run_slices(Duration likely_cost_of_a_commit);
  void note_failure();

 private:
  struct Report;
  struct Standing;

  void take_up_phase();
  /// Whether a kept container has changed in this process. Throws MisuseError if it must not have.
  bool find_earlier_changes();
  std::uint64_t digest_of_unkept() const;
  std::uint64_t place() const;
  Report make_slices(Duration interval);
  Standing compare_notes(Report own);
  Standing sum_up(const std::vector<Report>& by_rank);
  Duration interval_for(Duration cost, const Standing& standing) const;
  /// Returns how long to work until the next stop.
  Duration commit_if_due(const Standing& standing);
  void try_cost_of_a_commit();
  void await_hand_over();
  void make_what_attempts_lack();

  JobAccess job_access_;
  Job& job_;
  Store& store_;
  Exchange& exchange_;
  Contents& contents_;
  Committer& committer_;
  const detail::Feed& feed_;
  /// The ranks in the order in which slices are dealt out.
  std::vector<Rank> makers_;
  /// What the containers had at the last stop.
  HalfDone half_done_;
  bool may_commit_ = true;
  bool heeds_notice_ = false;
  std::uint64_t unkept_at_start_ = 0;
  Time counted_until_ = Clock::now();
  // Rank 0 goes by its own values of these.
  Duration uncommitted_work_{};
  Duration latency_{};
  CommitCost cost_;
};

}  // namespace relay::state
