// How slow the path to one peer is, and so how long each thing may take on it.
#pragma once

#include <array>

#include "membership/detector/timing.hpp"

namespace relay::detector {

class RoundTrips {
 public:
  /// `timing` must outlive this.
  explicit RoundTrips(const Timing& timing) : timing_(&timing) {}

  void note(Duration round_trip);
  /// A write has been acknowledged after that time, on the connection that it was made on.
  void note_delivery(Duration took, Time now);

  const Timing& timing() const { return *timing_; }
  Duration last() const { return last_; }
  /// What a round trip has lately taken, if that is more than on any fast network.
  Duration latency() const { return latency_; }
  /// How long an acknowledgement or a call may take before the peer counts as late.
  Duration allowance() const {
    return std::max(timing_->least_allowance, (latency_ + fast_round_trip) * 3 / 2);
  }
  /// How long a call may go without an answer.
  Duration patience() const { return 2 * timing_->keepalive + 2 * allowance(); }
  /// For a question to get there and its answer back, with TCP's second try.
  Duration time_to_reply() const { return time_to_answer + 3 * latency_; }
  /// What a network that is always slow adds to the timeout, so that a cut which heals in time is
  /// seen to have healed.
  Duration time_to_mend() const;
  /// For so long a write may only be slow, as another has lately been. A queue fills and empties,
  /// so quick round trips in between don't count. More calls and detours would only fill it.
  Duration time_to_deliver(Time now) const { return now < slow_until_ ? time_to_deliver_ : 0s; }
  /// The timeout on this path.
  Duration limit() const { return timing_->timeout + time_to_mend(); }

 private:
  Duration excess_of(Duration round_trip) const;

  const Timing* timing_;
  Duration last_{};
  Duration latency_{};
  Duration time_to_deliver_{};
  Time slow_until_{};
  /// The last few, as far as there have been any.
  std::array<Duration, 3> recent_{Duration::max(), Duration::max(), Duration::max()};
};

}  // namespace relay::detector
