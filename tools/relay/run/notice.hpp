// A launcher's side of a drain. SIGTERM is held back while the processes here hand over, and is
// passed on after all if they have nothing to hand over, or nobody to take it.
#pragma once

#include "agent/agent.hpp"

namespace relay::tool {

class Notice {
 public:
  /// `agent` must outlive it.
  Notice(Agent& agent, Duration exit_timeout) : agent_(agent), exit_timeout_(exit_timeout) {}

  /// Returns whether that SIGTERM has become a notice, and so must not be passed on.
  bool take_sigterm(Time now);
  /// Call after each step of the agent. Returns true, once, when the SIGTERM is to be passed on.
  bool step(Time now);
  /// Whether some processes have handed over and left, and no member is still here.
  bool is_drained() const;

 private:
  bool has_any(bool (*is_meant)(const Agent::Program&)) const;
  /// In this generation. The job has got over any earlier crash.
  bool has_any_just_crashed() const;

  /// A program that has come to its end before its host could hand over has the only copy of its
  /// part of the result. So it gets as long to write that as a drained one does.
  bool lets_it_finish(Time now);

  Agent& agent_;
  Duration exit_timeout_;
  Time finish_by_ = never;
  bool has_had_sigterm_ = false;
  bool is_holding_sigterm_ = false;
  bool has_announced_ = false;
};

}  // namespace relay::tool
