// When an agent asks to go on without a host before its timeout. A request fails the generation, so
// none is made that removals.hpp would plainly refuse. See journal/191-not-standing-idle.md.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "membership/membership.hpp"

namespace relay {

/// Why the job can't do without those agents, if it can't. All that are lost or late count as gone
/// too. `spare_nodes` is as in RecoveryFlags.
std::optional<std::string> objection_to_losing(const AgentSet& agents, const Membership& membership,
                                               int spare_nodes);

/// Finds the agents of one generation that have been silent for the shorter timeout, if the job can
/// do without them.
class ShortTimeout {
 public:
  /// Call at every step. A `limit` of zero finds none.
  AgentSet review(const Membership& membership, Duration limit, int spare_nodes, Time now);
  /// The silence so far does not count.
  void restart() { late_since_.clear(); }
  Time deadline() const { return deadline_; }

 private:
  /// Since when each has been late while this agent was running, and so was calling it.
  std::map<int, Time> late_since_;
  /// So many were silent that the job had to wait, and some still are. A cut heals link by link, so
  /// the last hosts to answer get the whole timeout.
  bool has_had_to_wait_ = false;
  Time deadline_ = never;
};

}  // namespace relay
