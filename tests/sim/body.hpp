// A process as its kernel sees it: two threads that sleep, wake and may be stopped, and an end.
//
// A fault may strike in the middle of a step. The step then runs on, but what it sends is held
// back until the pause is over, or dropped if the process is dead.
#pragma once

#include <functional>

#include "stage.hpp"

namespace relay::sim {

/// It runs only when woken, so that a wake-up that the real code fails to ask for shows as a hang.
class Thread {
 public:
  Thread(Stage& stage, std::function<void()> step) : stage_(stage), step_(std::move(step)) {}

  void wake();
  /// Only the earliest is kept, so each step must ask again.
  void wake_by(Time time);
  void pause_until(Time time) { paused_until_ = std::max(paused_until_, time); }
  void end() { paused_until_ = never; }

  /// Now, unless it is paused; `never` once it has ended.
  Time runs_at() const { return std::max(stage_.now(), paused_until_); }
  /// When its last pause was, or will be, over.
  Time paused_until() const { return paused_until_; }

 private:
  Stage& stage_;
  std::function<void()> step_;
  Time paused_until_{};
  Time alarm_clock_ = never;
  bool is_woken_ = false;
};

struct Body {
  bool is_alive() const { return ended_at == never; }

  /// The launch rank of a first member. Later processes are numbered on from there.
  int id;
  int host;
  Thread application;
  Thread control;

  Time ended_at = never;
  /// When it ended or, if that was earlier, began its farewells.
  Time gone_at = never;
  /// From then on another process answers at its port.
  Time port_taken_at = never;
  bool is_usurper_a_stranger = false;
  bool has_crashed = false;
  /// Its kernel went with it, and closed nothing.
  bool has_lost_power = false;
  bool was_frozen = false;
  // Faults that wait for their chance.
  bool must_leave = false;
  bool must_reset_a_link = false;
};

}  // namespace relay::sim
