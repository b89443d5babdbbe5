// Says whether runs pay on this network. Coding takes the process's own time, and saves a third of
// what the network costs it: the time in which it waits, or the kernel works for it. Both are per
// key. In doubt it codes, which loses far less on a fast network than it gains on a slow one.
// It reads no clock. See journal/1830-counts-in-runs.md.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

namespace relay::detail {

class CodingVerdict {
 public:
  using Duration = std::chrono::nanoseconds;

  /// Several times what the bins and the conveyor hold, so that a slow link shows.
  static constexpr std::uint64_t keys_in_a_trial = 1 << 22;
  /// Single updates are judged sooner, since a mistake there is dearer.
  static constexpr std::uint64_t singles_in_a_trial = 1 << 20;
  /// A key takes about 10 ns to code and to read, and half as many bytes again without that.
  static constexpr Duration cheap_in_runs{14};
  static constexpr Duration dear_alone{22};

  bool pays() const { return pays_; }

  /// `lost` is all of the trial's time in which this thread did no work of its own.
  void judge(std::uint64_t keys, Duration lost) {
    const Duration for_a_key = lost / static_cast<Duration::rep>(keys);
    if (pays_) {
      cheap_trials_ = for_a_key < cheap_in_runs ? cheap_trials_ + 1 : 0;
      pays_ = cheap_trials_ < cheap_trials_needed_;
    } else if (for_a_key <= dear_alone) {
      dear_trials_ = 0;
    } else if (++dear_trials_ == dear_trials_needed) {
      // A link near the limit is cheap in runs and dear without, so each mistake makes it warier.
      cheap_trials_needed_ = std::min(4 * cheap_trials_needed_, most_trials_needed);
      cheap_trials_ = dear_trials_ = 0;
      pays_ = true;
    }
  }

 private:
  static constexpr int most_trials_needed = 64;
  /// In a row, since any process that stands still for a moment makes one trial dear for all.
  static constexpr int dear_trials_needed = 3;

  bool pays_ = true;
  int cheap_trials_ = 0;
  int dear_trials_ = 0;
  int cheap_trials_needed_ = 1;
};

}  // namespace relay::detail
