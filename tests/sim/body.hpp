// Processes and agents as their kernels see them: threads that sleep, wake and may be stopped, and
// an end.
//
// A fault may strike in the middle of a step. The step then runs on, but what it sends is held
// back until the pause is over, or dropped if the process is dead.
#pragma once

#include <functional>
#include <map>
#include <span>
#include <vector>

#include "stage.hpp"

namespace relay::sim {

struct Interval {
  Time start;
  Time end;

  bool overlaps(const Interval& other) const { return start <= other.end && other.start <= end; }
};

/// It runs only when woken, so that a wake-up that the real code fails to ask for shows as a hang.
class Thread {
 public:
  Thread(Stage& stage, std::function<void()> step, Duration least_delay = 1us)
      : stage_(stage), step_(std::move(step)), least_delay_(least_delay) {}

  void wake();
  /// Only the earliest is kept, so each step must ask again.
  void wake_by(Time time) {
    if (time < alarm_clock_) set_alarm_clock(time);
  }
  void pause_until(Time time);
  void end() { paused_until_ = never; }

  /// Now, unless it is paused; `never` once it has ended.
  Time runs_at() const { return std::max(stage_.now(), paused_until_); }
  bool is_running() const { return paused_until_ <= stage_.now(); }
  /// In order, and apart from each other.
  std::span<const Interval> pauses() const { return pauses_; }
  bool was_paused_in(const Interval& interval) const;
  /// When the last pause that began by then was, or will be, over.
  Time resumed_at(Time time) const;

 private:
  void set_alarm_clock(Time time);

  Stage& stage_;
  std::function<void()> step_;
  Duration least_delay_;
  std::vector<Interval> pauses_;
  Time paused_until_{};
  Time alarm_clock_ = never;
  bool is_woken_ = false;
};

struct AgentBody {
  bool is_alive() const { return ended_at == never; }
  bool had_died_by(Time time) const { return was_killed && ended_at <= time; }

  /// The host's number for a first agent. Later ones are numbered on from there.
  int id;
  int host;
  Thread thread;

  Time started_at;
  Time ended_at = never;
  /// When it began its farewells.
  Time left_at = never;
  /// When the others had them. It ends then, unless some of its processes run on.
  Time parted_at = never;
  bool has_notice = false;
  Time notice_at = never;
  /// When each order to evict it was given, by its id, unless that was refused.
  std::map<std::uint64_t, Time> evictions;
  /// When an agent accepted the first of those.
  Time evicted_at = never;
  /// `relay evict` was run for it while it worked.
  bool was_evicted_in_health = false;
  bool was_given_an_order = false;
  bool was_killed = false;
  bool must_leave = false;
};

struct Body {
  bool is_alive() const { return ended_at == never; }

  /// The launch rank of a first member. Later processes are numbered on from there.
  int id;
  int host;
  AgentBody& agent;
  Thread application;
  Thread control;

  Time started_at;
  Time ended_at = never;
  /// When it ended or, if that was earlier, was refused a place in the job.
  Time gone_at = never;
  bool has_crashed = false;
  Time starved_at = never;
  /// When a connection of one of its conveyors was reset.
  std::vector<Time> link_resets;
  // Faults that wait for their chance.
  bool must_leave = false;
  bool must_abort = false;
  bool must_starve = false;
  bool must_hand_over = false;
  bool must_reset_a_link = false;
  bool must_miss_a_link = false;
};

}  // namespace relay::sim
