#include "membership/slow_hosts.hpp"

#include <algorithm>
#include <cmath>

#include "os/text.hpp"

namespace relay {
namespace {

/// A slow processor is wanted for at least this share of the time, and so many times more than is
/// usual.
constexpr double least_busy = 0.5;
constexpr double busier_by = 2;
/// It gives its processes at most this much of the usual time.
constexpr double most_served = 1.0 / 3;
/// The same for a slow link.
constexpr double least_in_transit = 0.75;
constexpr double longer_in_transit_by = 1.5;
/// With more than so many times the usual deliveries or pushes, a host is hot and not slow.
constexpr double most_work = 1.5;

/// Shares of the time, but for the last four.
struct Figures {
  double busy = 0;
  /// Of the time in which a process wanted a processor.
  double served = 0;
  double sending = 0;
  double receiving = 0;
  /// The greater of those two.
  double in_transit = 0;
  double deliveries = 0;
  double deliveries_ever = 0;
  double pushes = 0;
  double pushes_ever = 0;
};

double ratio(std::uint64_t part, std::uint64_t whole) {
  return whole == 0 ? 0 : static_cast<double>(part) / static_cast<double>(whole);
}

std::string percent(double share) {
  return concat(std::lround(100 * std::min(share, 1.0)), '%');
}

std::map<AgentId, Figures> figures_of(const std::map<AgentId, Pace>& paces) {
  std::map<AgentId, Figures> hosts;
  for (const auto& [agent, pace] : paces) {
    hosts[agent] = {.busy = ratio(pace.busy_us, pace.elapsed_us),
                    .served = ratio(pace.processor_us, pace.busy_us),
                    .deliveries = ratio(pace.delivered, pace.elapsed_us),
                    .deliveries_ever = ratio(pace.delivered_ever, pace.age_us),
                    .pushes = ratio(pace.pushed, pace.elapsed_us),
                    .pushes_ever = ratio(pace.pushed_ever, pace.age_us)};
  }
  const std::size_t peers = paces.size() - 1;
  for (const auto& [agent, pace] : paces) {
    Figures& host = hosts[agent];
    for (const auto& [to, permille] : pace.paths) {
      host.sending += ratio(permille, 1000 * std::min(peers, Pace::most_paths));
      if (hosts.contains(to)) hosts[to].receiving += ratio(permille, 1000 * peers);
    }
  }
  for (auto& [agent, host] : hosts) host.in_transit = std::max(host.sending, host.receiving);
  return hosts;
}

/// The medians, which of an even number lean toward the healthier.
Figures usual_among(const std::map<AgentId, Figures>& hosts) {
  const auto median = [&](double Figures::*figure, bool is_more_better) {
    std::vector<double> values;
    values.reserve(hosts.size());
    for (const auto& [agent, host] : hosts) values.push_back(host.*figure);
    std::ranges::sort(values);
    return values[(values.size() - (is_more_better ? 0 : 1)) / 2];
  };
  return {.busy = median(&Figures::busy, false),
          .served = median(&Figures::served, true),
          .in_transit = median(&Figures::in_transit, false),
          .deliveries = median(&Figures::deliveries, true),
          .deliveries_ever = median(&Figures::deliveries_ever, true),
          .pushes = median(&Figures::pushes, true),
          .pushes_ever = median(&Figures::pushes_ever, true)};
}

/// Of three hosts, the others have half their paths through a slow one. On the rest, the last word
/// of each burst waits for a delayed acknowledgement, which counts as time in transit too.
double usual_transit_without(AgentId suspect, std::map<AgentId, Pace> paces) {
  paces.erase(suspect);
  for (auto& [agent, pace] : paces)
    std::erase_if(pace.paths, [&](const Pace::Path& path) { return path.to == suspect; });
  return usual_among(figures_of(paces)).in_transit;
}

}  // namespace

std::vector<SlowHost> find_slow_hosts(const std::map<AgentId, Pace>& paces) {
  if (paces.size() < 2) return {};
  const std::map<AgentId, Figures> hosts = figures_of(paces);
  Figures usual = usual_among(hosts);
  const auto& [slowest, figures] = *std::ranges::max_element(
      hosts, {}, [](const auto& entry) { return entry.second.in_transit; });
  const double usual_transit = usual.in_transit;
  const double transit_beside_the_slowest =
      hosts.size() > 2 && figures.in_transit >= least_in_transit
          ? usual_transit_without(slowest, paces)
          : usual_transit;
  std::vector<SlowHost> slow;
  for (const auto& [agent, host] : hosts) {
    // One that is behind still has deliveries when the others have had theirs.
    if (host.deliveries == 0 ||
        host.deliveries > most_work * std::max(usual.deliveries, usual.deliveries_ever))
      continue;
    usual.in_transit = agent == slowest ? transit_beside_the_slowest : usual_transit;
    if (host.busy >= std::max(least_busy, busier_by * usual.busy) &&
        host.served <= most_served * usual.served) {
      slow.push_back(
          {agent, SlowHost::Cause::processor,
           concat("its processor is the cause. Its processes run for ", percent(host.served),
                  " of the time in which they have work, and others for ", percent(usual.served))});
    } else if (hosts.size() > 2 &&
               host.pushes <= most_work * std::max(usual.pushes, usual.pushes_ever) &&
               host.in_transit >=
                   std::max(least_in_transit, longer_in_transit_by * usual.in_transit)) {
      slow.push_back({agent, SlowHost::Cause::link,
                      concat("its link is the cause. Its connections wait for the network for ",
                             percent(host.in_transit), " of the time, and others for ",
                             percent(usual.in_transit))});
    }
  }
  return slow;
}

}  // namespace relay
