#include "membership/eviction.hpp"

#include "membership/removals.hpp"

namespace relay {
namespace {

/// Nothing wakes the agent when its processes become able to recover.
constexpr Duration review_interval = 200ms;
/// A review that is this late follows a pause of the agent's own.
constexpr Duration longest_delay = 1s;
/// As for the whole timeout: it takes so many to see that a cut has healed.
constexpr int round_trips_to_mend = 6;

std::optional<std::string> objection_to(const AgentSet& agents, const AgentSet& late,
                                        const Membership& membership, int spare_nodes) {
  const Findings& known = membership.known();
  return objection_to_removing(agents, late | known.written_off(), known, spare_nodes);
}

/// Each peer is probed at its own times, so another that the same cut took may not be late yet.
bool have_the_rest_answered(const Membership& membership, Time since) {
  return std::ranges::all_of(membership.electorate().everyone().ranks(), [&](int agent) {
    const PeerStatus& status = membership.status_of(agent);
    return status.answered_at >= since || status.is_late || status.is_gone ||
           status.is_unreachable();
  });
}

}  // namespace

std::optional<std::string> objection_to_losing(const AgentSet& agents, const Membership& membership,
                                               int spare_nodes) {
  AgentSet late;
  for (int agent = 0; agent < membership.electorate().size(); ++agent) {
    if (membership.status_of(agent).is_late) late.insert(agent);
  }
  return objection_to(agents, late, membership, spare_nodes);
}

AgentSet ShortTimeout::review(const Membership& membership, Duration limit, int spare_nodes,
                              Time now) {
  if (limit <= 0s || now - longest_delay > deadline_) late_since_.clear();
  deadline_ = never;
  if (limit <= 0s) return {};
  AgentSet silent;
  AgentSet overdue;
  for (int agent = 0; agent < membership.electorate().size(); ++agent) {
    const PeerStatus& status = membership.status_of(agent);
    if (!status.is_late || status.is_jammed || status.is_gone || status.is_unreachable()) {
      late_since_.erase(agent);
      continue;
    }
    deadline_ = now + review_interval;
    const Time late_since = late_since_.try_emplace(agent, now).first->second;
    if (now >= late_since + limit / 4) silent.insert(agent);
    const Time due = std::max(status.answered_at + limit, late_since + limit / 2);
    if (now >= due + round_trips_to_mend * status.latency &&
        have_the_rest_answered(membership, late_since))
      overdue.insert(agent);
  }
  if (!silent.empty() && objection_to(silent, {}, membership, spare_nodes)) has_had_to_wait_ = true;
  if (late_since_.empty()) has_had_to_wait_ = false;
  if (overdue.empty() || has_had_to_wait_) return {};
  return objection_to_losing(overdue, membership, spare_nodes) ? AgentSet{} : overdue;
}

}  // namespace relay
