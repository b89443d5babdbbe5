#include "survival_checker.hpp"

#include <algorithm>
#include <set>

#include "agent.hpp"
#include "process.hpp"
#include "troubles.hpp"

namespace relay::sim {
namespace {

bool has_finished(const Cohort& cohort) {
  return std::ranges::any_of(cohort.records, &MemberRecord::has_finished);
}

/// The program may end a job by itself.
bool always_goes_on(const Scenario& scenario) {
  return scenario.regrouping_percent == 100 &&
         std::ranges::none_of(scenario.faults, [](const Fault& fault) {
           return fault.kind == Fault::Kind::abort || fault.kind == Fault::Kind::leave;
         });
}

/// Those that have lost a process other than by Relay's choice, or may have: by a crash, a
/// shortage, a signal, the pause limit or a full timeout.
std::set<int> failed_hosts(const Population& population) {
  std::set<int> hosts;
  for (const Cohort& cohort : population.cohorts) {
    const Troubles troubles{population.stage, cohort, Troubles::Choices::excuse_nothing};
    for (const MemberRecord& record : cohort.records) {
      const Body& body = *record.body;
      if (body.has_crashed || body.agent.must_leave || troubles.is_unfit(body, never - 1ns) ||
          troubles.may_name_agent(record.agent, never - 1ns))
        hosts.insert(body.host);
    }
  }
  return hosts;
}

/// Whether a healthy process of that generation had no notice, and a quorum to go on with.
bool could_go_on(const Population& population, const Cohort& cohort, const std::set<int>& failed) {
  const Troubles troubles{population.stage, cohort, Troubles::Choices::excuse_nothing};
  // What came before a removal is for check_removals(). It can't foresee what comes after.
  const AgentSet removed = cohort.decision.value_or(Ruling{}).removed;
  AgentSet voters;
  AgentSet left = removed;
  bool does_any_stay = false;
  for (int agent = 0; agent < std::ssize(cohort.agents); ++agent) {
    const AgentRecord& record = cohort.agents[agent];
    if (removed.contains(agent) || troubles.may_name_agent(agent, never - 1ns)) continue;
    const auto has_handed_over = [&](Rank rank) { return cohort.records[rank].has_called_leave; };
    const bool is_healthy = !failed.contains(record.body->host) && !record.ranks.empty();
    // One that has failed may have said farewell, or not.
    if (!is_healthy) continue;
    (std::ranges::all_of(record.ranks.ranks(), has_handed_over) ? left : voters).insert(agent);
    does_any_stay |= !record.body->has_notice;
  }
  return does_any_stay && troubles.is_quorum(voters, left) &&
         troubles.is_quorum(voters, left - removed);
}

}  // namespace

void check_survival(Population& population) {
  if (!always_goes_on(population.stage.scenario) || population.cohorts.empty() ||
      std::ranges::any_of(population.cohorts, has_finished))
    return;
  const Cohort& last = population.cohorts.back();
  if (could_go_on(population, last, failed_hosts(population))) {
    population.stage.report("Chosen losses", "the job ends in generation {}, which could go on",
                            last.roster.generation);
  }
}

}  // namespace relay::sim
