// Names hosts before their timeout, where the rules of eviction.hpp allow it, and remembers which.
#pragma once

#include "membership/agent_context.hpp"
#include "membership/eviction.hpp"

namespace relay {

class Evictor {
 public:
  /// What it refers to must outlive this.
  explicit Evictor(const AgentContext& context) : context_(context) {}

  /// Returns why not, if it does not. `spare_nodes` is as in RecoveryFlags.
  std::optional<std::string> evict(const std::vector<AgentId>& ids, int spare_nodes);
  /// At every step, while the agent has members.
  void apply_short_timeout(Time now);
  Time deadline() const { return short_timeout_.deadline(); }

  void close_generation();
  void open_generation();
  /// Peers that an earlier generation went on without, before their timeout, and since when.
  const std::map<AgentId, Time>& dropped_early() const { return dropped_early_; }

 private:
  AgentContext context_;
  ShortTimeout short_timeout_;
  /// By this agent, in this generation.
  std::vector<AgentId> evicted_;
  std::map<AgentId, Time> dropped_early_;
};

}  // namespace relay
