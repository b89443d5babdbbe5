// The failure detector's times that are the same for every peer.
#pragma once

#include <algorithm>

#include "os/clock.hpp"

namespace relay::detector {

/// Nothing wakes the agent when an acknowledgement comes.
inline constexpr Duration look_interval = 50ms;
/// A step that is this late follows a pause.
inline constexpr Duration own_pause = 500ms;
/// A look comes this long after a write on any network, since acknowledgements are delayed too.
inline constexpr Duration fast_round_trip = 100ms;
/// For a peer that is running to answer a roll call, with TCP's second try.
inline constexpr Duration time_to_answer = 350ms;
/// For a call to be answered, with TCP's second try.
inline constexpr Duration time_to_call = 1500ms;
/// The kernel gives up after 127 probes, which must not come before the timeout.
inline constexpr int probes_per_timeout = 10;

/// What follows from the job's timeout.
struct Timing {
  explicit Timing(Duration wanted)
      : timeout(std::max<Duration>(wanted, 2s)),
        keepalive(
            std::max(std::chrono::floor<std::chrono::seconds>(timeout / probes_per_timeout), 1s)),
        least_allowance(std::max<Duration>(timeout / 20, 250ms)) {}

  /// The kernel's timers are coarse, so a probe may be this late.
  Duration grace() const { return Duration{keepalive} / 4; }
  /// While its own interface is down, the kernel gives up after 15 tries, however close together.
  Duration longest_back_off() const { return std::max<Duration>(timeout / 8, keepalive); }

  /// Keepalive counts in whole seconds, and a short timeout must leave time for a second try.
  Duration timeout;
  std::chrono::seconds keepalive;
  /// Lateness brings more reports and calls, which must not feed the congestion that caused it.
  Duration least_allowance;
};

/// So that the looks at many peers share one wake-up.
inline Time rounded_up(Time time, Duration grid) {
  return time + grid - (time.time_since_epoch() + grid - 1ns) % grid - 1ns;
}

}  // namespace relay::detector
