// How closely one peer is watched, where there are too many to probe them all.
//
//   resting -> checking -> resting     a write, which is acknowledged in time
//              checking -> watched     it is not, or anything else is wrong
//   resting -------------> watched     another agent suspects the peer
//                          watched -> resting, once all has been well for the timeout
//
// A resting peer is not probed, and no clock runs against it. A sweep writes to it now and then.
// Each agent sweeps in an order of its own, so a host that falls silent is missed at once by some.
#pragma once

#include <cstdint>

#include "membership/detector/timing.hpp"
#include "roster/roster.hpp"

namespace relay::detector {

class Watch {
 public:
  enum class Phase : std::uint8_t { watched, checking, resting };

  Phase phase() const { return phase_; }
  /// A peer that is roused is taken to have answered the last probe that it would have had. So a
  /// cut is given as long to heal as it is for one that was watched all along.
  Time presumed_answer() const { return presumed_answer_; }
  /// If this check fails, the other agents have no reason yet to know.
  bool is_sweeping() const { return is_sweeping_; }
  bool may_rest(Time now) const { return now >= watched_until_; }

  void rouse(const Timing& timing, Time now) {
    phase_ = Phase::checking;
    presumed_answer_ = now - timing.keepalive;
  }
  void note_sweep() { is_sweeping_ = true; }
  void watch(Time until) {
    phase_ = Phase::watched;
    watched_until_ = std::max(watched_until_, until);
    is_sweeping_ = false;
  }
  void rest(Time next_sweep) {
    phase_ = Phase::resting;
    next_sweep_ = next_sweep;
    is_sweeping_ = false;
  }
  Time next_sweep() const { return next_sweep_; }

 private:
  Phase phase_ = Phase::watched;
  bool is_sweeping_ = false;
  Time presumed_answer_{};
  Time watched_until_{};
  Time next_sweep_ = never;
};

/// When the sweep of `self`, which takes `period`, next comes to `peer`.
Time next_sweep(AgentId self, AgentId peer, Duration period, Time now);

}  // namespace relay::detector
