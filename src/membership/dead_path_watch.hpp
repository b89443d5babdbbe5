// Which paths need a third, for the agents' messages or for the processes' links.
//
// Only a third knows of the links that it carries. It tells both ends, so that this outlasts it.
// The ends report their dead paths once any host may have to go, for bridges.hpp to judge.
#pragma once

#include "membership/agent_context.hpp"

namespace relay {

class DeadPathWatch {
 public:
  /// The pairs of hosts whose processes' links this host has carried since that time.
  using Gauge = std::function<detour::Paths(Time since)>;

  explicit DeadPathWatch(const AgentContext& context) : context_(context) {}

  void set_gauge(Gauge gauge) { gauge_ = std::move(gauge); }
  void hear(AgentId third, const CarriedLinks& links);
  /// Sends that agent what it may have missed.
  void repeat_to(AgentId peer, Time now);
  /// While the agent has members.
  void step(Time now);
  void close_generation() {
    next_reading_ = {};
    opened_at_ = never;
    has_failed_ = has_asked_for_a_test_ = false;
  }

 private:
  struct Word {
    std::vector<AgentId> other_ends;
    Time expires_at = never;
  };

  void read_gauge(Time now);
  void tell_ends(const detour::Paths& paths, Time now);
  AgentSet own_dead_paths() const;

  AgentContext context_;
  Gauge gauge_;
  Time next_reading_{};
  Time opened_at_ = never;
  bool has_failed_ = false;
  bool has_asked_for_a_test_ = false;
  /// Links end with their generation. This is the last time at which any were known to stand.
  Time linked_at_{};
  /// What each end has last been told.
  std::map<AgentId, std::vector<AgentId>> told_;
  /// By third.
  std::map<AgentId, Word> heard_;
};

}  // namespace relay
