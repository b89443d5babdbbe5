// Lets a leaver go that stays as a third for other leavers, once this agent, which is to stay, has
// had a direct answer from each of those. See farewell_forwarder.hpp.
#pragma once

#include <set>

#include "membership/agent_context.hpp"

namespace relay {

class ThirdRelease {
 public:
  explicit ThirdRelease(const AgentContext& context) : context_(context) {}

  /// Any other message may have been on its way since before their path died.
  void note_pong(AgentId from);
  /// For a message that is not of a later generation.
  void hear(AgentId from, const PeerMessage& message, Time now);
  void step(Time now);
  void close_generation() { asked_.clear(); }

 private:
  AgentContext context_;
  std::set<AgentId> thirds_;
  /// Each is asked once in a generation, however many stay for it.
  std::set<AgentId> asked_;
  std::set<AgentId> unheard_;
};

}  // namespace relay
