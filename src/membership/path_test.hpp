// Before a host goes by choice, those that stay test their paths with full packets. One may have
// just died, or pass only the small packets that agents send. The test gets it a detour, and so
// makes it known to bridges.hpp. See journal/2743-paths-are-tested-before-a-host-goes.md.
//
// One host that reaches all the others directly can bridge any two. So the first tests alone, and
// the rest do only if it has not shown that in time.
#pragma once

#include "membership/colleagues.hpp"
#include "membership/deadline.hpp"
#include "membership/findings.hpp"

namespace relay {

class PathTest {
 public:
  /// All must outlive this.
  PathTest(Findings& known, Colleagues& colleagues, Deadline& deadline)
      : known_(known), colleagues_(colleagues), deadline_(deadline) {}

  void hear(int from, const FullPacket& packet, Time now);
  /// A new connection must take a full packet too, or a bad path would seem to have healed.
  void repeat_to(int agent, Time now);
  /// Puts this agent's result in its report. Nobody waits for the `deferred`.
  void step(const AgentSet& deferred, Time now);

  /// Whether some host is to go, and the reports don't show yet if the rest can do without it.
  bool is_open() const { return is_open_; }
  /// And this agent's result is among those that are missing.
  bool awaits_own_result() const { return awaits_own_result_; }

 private:
  /// Nothing if no host is to go.
  AgentSet those_that_stay() const;
  PathsTested test(const AgentSet& others, Time now);

  Findings& known_;
  Colleagues& colleagues_;
  Deadline& deadline_;
  bool is_open_ = false;
  bool awaits_own_result_ = false;
  Time opened_at_ = never;
  Time asked_at_ = never;
  AgentSet asked_;
  AgentSet answered_;
  /// Of those, the ones whose direct paths were in trouble as they answered.
  AgentSet troubled_;
  AgentSet askers_;
};

}  // namespace relay
