// Ends a slice that is still being made long after its phase has failed. The regroup waits for it,
// and a host that has notice can't.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <optional>
#include <utility>

#include "relay/updates/updates.hpp"

namespace relay::detail {

class SliceBrake {
 public:
  /// It is no std::exception, so that a slice does not take it for an error of its own.
  struct Stop {};

  explicit SliceBrake(const Updates& updates) : updates_(updates) {}

  /// Call after each update, also one that is skipped. Throws Stop.
  [[gnu::always_inline]] void note_update() {
    if (--left_until_look_ == 0) [[unlikely]]
      look();
  }

 private:
  using Clock = std::chrono::steady_clock;

  static constexpr std::uint32_t most_updates_per_look = 1024;
  static constexpr std::chrono::milliseconds interval{10};
  /// A slice of the usual length ends by itself, and never meets the exception.
  static constexpr std::chrono::seconds grace{2};

  [[gnu::noinline]] void look() {
    const Clock::time_point now = Clock::now();
    const bool is_slow = now - std::exchange(looked_at_, now) > interval;
    updates_per_look_ = is_slow ? 1 : std::min(2 * updates_per_look_, most_updates_per_look);
    left_until_look_ = updates_per_look_;
    if (due_ && now >= *due_) throw Stop{};
    // The Updates hear of a failure only when something is sent.
    if (!due_ && updates_.job().failure()) due_ = now + grace;
  }

  const Updates& updates_;
  std::uint32_t updates_per_look_ = 1;
  std::uint32_t left_until_look_ = 1;
  Clock::time_point looked_at_ = Clock::now();
  std::optional<Clock::time_point> due_;
};

}  // namespace relay::detail
