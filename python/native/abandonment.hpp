// What becomes of a job when a script gives up an epoch.
//
// Only the script's next step shows why it did: it may end, abort or call Relay again. So nothing
// final happens before that. See journal/bugs/915-caught-memory-error-ends-the-job.md.
#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <string>

#include "relay/job.hpp"

namespace relay::python {

/// The others see a loss. After a lack of memory, descriptors or threads, a launcher may replace
/// it.
void leave_as_lost(Job& job, bool for_a_lack);

class Abandonment {
 public:
  enum class Why : std::uint8_t {
    /// An exception has left the epoch.
    raised,
    /// No exception came by, so the script may have caught a MemoryError.
    unseen
  };

  /// The script was interrupted, is exiting or lacks memory, which is no reason for others to stop.
  void note_own_trouble(bool is_lack) {
    is_lack_ = is_lack;
    has_own_trouble_ = true;
  }
  /// Whether an exception has come out of the last run_with_recovery(), and so out of its epochs.
  void note_raised(bool has_raised) { has_raised_ = has_raised; }
  /// The script has gone on, so what it met before is no reason to give up this epoch.
  void note_epoch_begun() { has_raised_ = has_own_trouble_ = false; }
  void note_wish_to_abort() { wishes_to_abort_ = true; }

  /// Any thread may call it as the epoch is given up. If the script is slow to take its next step,
  /// this fails the generation with `regrouping`, which frees the others and decides nothing.
  void tell_the_others_soon(const Job& job, const std::string& message);

  /// Call it in the turn of the script's next call. Either this process leaves, and is only lost,
  /// or the job fails as misuse.
  void settle(Job job, const std::string& message, Why why);
  /// In place of that for a slice: leaves, if the script has had trouble of its own.
  void spare_the_others(const Job& job);
  /// Call it after settle(). Throws MisuseError if the process has left, and can't know that.
  void throw_if_left_unawares();

 private:
  /// False if the script wishes to abort, or there are no others.
  bool try_to_leave(Job job);

  std::atomic<bool> has_own_trouble_ = false;
  std::atomic<bool> is_lack_ = false;
  std::atomic<bool> has_raised_ = false;
  std::atomic<bool> wishes_to_abort_ = false;
  /// The one that tell_the_others_soon() has failed, until that is settled.
  std::atomic<int> interrupted_generation_ = -1;
  bool has_left_ = false;
  std::optional<std::string> untold_;
};

}  // namespace relay::python
