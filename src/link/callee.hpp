// Who is called, and for what. Both proofs of a handshake cover this, so a call that somebody
// passes on to another listener opens nothing there.
#pragma once

#include <cstdint>
#include <vector>

namespace relay {

enum class Purpose : std::uint8_t {
  // Of a call to a process. Its id is its incarnation.
  control,  ///< Gossip and questions, both ways.
  watch,    ///< Nothing but last words, so that the kernels' keepalive never stops.
  link,     ///< One of a conveyor's links.
  apply,    ///< A spare or a replacement asks to be admitted at the next regroup.
  tether,   ///< Idle, until its end shows an exit. See job/tethers.hpp.
  inquiry,  ///< Asks only whether the one called is still at its address. See job/inquiry.hpp.
  status,   ///< For `relay status` and the statistics. See insight/enquiry.hpp.

  // Of a call at start-up.
  rendezvous,  ///< To the meeting point. A job has only one, so it needs no id.
  enrolment,   ///< To a launcher, from one of its processes. Its id is made of its socket's name.
  convener,    ///< A job has only one.
  steward,     ///< Its id is its node's os::network_key().
};

struct Callee {
  Purpose purpose = Purpose::control;
  std::uint64_t id = 0;

  bool operator==(const Callee&) const = default;
};

/// All that one listener answers to.
using Callees = std::vector<Callee>;

inline Callees callees_of_process(std::uint64_t incarnation) {
  using enum Purpose;
  Callees callees;
  for (const Purpose purpose : {control, watch, link, apply, tether, inquiry, status}) {
    callees.push_back({purpose, incarnation});
  }
  return callees;
}

}  // namespace relay
