// Gathers the paces of an agent's processes and, in the lowest agent, those of all hosts. There it
// finds the hosts that have set the pace for a while. It lasts for one generation.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "membership/slow_hosts.hpp"
#include "os/clock.hpp"

namespace relay {

class PaceMonitor {
 public:
  /// Returns this host's, once an interval's worth has come in.
  std::optional<Pace> hear_process(const Pace& pace, Time now);
  /// Returns each slow host once.
  std::vector<SlowHost> hear_host(AgentId agent, Pace pace, int host_count, Time now);
  bool would_drain(AgentId slow) const { return hosts_.at(slow).pace.would_drain; }

 private:
  struct Entry {
    Pace pace;
    Time heard_at;
  };

  Pace own_;
  Time own_due_{};
  std::map<AgentId, Entry> hosts_;
  Time review_due_{};
  /// Of any review: see usual_throughput().
  double best_throughput_ = 0;
  /// Up by one for each review that finds a host slow, and down for each that does not.
  std::map<AgentId, int> strikes_;
  std::set<AgentId> named_;
};

}  // namespace relay
