// An agent's work as the third host of other processes' detours. See channel/detour.hpp.
//
// The bytes pass through a thread of their own, so that they never delay the failure detector. It
// is started for the first detour, which most jobs never need.
//
// It never runs out of descriptors. When its share is used up, the detour that has been idle for
// longest makes way. A link outlives its connection, and calls again when it is next needed.
#pragma once

#include <limits>
#include <memory>
#include <set>
#include <utility>

#include "channel/reception.hpp"
#include "roster/roster.hpp"

namespace relay {

class Bridge {
 public:
  using Paths = std::set<std::pair<AgentId, AgentId>>;

  /// How many detours an agent can carry that has that limit on descriptors, and needs so many for
  /// itself.
  static long capacity_for(long limit, long own_descriptors);

  Bridge();
  Bridge(const Bridge&) = delete;
  Bridge& operator=(const Bridge&) = delete;
  /// Resets every detour.
  ~Bridge();

  /// Takes over a call whose introduction is a DetourRequest. It leads only to a member of
  /// `roster`, which is null until the job has formed.
  void serve(Caller caller, const Roster* roster);
  void set_capacity(long detours) { capacity_ = detours; }
  /// The pairs of hosts, in both orders, for which it has a detour or has had one since then.
  Paths paths_served(Time since) const;

 private:
  class Worker;

  /// Returns false if it can't be had.
  bool start_worker();

  long capacity_ = std::numeric_limits<long>::max();
  std::unique_ptr<Worker> worker_;
  bool has_warned_ = false;
};

}  // namespace relay
