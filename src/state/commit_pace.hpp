// When a resumable phase stops to commit its finished slices. See
// journal/1870-a-long-phase-commits-its-slices.md.
#pragma once

#include <cstdint>

#include "os/clock.hpp"

namespace relay::state {

/// How often losses have cut a process's resumable phases short.
class LossRate {
 public:
  void add_work(Duration time) { since_last_ += time; }
  void note_loss();
  /// Takes that one's experience, if it has more. A newcomer has none.
  void learn_from(const LossRate& other);
  /// How long to work between two commits that cost so much.
  Duration work_between_commits(Duration cost) const;

 private:
  Duration since_last_{};
  Duration before_last_{};
  std::uint64_t losses_ = 0;
};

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
