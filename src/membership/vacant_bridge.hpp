// An agent that has no process left stays for as long as it is the only third of others' dead
// paths. The next roster lists it as a bridge. See journal/2742-a-bridge-outlasts-its-processes.md.
#pragma once

#include "membership/agent_context.hpp"
#include "membership/deadline.hpp"

namespace relay {

class VacantBridge {
 public:
  /// What it refers to must outlive this.
  explicit VacantBridge(const AgentContext& context) : context_(context) {}

  void step(Time now);
  /// Call while the membership of the old generation still stands.
  void close_generation();
  Time deadline() const { return deadline_.time(); }
  /// As of the last step.
  bool is_needed() const { return is_needed_; }
  /// The roster's bridges that are in touch with this agent.
  std::vector<AgentId> bridges_left() const;

 private:
  bool is_needed_in_its_generation(Time now);

  AgentContext context_;
  Deadline deadline_;
  bool is_needed_ = false;
  /// Those of the generation before. The reports of this one may have yet to tell of them.
  detour::Paths earlier_dead_paths_;
  Time vacated_at_ = never;
};

}  // namespace relay
