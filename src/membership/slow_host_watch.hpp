// Carries the hosts' paces to the lowest agent, and its findings to the log and to the slow hosts.
// See journal/194-slow-hosts.md.
#pragma once

#include "membership/drain.hpp"
#include "membership/pace_monitor.hpp"

namespace relay {

class SlowHostWatch {
 public:
  /// `drain` must outlive this.
  SlowHostWatch(const AgentContext& context, Drain& drain) : context_(context), drain_(drain) {}

  /// Has this host take notice once it sets the job's pace.
  void drain_if_slow() { drains_if_slow_ = true; }
  void hear_process(const Pace& pace, Time now);
  void hear_pace(AgentId from, Pace pace, Time now);
  void hear_too_slow(Time now);
  void close_generation() {
    paces_ = {};
    told_ = {};
  }

 private:
  /// Counts that one as leaving, unless fewer than half of the processes would then stay.
  bool spare(int agent);
  bool is_a_hand_over_due() const;

  AgentContext context_;
  Drain& drain_;
  PaceMonitor paces_;
  /// Those that have been told in this generation that they are too slow.
  AgentSet told_;
  bool drains_if_slow_ = false;
};

}  // namespace relay
