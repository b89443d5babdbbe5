// Ends a slice that is still being made long after its phase has failed. The regroup waits for it,
// and a host that has notice can't.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include "relay/updates/updates.hpp"

namespace relay::detail {

class SliceBrake {
 public:
  /// It is no std::exception, so that a slice does not take it for an error of its own.
  struct Stop {};

  explicit SliceBrake(const Updates& updates) : updates_(updates) {}

  /// Call after each update, with their count. Throws Stop.
  [[gnu::always_inline]] void note_update(std::uint64_t count) {
    if (count % updates_per_look == 0) [[unlikely]]
      look();
  }

 private:
  using Clock = std::chrono::steady_clock;

  static constexpr std::uint64_t updates_per_look = 1024;
  /// A slice of the usual length ends by itself, and never meets the exception.
  static constexpr std::chrono::seconds grace{2};

  [[gnu::noinline]] void look() {
    if (!updates_.failure()) return;
    if (!due_) due_ = Clock::now() + grace;
    if (Clock::now() >= *due_) throw Stop{};
  }

  const Updates& updates_;
  std::optional<Clock::time_point> due_;
};

}  // namespace relay::detail
