// Ends a slice that is still being made long after its phase has failed. The regroup waits for it,
// and a host that has notice can't.
#pragma once

#include <atomic>
#include <chrono>
#include <optional>

#include "relay/updates/updates.hpp"

namespace relay::detail {

class SliceBrake {
 public:
  /// It is no std::exception, so that a slice does not take it for an error of its own.
  struct Stop {};

  /// The flag is set, by any thread, at the latest when the job has failed.
  SliceBrake(const Updates& updates, const std::atomic<bool>& is_halted)
      : updates_(updates), is_halted_(is_halted) {}

  /// Call after each update, also one that is skipped. Throws Stop.
  [[gnu::always_inline]] void note_update() {
    if (is_halted_.load(std::memory_order_relaxed)) [[unlikely]]
      look();
  }

 private:
  using Clock = std::chrono::steady_clock;

  /// A slice of the usual length ends by itself, and never meets the exception.
  static constexpr std::chrono::seconds grace{2};

  [[gnu::noinline]] void look() {
    const Clock::time_point now = Clock::now();
    if (due_ && now >= *due_) throw Stop{};
    // The Updates hear of a failure only when something is sent.
    if (!due_ && updates_.job().failure()) due_ = now + grace;
  }

  const Updates& updates_;
  const std::atomic<bool>& is_halted_;
  std::optional<Clock::time_point> due_;
};

}  // namespace relay::detail
