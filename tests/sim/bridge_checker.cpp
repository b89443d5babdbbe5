#include "bridge_checker.hpp"

#include <algorithm>
#include <functional>

#include "agent.hpp"
#include "fake_network.hpp"
#include "troubles.hpp"

namespace relay::sim {
namespace {

using Agents = std::vector<const AgentBody*>;

/// Those of the cohort that have members, and pass the test.
Agents agents_of(const Cohort& cohort, const std::function<bool(const AgentRecord&)>& is_meant) {
  Agents agents;
  for (const AgentRecord& record : cohort.agents) {
    if (!record.ranks.empty() && is_meant(record)) agents.push_back(record.body);
  }
  return agents;
}

/// What the cuts alone show of the paths in that time.
class PathsThen {
 public:
  PathsThen(const Stage& stage, const Interval& time) : stage_(stage), time_(time) {}

  bool was_dead_throughout(const AgentBody* one, const AgentBody* other) const {
    return std::ranges::any_of(stage_.paths.cuts(), [&](const Cut& cut) {
      return cut.stops_connections() && cut.is_in_the_way(one->host, other->host, time_.start) &&
             cut.is_in_the_way(one->host, other->host, time_.end);
    });
  }

  /// Two agents that have lost their connections take up to a timeout to trust new ones, once both
  /// of them run.
  bool may_seem_dead(const AgentBody* one, const AgentBody* other) const {
    return std::ranges::any_of(stage_.paths.cuts(), [&](const Cut& cut) {
      if (!cut.separates(one->host, other->host) || cut.start > time_.end) return false;
      const Time healed = cut.end_between(one->host, other->host);
      if (healed == never) return true;
      const Time soon = healed + keepalive_interval();
      return std::max({healed, one->thread.resumed_at(soon), other->thread.resumed_at(soon)}) >
             time_.start - timeout;
    });
  }

  /// Whether the two may seem to have no path, directly or by one of the `thirds`.
  bool may_seem_parted(const AgentBody* one, const AgentBody* other, const Agents& thirds) const {
    return may_seem_dead(one, other) && std::ranges::all_of(thirds, [&](const AgentBody* third) {
             return may_seem_dead(one, third) || may_seem_dead(third, other);
           });
  }

  bool were_parted(const AgentBody* one, const AgentBody* other, const Agents& thirds) const {
    return was_dead_throughout(one, other) &&
           std::ranges::all_of(thirds, [&](const AgentBody* third) {
             return was_dead_throughout(one, third) || was_dead_throughout(third, other);
           });
  }

 private:
  const Stage& stage_;
  Interval time_;
};

bool has_any_pair(const Agents& agents,
                  const std::function<bool(const AgentBody*, const AgentBody*)>& is_meant) {
  return std::ranges::any_of(agents, [&](const AgentBody* one) {
    return std::ranges::any_of(
        agents, [&](const AgentBody* other) { return one < other && is_meant(one, other); });
  });
}

/// Each would be parted from one that stays. A notice that came after its host had asked to regroup
/// may not have been known, so such a host counts as one that stays, but as no third.
void check_those_taken_along(Stage& stage, const Cohort& last, const Cohort& cohort) {
  const auto calls_leave = [&](const AgentRecord& agent) {
    return std::ranges::all_of(agent.ranks.ranks(),
                               [&](Rank rank) { return cohort.body_of(rank).must_leave; });
  };
  const auto is_taken = [&](const AgentRecord& agent) {
    return std::ranges::count(cohort.taken_along, agent.body) > 0;
  };
  const auto may_be_a_leaver = [&](const AgentRecord& agent) {
    return !is_taken(agent) && (agent.body->notice_at <= cohort.founded_at || calls_leave(agent));
  };
  const auto may_stay = [&](const AgentRecord& agent) {
    return !is_taken(agent) && !calls_leave(agent) &&
           std::ranges::none_of(last.records, [&](const MemberRecord& record) {
             return &record.body->agent == agent.body && record.asked_to_regroup_at != never &&
                    record.asked_to_regroup_at - timeout / 4 > agent.body->notice_at;
           });
  };
  const auto is_a_third = [&](const AgentRecord& agent) {
    return !is_taken(agent) && !may_be_a_leaver(agent) && agent.entered_at != never &&
           std::ranges::count(last.agents, agent.body, &AgentRecord::body) > 0;
  };
  // A paused agent's last report may be from any time since the alarm.
  const PathsThen paths{stage, {Troubles{stage, last}.first_alarm(), cohort.founded_at}};
  const PathsThen latest{stage, {cohort.founded_at, cohort.founded_at}};
  const bool was_any_paused = std::ranges::any_of(last.agents, [&](const AgentRecord& agent) {
    return agent.body->thread.was_paused_in({cohort.founded_at - timeout, cohort.founded_at});
  });
  const Agents thirds = agents_of(cohort, is_a_third);
  for (const AgentBody* const taken : cohort.taken_along) {
    const auto would_lose = [&](const AgentBody* other) {
      return (was_any_paused ? paths : latest).may_seem_parted(taken, other, thirds);
    };
    if (agents_of(cohort, may_be_a_leaver).empty() ||
        std::ranges::none_of(agents_of(cohort, may_stay), would_lose))
      stage.report("Accuracy", "agent {} is taken along, though no leaver strands it", taken->id);
  }
}

/// No third that nothing had befallen says farewell, if two members have long depended on it and
/// go on. That holds for a drain, an eviction, an early drop and the end of its own processes.
void check_farewell(Population& population, const Cohort& cohort, const AgentBody* third) {
  const auto was_well = [&](const AgentBody* agent) {
    return !agent->was_killed && !agent->must_leave && agent->thread.pauses().empty();
  };
  const Time left_at = third->left_at;
  if (left_at == never || left_at < cohort.founded_at || !was_well(third)) return;
  const Troubles troubles{population.stage, cohort, Troubles::Choices::excuse_nothing};
  Agents ends;
  for (int agent = 0; agent < std::ssize(cohort.agents); ++agent) {
    const AgentRecord& record = cohort.agents[agent];
    const auto goes_on = [&](Rank rank) {
      const Body& body = cohort.body_of(rank);
      return body.gone_at > left_at + timeout / 2 && !troubles.is_unfit(body, left_at);
    };
    const bool is_out = troubles.may_name_agent(agent, left_at);
    if (record.body == third && is_out) return;
    if (!is_out && was_well(record.body) && record.body->evictions.empty() &&
        std::ranges::any_of(record.ranks.ranks(), goes_on))
      ends.push_back(record.body);
  }
  Agents others;
  for (const auto& agent : population.agents) {
    const AgentBody& body = agent->body();
    if (&body != third && body.ended_at > left_at && body.left_at > left_at)
      others.push_back(&body);
    // Its death may not have been known yet.
    if (body.was_killed && body.ended_at > left_at - 2 * timeout) others.push_back(&body);
  }
  // What has died since its notice, a host may not have heard of before it was too late.
  const Time decided_at = std::min({third->notice_at, left_at, troubles.first_alarm()});
  const PathsThen paths{population.stage, {decided_at - timeout, left_at}};
  const auto depend_on_it = [&](const AgentBody* one, const AgentBody* other) {
    return one != third && other != third && paths.were_parted(one, other, others) &&
           !paths.may_seem_dead(one, third) && !paths.may_seem_dead(third, other);
  };
  if (has_any_pair(ends, depend_on_it))
    population.stage.report("Chosen losses", "agent {} has left, though it was the only bridge",
                            third->id);
}

}  // namespace

void check_bridges(Population& population, const Cohort& cohort) {
  Stage& stage = population.stage;
  if (!cohort.taken_along.empty())
    check_those_taken_along(stage, *population.find_cohort(cohort.roster.previous_id), cohort);
  if (!stage.scenario.has_detours() || stage.paths.cuts().empty()) return;
  for (const AgentBody* const bridge : cohort.bridges) check_farewell(population, cohort, bridge);
  for (const AgentRecord& agent : cohort.agents) check_farewell(population, cohort, agent.body);
}

bool may_be_needed_as_a_bridge(const Stage& stage, const Cohort& cohort, const AgentBody& agent,
                               const Interval& time) {
  if (!stage.scenario.has_detours()) return false;
  const Agents others = agents_of(cohort, [&](const AgentRecord& other) {
    return other.body != &agent && std::ranges::any_of(other.ranks.ranks(), [&](Rank rank) {
             return cohort.body_of(rank).ended_at > time.start - timeout;
           });
  });
  const Agents thirds = agents_of(cohort, [&](const AgentRecord& other) {
    return other.body != &agent && std::ranges::any_of(other.ranks.ranks(), [&](Rank rank) {
             return cohort.body_of(rank).ended_at > time.end;
           });
  });
  const PathsThen paths{stage, time};
  const PathsThen lately{stage, {time.start - timeout, time.end}};
  return has_any_pair(others, [&](const AgentBody* one, const AgentBody* other) {
    return paths.may_seem_parted(one, other, thirds) && !lately.was_dead_throughout(&agent, one) &&
           !lately.was_dead_throughout(&agent, other);
  });
}

}  // namespace relay::sim
