// Which hosts set a job's pace, and why: a pure function of all hosts' paces.
// See journal/194-slow-hosts.md.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "roster/pace.hpp"

namespace relay {

struct SlowHost {
  enum class Cause : std::uint8_t { processor, link };

  AgentId agent = 0;
  Cause cause = Cause::processor;
  /// For people. It begins with the cause.
  std::string evidence;
};

/// None while no items move, and none that is only behind because it has more work.
std::vector<SlowHost> find_slow_hosts(const std::map<AgentId, Pace>& paces);

}  // namespace relay
