// What the parts of an AgentCore work on.
#pragma once

#include "membership/lineage.hpp"
#include "membership/local_processes.hpp"

namespace relay {

struct AgentContext {
  Mesh& mesh;
  Lineage& lineage;
  LocalProcesses& processes;
  /// Nothing while the agent is an outsider.
  std::optional<Membership>& membership;

  /// From the first generation on.
  const Roster& roster() const { return *lineage.roster(); }
  const Electorate& electorate() const { return *lineage.electorate(); }
};

}  // namespace relay
