// Who is called, and for what. Both proofs of a handshake cover this, so a call that somebody
// passes on to another listener opens nothing there.
#pragma once

#include <cstdint>
#include <vector>

namespace relay {

enum class Purpose : std::uint8_t {
  // Of a call to a process. Its id is its incarnation.
  link,    ///< One of a conveyor's links.
  status,  ///< For `relay status` and the statistics. See stats/enquiry.hpp.

  // Of a call to an agent.
  mesh,        ///< From another agent. Its id is its AgentId.
  enrolment,   ///< From one of its processes. Its id is made of its local socket's name.
  rendezvous,  ///< It has no id: the caller's announcement says which job it is for.
  detour,      ///< From a process that can't reach another. Its id is its AgentId. See detour.hpp.
};

struct Callee {
  Purpose purpose = Purpose::link;
  std::uint64_t id = 0;

  bool operator==(const Callee&) const = default;
};

/// All that one listener answers to.
using Callees = std::vector<Callee>;

inline Callees callees_of_process(std::uint64_t incarnation) {
  return {{Purpose::link, incarnation}, {Purpose::status, incarnation}};
}

}  // namespace relay
