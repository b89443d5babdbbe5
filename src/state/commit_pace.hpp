// When a resumable phase stops, and whether it then commits or takes a snapshot. All processes give
// it the same figures, and so get the same answers. See
// journal/1870-a-long-phase-commits-its-slices.md and journal/2023-the-pace-of-stops.md.
#pragma once

#include <cstdint>
#include <optional>

#include "os/clock.hpp"

namespace relay::state {

/// How often losses have cut a process's resumable phases short.
class LossRate {
 public:
  void add_work(Duration time) { since_last_ += time; }
  void note_loss();
  /// Takes that one's experience, if it has more. A newcomer has none.
  void learn_from(const LossRate& other);
  bool keep_coming() const { return losses_ > 1; }
  /// How long to work between two savings that cost so much.
  Duration work_between_savings(Duration cost) const;

 private:
  Duration since_last_{};
  Duration before_last_{};
  std::uint64_t losses_ = 0;
};

/// What the next commit of slices will cost. A trial with a small part of the state says what the
/// network and the packing take, and the last commit what the rest does, such as a disk.
class CommitCost {
 public:
  /// A trial takes one of so many parts of a process's bytes.
  static int parts_of(std::uint64_t bytes);

  /// `latency` is the time of an epoch with nothing in it.
  void note_trial(Duration time, Duration latency, int parts);
  /// Of the commit that has followed the last trial.
  void note_commit(Duration time);
  Duration expected() const;

 private:
  Duration by_trial_{};
  Duration by_trial_at_commit_{};
  Duration of_commit_{};
};

class CommitPace {
 public:
  enum class Saving : std::uint8_t { none, snapshot, commit };

  struct Terms {
    std::optional<Duration> fixed_interval = {};
    /// Until there has been a trial.
    Duration likely_cost{};
    bool can_take_snapshots = false;
    bool has_directory = false;
    Duration notice_wait{};
    /// Until there has been a stop.
    Duration likely_waiting{};
  };

  /// The times from one stop to the next.
  struct Stop {
    Duration work{};
    /// What the stop itself has cost.
    Duration waiting{};
    Duration snapshot_cost{};
    Duration work_left = Duration::max();
    LossRate losses{};
    bool has_notice = false;
    Duration age_of_notice{};
  };

  /// What it has learnt by a stop.
  struct Figures {
    Duration uncommitted{};
    Duration commit_cost{};
    Duration waiting{};
    Duration snapshot_cost{};
    Duration work_left{};
  };

  struct Forecast {
    Duration slice{};
    /// Of slices, for each process.
    std::uint64_t share = 0;
    /// By how much the making is ahead of the links.
    Duration buffered{};
    int nodes = 1;
  };

  /// Of a process that was told that half of the job have made their shares.
  struct Lag {
    Duration usual_slice{};
    /// Of all that it has made.
    Duration own_slice{};
    /// These two are since it was told.
    Duration waited{};
    std::uint64_t made = 0;
    std::uint64_t left = 0;
    /// Another has given up its share.
    bool is_stop_certain = false;
  };

  CommitPace(const Terms& terms, const LossRate& losses);

  Figures figures() const;
  /// For an attempt that is back at the snapshot of that stop.
  void go_on_from(const Figures& figures, Duration replay_time);
  /// If so, the slices' time is in their making. Stop at once, and commit them.
  bool was_replay_dear() const { return was_replay_dear_; }

  Duration time_to_next_stop() const;
  /// If so, that would be a mere guess. Ask the next call instead, once a slice's time is known.
  bool needs_a_forecast() const;
  Duration work_before_first_stop(const Forecast& phase) const;
  /// Whether the phase ends sooner if the others make the slices that this process has left.
  bool pays_to_deal_again(const Lag& lag) const;
  void note_stop(const Stop& stop);
  /// Whether a leaver had better wait for the phase's own commit, with so much work left.
  bool is_end_worth_awaiting(Duration left, Duration age_of_notice) const;
  bool is_end_worth_awaiting() const {
    return is_end_worth_awaiting(last_.work_left, last_.age_of_notice);
  }
  bool wants_a_trial() const;
  void note_trial(Duration commit_cost);
  /// What to do at this stop, which it takes to be done.
  Saving choose();

  /// Whether a loss in a commit now would cost enough to prepare for it.
  bool is_commit_worth_guarding() const;

 private:
  bool takes_snapshots() const;
  Duration between_commits(Duration waiting) const;
  Duration between_snapshots(Duration waiting) const;
  Duration time_to_next_commit() const;
  Duration time_to_next_snapshot() const;
  Saving on_notice() const;
  Saving on_time() const;

  Terms terms_;
  Stop last_;
  Duration commit_cost_;
  bool has_stopped_ = false;
  bool is_first_stop_ = false;
  bool was_replay_dear_ = false;
  bool has_had_trial_ = false;
  Duration uncommitted_{};
  /// Of that, what no snapshot has.
  Duration unsaved_{};
};

}  // namespace relay::state
