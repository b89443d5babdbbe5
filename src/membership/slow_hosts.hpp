// Which hosts set a job's pace, and why: a pure function of all hosts' paces.
// See journal/194-slow-hosts.md.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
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

/// The bytes that the median host's link carries for each process in a microsecond.
double usual_throughput(const std::map<AgentId, Pace>& paces);

/// None while no items move, and none that is only behind because it has more work. Nor one that is
/// catching up at full speed, if the best usual_throughput() so far is given.
std::vector<SlowHost> find_slow_hosts(const std::map<AgentId, Pace>& paces,
                                      std::optional<double> best_throughput = {});

}  // namespace relay
