#include "membership/dead_path_watch.hpp"

#include <algorithm>
#include <utility>

namespace relay {
namespace {

/// The ends of a path that is still dead use their route more often.
constexpr Duration life_of_an_idle_route = 3s;
/// The links of a generation have found their thirds by then, or once it has got anything done.
constexpr Duration time_to_connect = 10s;
constexpr Duration time_to_call_again = 1s;
constexpr Duration time_between_readings = 100ms;

}  // namespace

void DeadPathWatch::hear(AgentId third, const CarriedLinks& links) {
  heard_[third] = {links.other_ends};
}

void DeadPathWatch::repeat_to(AgentId peer, Time now) {
  if (const auto found = told_.find(peer); found != told_.end())
    context_.lineage.send(peer, CarriedLinks{found->second}, now);
}

void DeadPathWatch::step(Time now) {
  Membership& membership = *context_.membership;
  Report& report = membership.own_report();
  opened_at_ = std::min(opened_at_, now);
  if (!std::exchange(has_failed_, report.cause.has_value()) &&
      (context_.roster().generation == 0 || now >= opened_at_ + time_to_connect ||
       exceeds(report.done, {}) || context_.processes.have_progressed()))
    linked_at_ = now;
  if (now >= next_reading_) read_gauge(now);
  // Not every path has met a large packet, so those that it has carried may be only some of the
  // dead paths. An empty packet from a vacant host has the rest test theirs.
  const auto has_links = [](const auto& told) { return !told.second.empty(); };
  if (report.cause && !context_.processes.has_member() && std::ranges::any_of(told_, has_links) &&
      !std::exchange(has_asked_for_a_test_, true)) {
    for (const int agent : context_.electorate().everyone().ranks())
      membership.send(agent, FullPacket{}, now);
  }
  const bool may_any_go =
      report.cause || !membership.lost().empty() ||
      std::ranges::any_of(membership.known().reports.all(), &Report::has_notice);
  report.detoured = may_any_go ? own_dead_paths() : AgentSet{};
}

void DeadPathWatch::read_gauge(Time now) {
  next_reading_ = now + time_between_readings;
  const Electorate& electorate = context_.electorate();
  detour::Paths paths = gauge_ ? gauge_(linked_at_ - time_to_call_again) : detour::Paths{};
  tell_ends(paths, now);

  paths.merge(context_.mesh.paths_served(now - life_of_an_idle_route));
  DeadLinks carried;
  for (const auto& [one, other] : paths) {
    const std::optional<int> end = electorate.number_of(one);
    const std::optional<int> other_end = electorate.number_of(other);
    if (end && other_end && end != other_end) carried[*end].insert(*other_end);
  }
  context_.membership->set_carried_paths(std::move(carried));

  // If the path is still dead, another third has taken over by then, or once there are new links.
  for (auto& [third, word] : heard_) {
    const bool is_listed = electorate.list()->number_of(third).has_value();
    if (!is_listed || context_.mesh.status_of(third).is_absent())
      word.expires_at = std::min(word.expires_at, now + context_.mesh.timeout());
    if (!is_listed && linked_at_ >= opened_at_) word.expires_at = now;
  }
  std::erase_if(heard_, [&](const auto& entry) { return now >= entry.second.expires_at; });
}

void DeadPathWatch::tell_ends(const detour::Paths& paths, Time now) {
  std::map<AgentId, std::vector<AgentId>> ends;
  for (const auto& [end, other_ends] : told_) {
    if (context_.electorate().number_of(end)) ends.try_emplace(end);
  }
  for (const auto& [end, other_end] : paths) ends[end].push_back(other_end);
  for (const auto& [end, other_ends] : ends) {
    if (told_[end] != other_ends) context_.lineage.send(end, CarriedLinks{other_ends}, now);
  }
  told_ = std::move(ends);
}

AgentSet DeadPathWatch::own_dead_paths() const {
  std::vector<AgentId> peers = context_.mesh.peers_that_need_thirds();
  for (const auto& [third, word] : heard_)
    peers.insert(peers.end(), word.other_ends.begin(), word.other_ends.end());
  AgentSet agents;
  for (const AgentId peer : peers) {
    if (const std::optional<int> agent = context_.electorate().number_of(peer))
      agents.insert(*agent);
  }
  agents.erase(context_.membership->self());
  return agents;
}

}  // namespace relay
