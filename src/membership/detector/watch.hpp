// How closely one peer is watched, where there are too many to probe them all.
//
//   resting -> checking -> resting     a write, which is acknowledged in time
//              checking -> watched     it is not, or anything else is wrong
//   resting -------------> watched     there is a reason to suspect the peer
//                          watched -> resting, once all has been well for the timeout
//
// A resting peer is not probed, and no clock runs against it.
#pragma once

#include <cstdint>

#include "membership/detector/timing.hpp"

namespace relay::detector {

/// What this agent wants of a peer while all is well.
enum class Tie : std::uint8_t {
  watched,  ///< It never rests.
  kept,     ///< It rests, and stays connected.
  passing,  ///< It rests, and after a while the two hang up.
};

class Watch {
 public:
  enum class Phase : std::uint8_t { watched, checking, resting };

  Tie tie() const { return tie_; }
  Time tied_at() const { return tied_at_; }
  Phase phase() const { return phase_; }
  /// A peer that is roused is taken to have answered the last probe that it would have had. So a
  /// cut is given as long to heal as it is for one that was watched all along.
  Time presumed_answer() const { return presumed_answer_; }
  bool may_rest(Time now) const { return tie_ != Tie::watched && now >= watched_until_; }

  void set_tie(Tie tie, Time now) {
    tie_ = tie;
    tied_at_ = now;
  }
  void rouse(const Timing& timing, Time now) {
    phase_ = Phase::checking;
    presumed_answer_ = now - timing.keepalive;
  }
  void watch(Time until) {
    phase_ = Phase::watched;
    watched_until_ = std::max(watched_until_, until);
  }
  void rest() { phase_ = Phase::resting; }

 private:
  Tie tie_ = Tie::watched;
  Phase phase_ = Phase::watched;
  Time tied_at_{};
  Time presumed_answer_{};
  Time watched_until_{};
};

}  // namespace relay::detector
