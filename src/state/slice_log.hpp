// Which slices of a resumable phase are in the containers, and whether a call may go on from those
// that an earlier attempt has committed: see half_done.hpp. Every slice is made through this.
#pragma once

#include <cstdint>
#include <optional>

#include "relay/updates/detail/witness.hpp"
#include "state/committer.hpp"
#include "state/part_copy.hpp"
#include "state/stop_reports.hpp"

namespace relay::state {

class Keeper::SliceLog {
 public:
  static constexpr const char* must_resume_alike =
      "this phase was begun by run_resumable(). Call that again, with the same container and "
      "slices";

  /// Thrown in all processes if the witness slice may have changed the containers. They must be
  /// restored, and the next SliceLog be told whether it was alike.
  struct WitnessVerdict {
    bool is_alike = false;
    /// Of those that are new in the phase, and so have no start in the commit.
    PartCopies starts;
  };

  SliceLog(Store& store, Exchange& exchange, Contents& contents, Committer& committer,
           const detail::Feed& feed, std::optional<bool> is_witness_alike);
  SliceLog(const SliceLog&) = delete;
  SliceLog& operator=(const SliceLog&) = delete;

  /// The program's, but it counts each slice that it makes.
  const detail::Feed& feed() const { return feed_; }
  /// What the containers had at the last stop.
  const HalfDone& half_done() const { return half_done_; }

  /// For the report at the phase's start. Throws MisuseError for a change that is not allowed.
  void describe_call(StopReport& first);
  /// With the answer to that. It brings in the committed slices if they were made by a like call.
  void take_up_slices(const Standing& first);
  /// The containers are now as at that stop of an earlier attempt.
  void go_on_from(const HalfDone& mark) { half_done_ = mark; }

  void add_to(StopReport& report) const;
  /// Throws Error unless just the slices that count as finished have been made.
  void note_stop(const Standing& standing);

  bool wants_witness() const { return half_done_.has_start && half_done_.witness.updates == 0; }
  WitnessSlice make_as_witness(std::uint64_t slice);
  /// All call it, and one makes that slice again without its updates. Throws WitnessVerdict unless
  /// it is alike and has left no trace.
  void check_witness(const WitnessSlice& witness);

 private:
  const HalfDone& committed() const { return committer_.last()->manifest.half_done; }
  void go_on_from_commit();
  /// As Standing::changed_before, in this process.
  std::uint64_t find_earlier_changes();
  /// Null if there is none.
  const char* difference_from_commit(const Standing& first) const;
  WitnessSlice watch(const detail::Feed& feed, std::uint64_t slice, detail::Witness& witness);
  std::uint64_t count_updates_sent() const;

  Store& store_;
  Exchange& exchange_;
  Contents& contents_;
  Committer& committer_;
  const detail::Feed& uncounted_feed_;
  detail::Feed feed_;
  std::optional<bool> is_witness_alike_;
  HalfDone half_done_;
  /// This process's share of HalfDone::tally.
  std::uint64_t tally_ = 0;
};

}  // namespace relay::state
