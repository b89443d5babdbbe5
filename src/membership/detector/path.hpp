// The connections and calls between this agent and one peer, and what follows from them together.
// The parts that judge the peer read this.
#pragma once

#include "membership/detector/dialer.hpp"
#include "membership/detector/inbound.hpp"
#include "membership/detector/outbound.hpp"
#include "membership/detector/signing.hpp"

namespace relay::detector {

struct Path {
  RoundTrips trips;
  Inbound inbound;
  Outbound outbound;
  Dialer dialer;
  Signing signing;
  /// The end of this agent's last pause.
  Time woken_at{};

  const Timing& timing() const { return trips.timing(); }
  bool may_only_be_slow(Time now) const {
    return outbound.is_up() && !outbound.is_all_acknowledged() &&
           now - trips.time_to_deliver(now) < outbound.unacknowledged_since();
  }
  /// After a pause of this agent, for a new call to be answered.
  Duration time_to_try_again() const { return look_interval + trips.allowance(); }
  bool is_just_after_waking(Time time) const { return time < woken_at + time_to_try_again(); }
};

}  // namespace relay::detector
