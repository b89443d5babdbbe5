// When a resumable phase stops to commit its finished slices. See
// journal/1870-a-long-phase-commits-its-slices.md.
#pragma once

#include <optional>

#include "os/clock.hpp"

namespace relay::state {

/// How often losses have cut this process's resumable phases short.
class LossRate {
 public:
  void add_work(Duration time) { since_last_ += time; }
  void note_loss();
  /// The work that can be expected between two. One loss says nothing about the next, so it is
  /// Duration::max() until there have been two.
  Duration time_between() const;

 private:
  Duration since_last_{};
  std::optional<Duration> between_last_two_;
  bool has_had_loss_ = false;
};

/// How long to work between two commits that cost so much.
Duration work_between_commits(Duration cost, Duration time_between_losses);

/// What the next commit of slices will cost. A trial with a small part of the state says what the
/// network and the packing take, and the last commit what the rest does, such as a disk.
class CommitCost {
 public:
  /// A trial takes one of so many parts.
  static constexpr int parts = 32;

  /// `latency` is the time of an epoch with nothing in it.
  void note_trial(Duration time, Duration latency);
  /// Of the commit that has followed the last trial.
  void note_commit(Duration time);
  Duration expected() const;

 private:
  Duration by_trial_{};
  Duration by_trial_at_commit_{};
  Duration of_commit_{};
};

}  // namespace relay::state
