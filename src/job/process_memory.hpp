// What Relay needs in a process besides its conveyors' bounds. journal/301-one-roster-a-node.md has
// the measurements behind each figure.
#pragma once

#include <cstddef>

#include "route/shape.hpp"

namespace relay {

struct ProcessMemory {
  /// Its share of its node's image of the roster, and its own tables of nodes and ranks.
  std::size_t roster_bytes = 0;
  /// Only while it makes a conveyor.
  std::size_t planning_bytes = 0;
  /// The control thread, and the kernel's page tables and sockets.
  std::size_t system_bytes = 0;

  /// For the process of that job which needs the most.
  static ProcessMemory of(const Shape& shape, int neighbours);
  std::size_t total() const { return roster_bytes + planning_bytes + system_bytes; }
};

}  // namespace relay
