#include "membership/pace_monitor.hpp"

#include <algorithm>
#include <utility>

namespace relay {
namespace {

/// A few seconds of slowness cost less than a regroup. It is so many for each host that is slow
/// just then, since the job gains nothing by losing one of a crowd that keeps changing.
constexpr int strikes_to_name = 3;
/// A little under the interval, so that whoever ended one round ends the next.
constexpr Duration shortest_round = Pace::interval - 100ms;

}  // namespace

std::optional<Pace> PaceMonitor::hear_process(const Pace& pace, Time now) {
  own_.add(pace);
  if (now < own_due_) return std::nullopt;
  own_due_ = now + shortest_round;
  return std::exchange(own_, {});
}

std::vector<SlowHost> PaceMonitor::hear_host(AgentId agent, Pace pace, int host_count, Time now) {
  // A link that carries nothing is cut, and what came before was the onset of that.
  if (!pace.paths.empty() && pace.carried_bytes == 0) {
    hosts_.erase(agent);
    strikes_.erase(agent);
    return {};
  }
  hosts_[agent] = {std::move(pace), now};
  if (now < review_due_) return {};
  review_due_ = now + shortest_round;

  std::map<AgentId, Pace> recent;
  for (const auto& [host, entry] : hosts_) {
    if (now - entry.heard_at < 2 * Pace::interval) recent[host] = entry.pace;
  }
  std::vector<SlowHost> slow;
  if (2 * std::ssize(recent) > host_count) {
    best_throughput_ = std::max(best_throughput_, usual_throughput(recent));
    slow = find_slow_hosts(recent, best_throughput_);
  }
  for (const SlowHost& host : slow) strikes_[host.agent] += 2;
  for (auto& [host, strikes] : strikes_) --strikes;
  std::erase_if(strikes_, [](const auto& entry) { return entry.second == 0; });
  const auto needed = strikes_to_name * std::ssize(slow);
  std::erase_if(slow, [&](const SlowHost& host) {
    return strikes_.at(host.agent) < needed || !named_.insert(host.agent).second;
  });
  return slow;
}

}  // namespace relay
