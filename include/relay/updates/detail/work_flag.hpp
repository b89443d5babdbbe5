// Shows a pause limit that the program is making updates, although it takes no turn.
#pragma once

#include <atomic>

namespace relay::detail {

/// The control thread lowers the flag, and takes it for a sign of life. Never raise it for what a
/// handler sends: one call of a handler that does not end is a pause.
class WorkFlag {
 public:
  /// Null without a pause limit.
  explicit WorkFlag(std::atomic<bool>* flag) : flag_(flag) {}

  [[gnu::always_inline]] bool is_watched() const { return flag_ != nullptr; }
  [[gnu::always_inline]] void raise() const {
    if (flag_ != nullptr) flag_->store(true, std::memory_order_relaxed);
  }
  /// For many threads at once, which then only share the flag's cache line.
  [[gnu::always_inline]] void raise_beside_others() const {
    if (flag_ != nullptr && !flag_->load(std::memory_order_relaxed)) raise();
  }

 private:
  std::atomic<bool>* flag_;
};

}  // namespace relay::detail
