#include "body.hpp"

namespace relay::sim {

void Thread::wake() {
  if (is_woken_ || runs_at() == never) return;
  is_woken_ = true;
  const Duration delay = 1us + stage_.random.skewed_up_to(stage_.scenario.longest_wake_up);
  stage_.timeline.at(runs_at() + delay, [this] {
    is_woken_ = false;
    if (runs_at() == stage_.now()) {
      step_();
    } else {
      wake();
    }
  });
}

void Thread::wake_by(Time time) {
  if (time >= alarm_clock_) return;
  alarm_clock_ = time;
  stage_.timeline.at(time, [this, time] {
    if (alarm_clock_ != time) return;
    alarm_clock_ = never;
    wake();
  });
}

}  // namespace relay::sim
