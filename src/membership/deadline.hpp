// When the next step is due, as whoever waits for a time has said during this one.
#pragma once

#include <algorithm>

#include "os/clock.hpp"

namespace relay {

class Deadline {
 public:
  Time time() const { return time_; }
  void step_by(Time time) { time_ = std::min(time_, time); }
  /// If not, the next step is due then.
  bool has_come(Time time, Time now) {
    if (now < time) step_by(time);
    return now >= time;
  }

 private:
  Time time_ = never;
};

}  // namespace relay
