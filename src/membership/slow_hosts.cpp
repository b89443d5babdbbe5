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
/// While the others still have work for their links, one that is never idle is slow if it carries
/// at most this much of what theirs do.
constexpr double never_idle = 0.95;
constexpr double most_carried = 1.0 / 3;
/// A link that carries so many times what the others do is working off a backlog, so it is compared
/// with their best. If that backlog is in one direction, a sound link gets only half of that.
constexpr double backlog_carried = 1.25;
/// With more than so many times the usual deliveries or pushes, a host is hot and not slow.
constexpr double most_work = 1.5;

/// Shares of the time, but for the last five.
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
  double throughput = 0;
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
                    .pushes_ever = ratio(pace.pushed_ever, pace.age_us),
                    .throughput = ratio(pace.carried_bytes, pace.elapsed_us)};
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
          .pushes_ever = median(&Figures::pushes_ever, true),
          .throughput = median(&Figures::throughput, true)};
}

/// Of three hosts, the others have half their paths through a slow one. On the rest, the last word
/// of each burst waits for a delayed acknowledgement, which counts as time in transit too.
double usual_transit_without(AgentId suspect, std::map<AgentId, Pace> paces) {
  paces.erase(suspect);
  for (auto& [agent, pace] : paces)
    std::erase_if(pace.paths, [&](const Pace::Path& path) { return path.to == suspect; });
  return usual_among(figures_of(paces)).in_transit;
}

/// Nothing if the link is not slow.
std::optional<std::string> evidence_against_link(const Figures& host, const Figures& usual,
                                                 std::optional<double> best_throughput) {
  if (host.pushes > most_work * std::max(usual.pushes, usual.pushes_ever)) return std::nullopt;
  if (host.in_transit >= never_idle && host.throughput < most_carried * usual.throughput) {
    return concat("It is never idle, and carries ", percent(host.throughput / usual.throughput),
                  " of what others do");
  }
  const bool is_catching_up = best_throughput &&
                              host.throughput > backlog_carried * usual.throughput &&
                              host.throughput > most_carried * *best_throughput * host.in_transit;
  if (is_catching_up ||
      host.in_transit < std::max(least_in_transit, longer_in_transit_by * usual.in_transit))
    return std::nullopt;
  return concat("Its connections wait for the network for ", percent(host.in_transit),
                " of the time, and others for ", percent(usual.in_transit));
}

}  // namespace

double usual_throughput(const std::map<AgentId, Pace>& paces) {
  return paces.empty() ? 0 : usual_among(figures_of(paces)).throughput;
}

std::vector<SlowHost> find_slow_hosts(const std::map<AgentId, Pace>& paces,
                                      std::optional<double> best_throughput) {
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
    } else if (const auto evidence = evidence_against_link(host, usual, best_throughput);
               evidence && hosts.size() > 2) {
      slow.push_back({agent, SlowHost::Cause::link, "its link is the cause. " + *evidence});
    }
  }
  return slow;
}

}  // namespace relay
