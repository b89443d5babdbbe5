// An agent's own farewell: whom it tells, and when it may end.
#pragma once

#include <set>

#include "membership/farewell_forwarder.hpp"

namespace relay {

class Leaving {
 public:
  explicit Leaving(const AgentContext& context) : context_(context), forwarder_(context) {}

  /// Call before an applicant goes on to the next generation. It can't see the death of a member
  /// that it never had a connection with, such as the one that it replaces.
  void note_unmet_members();
  void close_generation() { forwarder_.close_generation(); }
  /// Any process that is still here is lost.
  void begin(Time now);
  bool has_begun() const { return farewell_.has_value(); }
  void hear(const PeerMessage& message) { forwarder_.hear(message); }
  void step(Time now);
  Time deadline() const { return forwarder_.deadline(); }
  void repeat_to(AgentId peer, Time now);
  /// Whether each peer has the farewell, has gone or timed out, or is silent and `dropped_early`.
  bool is_over(const std::map<AgentId, Time>& dropped_early) const;

 private:
  void say_farewell(AgentId peer, Time now);

  AgentContext context_;
  FarewellForwarder forwarder_;
  /// Unless they are members or connected, nobody waits for these.
  std::set<AgentId> unmet_;
  /// Once it leaves.
  std::optional<Farewell> farewell_;
};

}  // namespace relay
