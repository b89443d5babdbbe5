// For how long this process has been stopped or frozen, which the kernel does not count.
#pragma once

#include <cstdint>
#include <utility>

#include "os/clock.hpp"

namespace relay {

/// A stop interrupts the control thread's wait. For a while after each, that thread wakes often,
/// and what it oversleeps is counted. So a single pause is not.
class StopMeter {
 public:
  /// Call after each wait, with os::Poller::interruptions(). Returns when to call it again.
  Time look(std::uint64_t interruptions, Time now) {
    if (now > due_) so_far_ += now - due_;
    if (std::exchange(interruptions_, interruptions) != interruptions) watched_until_ = now + watch;
    due_ = now < watched_until_ ? now + tick : never;
    return due_;
  }
  Duration so_far() const { return so_far_; }

 private:
  static constexpr Duration tick = 10ms;
  static constexpr Duration watch = 1s;

  std::uint64_t interruptions_ = 0;
  Time watched_until_{};
  Time due_ = never;
  Duration so_far_{};
};

}  // namespace relay
