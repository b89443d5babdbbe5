// What an operator may ask of a running job. A process passes it on to its agent, which decides.
#pragma once

#include <cstdint>
#include <string>
#include <tuple>
#include <vector>

#include "roster/roster.hpp"

namespace relay {

struct Order {
  /// Any number, which the reply repeats.
  std::uint64_t id = 0;
  /// Those to evict. Without any, the agent that gets the order is to drain its own host.
  std::vector<AgentId> to_evict;
  /// All that are drained together. None of them is an heir to another.
  std::vector<AgentId> to_drain;

  bool is_drain() const { return to_evict.empty(); }
  static auto fields(auto& self) { return std::tie(self.id, self.to_evict, self.to_drain); }
};

struct OrderReply {
  std::uint64_t id = 0;
  /// Empty if the order is carried out.
  std::string objection;

  static auto fields(auto& self) { return std::tie(self.id, self.objection); }
};

}  // namespace relay
