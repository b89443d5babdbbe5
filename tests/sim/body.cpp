#include "body.hpp"

#include <algorithm>

namespace relay::sim {

void Thread::wake() {
  if (is_woken_ || runs_at() == never) return;
  is_woken_ = true;
  const Duration delay = least_delay_ + stage_.random.skewed_up_to(stage_.scenario.longest_wake_up);
  stage_.timeline.at(runs_at() + delay, [this] {
    is_woken_ = false;
    if (is_running()) {
      step_();
    } else {
      wake();
    }
  });
}

void Thread::set_alarm_clock(Time time) {
  alarm_clock_ = time;
  stage_.timeline.at(time, [this, time] {
    if (alarm_clock_ != time) return;
    alarm_clock_ = never;
    wake();
  });
}

void Thread::pause_until(Time time) {
  if (time <= paused_until_) return;
  if (is_running()) pauses_.push_back({stage_.now(), time});
  pauses_.back().end = paused_until_ = time;
}

bool Thread::was_paused_in(const Interval& interval) const {
  return std::ranges::any_of(pauses_,
                             [&](const Interval& pause) { return pause.overlaps(interval); });
}

Time Thread::resumed_at(Time time) const {
  Time resumed{};
  for (const Interval& pause : pauses_) {
    if (pause.start <= time) resumed = pause.end;
  }
  return resumed;
}

}  // namespace relay::sim
