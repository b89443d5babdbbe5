#include "membership/path_checks.hpp"

#include <algorithm>

namespace relay {
namespace {

/// A process repeats itself each second, so what it has not said since is over.
constexpr Duration freshness = 3s;
constexpr Duration query_interval = 1s;
constexpr Duration query_interval_for_rare_retries = 200ms;
/// So that few pile up in front of a paused agent.
constexpr Duration time_for_an_answer = 2s;

}  // namespace

void PathChecks::note_stall(AgentId peer, bool has_rare_retries, Time now) {
  if (peer == context_.mesh.self().id) return;
  Check& check = checks_[peer];
  check.stalled_at = now;
  check.has_rare_retries = has_rare_retries;
}

void PathChecks::hear(AgentId from, const PeerMessage::Body& message, Time now) {
  if (std::holds_alternative<PathQuery>(message))
    context_.lineage.send(from, PathState{is_congested(now)}, now);
  const auto* const state = std::get_if<PathState>(&message);
  if (state == nullptr || !checks_.contains(from)) return;
  if (state->is_congested) excuse(from, now);
  Check& check = checks_.at(from);
  check.next_query =
      now + (check.has_rare_retries ? query_interval_for_rare_retries : query_interval);
}

void PathChecks::step(Time now) {
  std::erase_if(checks_, [&](const auto& entry) {
    return now - entry.second.stalled_at > freshness ||
           !context_.electorate().number_of(entry.first);
  });
  if (checks_.empty()) return;
  const bool is_congested_here = is_congested(now);
  for (auto& [peer, check] : checks_) {
    const PeerStatus& status = context_.mesh.status_of(peer);
    if (is_congested_here ||
        (check.has_rare_retries && status.has_lost_a_write && !status.is_absent()))
      excuse(peer, now);
    if (now < check.next_query) continue;
    // A needless question would only add to the congestion.
    const bool must_ask = !is_congested_here && !status.is_late;
    check.next_query = now + (must_ask ? time_for_an_answer : query_interval);
    if (must_ask) context_.lineage.send(peer, PathQuery{}, now);
  }
}

Time PathChecks::deadline() const {
  Time deadline = never;
  for (const auto& [peer, check] : checks_) deadline = std::min(deadline, check.next_query);
  return deadline;
}

bool PathChecks::is_congested(Time now) const {
  return std::ranges::any_of(context_.processes, [&](const auto& entry) {
    return entry.second.is_member() &&
           entry.second.ledger->header().lateness.congested_at.load() > now - freshness;
  });
}

void PathChecks::excuse(AgentId peer, Time now) {
  for (auto& [incarnation, process] : context_.processes) {
    if (process.is_member()) process.ledger->header().lateness.of(peer) = now;
  }
}

}  // namespace relay
