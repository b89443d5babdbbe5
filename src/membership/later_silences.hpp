// Tells a host that fell silent after another from one that the same cut took. The first list waits
// for all of one cut, but not for a second. See journal/262-a-second-silent-host.md.
#pragma once

#include <algorithm>

#include "membership/detector/peer_status.hpp"
#include "membership/detector/timing.hpp"

namespace relay {

class LaterSilences {
 public:
  /// A peer has timed out, whose last answer was no later than that.
  void note_timeout(Time answered_by) {
    timed_out_since_ = std::max(timed_out_since_.value_or(answered_by), answered_by);
  }

  /// Whether it answered when those that have timed out had missed a probe, and a second try.
  bool has_outlasted_them(const PeerStatus& status, const detector::Timing& timing) const {
    return timed_out_since_ && status.answered_at > *timed_out_since_ + probe_time(timing) +
                                                        detector::time_to_call + 2 * status.latency;
  }

  /// Not one behind a firewall that works one way, which may have stood for any time.
  static bool is_silent(const PeerStatus& status, const detector::Timing& timing, Time now) {
    return status.answered_at < now - probe_time(timing);
  }

 private:
  static Duration probe_time(const detector::Timing& timing) {
    return timing.keepalive + timing.grace();
  }

  std::optional<Time> timed_out_since_;
};

}  // namespace relay
