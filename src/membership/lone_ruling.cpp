#include "membership/lone_ruling.hpp"

#include <algorithm>

namespace relay {
namespace {

/// For the lowest agent of a side without a quorum to give its ruling, and report it.
constexpr Duration time_to_set_a_precedent = 150ms;
/// The same for an agent without a quorum, whose news is due 2 s after the timeout.
constexpr Duration time_for_the_other_side = 1s;

}  // namespace

/// A complaint is never taken back, but its other end may be in touch all the same: a cut has
/// healed, or only the processes' links are dead.
AgentSet LoneRuling::accused_but_in_touch() const {
  AgentSet agents;
  for (const int agent : (known_.timed_out - known_.gone - known_.given_up - known_.left).ranks()) {
    if (!colleagues_.status_of(agent).is_unreachable() && !colleagues_.status_of(agent).is_gone)
      agents.insert(agent);
  }
  return agents;
}

bool LoneRuling::awaits_the_other_side(Time ready_at, Time now) {
  const AgentSet others = accused_but_in_touch();
  Duration latency{};
  for (const int agent : others.ranks())
    latency = std::max(latency, colleagues_.status_of(agent).latency);
  AgentSet self;
  self.insert(known_.self);
  const AgentSet other_side = (known_.staying | others) - self;
  if (others.empty() || !known_.is_quorum(other_side)) return false;
  const Time halfway = ready_at + time_for_the_other_side / 2;
  if (complaints_.concern_process_links() && deadline_.has_come(halfway, now)) {
    // A paused agent's kernel acknowledges this, and that of a host without power does not.
    for (const int agent : other_side.ranks()) {
      const PeerStatus& status = colleagues_.status_of(agent);
      if (status.is_told && status.answered_at < halfway) colleagues_.send(agent, Pong{}, now);
    }
  }
  return !deadline_.has_come(ready_at + time_for_the_other_side + 3 * latency, now);
}

std::optional<Ruling> LoneRuling::ruling_of_the_other_side(Time ready_at) const {
  // After a cut, the reports that this agent has of them may be old.
  if (!complaints_.concern_process_links()) return std::nullopt;
  for (const int agent : accused_but_in_touch().ranks()) {
    if (!known_.reported.contains(agent)) continue;
    const AgentSet named = name_agents(known_.reports, known_.electorate, agent, {}, known_.left);
    const AgentSet other_side = known_.electorate.everyone() - named - known_.left;
    // If they have died since they reported, this side may be the only one that can go on.
    if (named.contains(known_.self) && known_.is_quorum(other_side) &&
        have_answered(other_side, ready_at + time_for_the_other_side / 2)) {
      return assess(known_.reports, known_.electorate, named).ruling;
    }
  }
  return std::nullopt;
}

std::optional<Ruling> LoneRuling::vote_of_this_side() const {
  for (const int agent : known_.staying.ranks()) {
    const std::optional<Ruling>& voted = known_.reports[agent].voted;
    if (voted && !voted->named.contains(known_.self) &&
        !exceeds(known_.assessment->ruling.done, voted->done))
      return voted;
  }
  return std::nullopt;
}

bool LoneRuling::may_rule_alone(Time ready_at, Time now) {
  // No ballot shows who is still there, and a report may be from a host that has been lost since.
  // So each that this ruling would keep must answer afresh, or time out.
  AgentSet awaited = known_.staying - known_.reported;
  for (const int agent : known_.staying.ranks()) {
    if (colleagues_.status_of(agent).answered_at < ready_at) awaited.insert(agent);
  }
  if (!colleagues_.are_paused(awaited - known_.timed_out, ready_at, now)) return false;
  if (awaits_the_other_side(ready_at, now)) return false;
  const std::vector<int> order = (known_.reported - known_.assessment->ruling.named).ranks();
  return known_.precedent() || order.empty() || order.front() == known_.self ||
         deadline_.has_come(
             ready_at + time_to_set_a_precedent + 2 * colleagues_.latency_of(known_.staying), now);
}

bool LoneRuling::may_announce(Time ready_at, Time now) {
  return (known_.precedent() || known_.reported.ranks().front() == known_.self) &&
         may_rule_alone(ready_at, now);
}

bool LoneRuling::is_announcement_with_all() const {
  return std::ranges::all_of(known_.staying.ranks(), [&](int agent) {
    return (agent == known_.self || colleagues_.status_of(agent).is_told) &&
           (!known_.reported.contains(agent) || known_.reports[agent].told == known_.own.told);
  });
}

bool LoneRuling::have_answered(const AgentSet& agents, Time since) const {
  return std::ranges::all_of(
      agents.ranks(), [&](int agent) { return colleagues_.status_of(agent).answered_at >= since; });
}

/// Those whose kernels take a ping, and that say nothing.
bool LoneRuling::are_most_paused(Time now) {
  // Its own vote may be what makes the quorum, and it would leave with that once it has told.
  AgentSet voters = known_.reported - known_.timed_out - known_.assessment->ruling.named;
  voters.insert(known_.self);
  const bool may_decide = known_.is_quorum(voters);
  const bool is_quorum_awake =
      known_.is_quorum(awake_ - known_.timed_out - known_.assessment->ruling.named);
  if (pinged_at_ > std::max(known_.evidence_at, known_.reported_at) && !is_quorum_awake) {
    if (!have_answered(known_.staying - known_.timed_out - awake_, pinged_at_)) quiet_since_ = now;
    return deadline_.has_come(std::max(pinged_at_, quiet_since_) + time_to_report, now);
  }
  if (deadline_.has_come(std::max({known_.evidence_at, known_.reported_at, pinged_at_}) +
                             (may_decide ? time_to_decide : 0s),
                         now)) {
    pinged_at_ = now;
    awake_ = {};
    awake_.insert(known_.self);
    sender_.broadcast(Ping{}, now);
  }
  return false;
}

}  // namespace relay
