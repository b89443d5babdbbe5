#include "population.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>
#include <utility>

#include "agent.hpp"
#include "process.hpp"

namespace relay::sim {
namespace {

std::set<AgentId> agents_of(const std::vector<Member>& members) {
  std::set<AgentId> agents;
  for (const Member& member : members) agents.insert(member.agent);
  return agents;
}

}  // namespace

Population::Population(Stage& shared) : stage(shared) {}

/// Links wake their peers as they close, so all must close before any process goes.
Population::~Population() {
  for (const auto& process : processes) process->let_go();
  for (const auto& agent : agents) agent->let_go(FakeNetwork::Parting::vanish);
}

Agent& Population::add_agent(int host, std::uint16_t port) {
  const int id = static_cast<int>(agents.size());
  return *agents.emplace_back(std::make_unique<Agent>(*this, id, host, port));
}

Process& Population::add_process(Agent& agent, Rank launch_rank, bool is_applicant) {
  const int id = static_cast<int>(processes.size());
  Process& process =
      *processes.emplace_back(std::make_unique<Process>(stage, agent, id, launch_rank));
  agent.enrol(process, is_applicant);
  return process;
}

Cohort& Population::cohort_of(const Roster& roster) {
  if (Cohort* const known = find_cohort(roster.id)) {
    if (Roster::fields(known->roster) != Roster::fields(roster)) {
      stage.report("Quorum", "two rosters share one id");
    }
    return *known;
  }
  Cohort& cohort = cohorts.emplace_back(roster);
  cohort.founded_at = stage.now();
  if (stage.scenario.is_light) {
    cohort.waves.resize(roster.size());
  } else {
    cohort.plan.emplace(cohort.shape, DeliveryChecker::max_item_bytes,
                        ConveyorOptions{.memory_bytes = 1 << 30, .hops = stage.scenario.hops});
  }

  std::vector<int> ids;
  std::map<AgentId, int> places;
  std::set<std::uint64_t> nodes;
  // The nodes of the applicants that an interim keeps waiting vote too.
  std::vector<Member> voters = roster.members;
  if (roster.interim) std::ranges::copy(roster.interim->awaited, std::back_inserter(voters));
  std::ranges::stable_sort(voters, {}, &Member::launch_rank);
  if (const Cohort* const last = find_cohort(roster.previous_id);
      last != nullptr && (stage.scenario.keeps_state ||
                          roster.probation.failed_admissions < Probation::most_failed_admissions)) {
    cohort.proven = last->proven;
    // Without state, a probation lasts for one generation.
    const bool have_passed = stage.scenario.keeps_state
                                 ? last->has_committed() && !last->roster.begins_with_hand_over
                                 : !roster.interim;
    if (have_passed) cohort.proven = agents_of(last->roster.members);
    const std::set<AgentId> seated = agents_of(last->roster.members);
    std::erase_if(cohort.proven, [&](AgentId agent) { return !seated.contains(agent); });
    // Of two hosts, one that has yet to see a commit loses the tie.
    if (agents_of(voters).size() == 2 && agents_of(roster.members).size() == 2)
      std::ranges::stable_sort(
          voters, {}, [&](const Member& member) { return !cohort.proven.contains(member.agent); });
  } else {
    cohort.proven = agents_of(roster.members);
  }
  for (const Member& member : voters) {
    Body& body = processes[process_of(member.incarnation)]->body();
    const auto [place, is_new] = places.try_emplace(member.agent, places.size());
    if (is_new) cohort.agents.push_back({&body.agent});
    cohort.agents[place->second].nodes += nodes.insert(member.node_key).second ? 1 : 0;
    const Rank rank = roster.rank_of(member.incarnation);
    if (rank == Roster::newcomer) continue;
    cohort.agents[place->second].ranks.insert(rank);
    cohort.records[rank] = {&body, place->second};
    ids.push_back(body.id);
  }
  stage.trace("generation {:x} follows {:x}, with processes {}", roster.id, roster.previous_id,
              ids);
  return cohort;
}

std::shared_ptr<const Seating> Population::seating_of(Roster roster) {
  for (const auto& seating : seatings) {
    if (Roster::fields(seating->roster) == Roster::fields(std::as_const(roster))) return seating;
  }
  return seatings.emplace_back(std::make_shared<const Seating>(std::move(roster)));
}

Cohort* Population::find_cohort(std::uint64_t roster_id) {
  const auto found = std::ranges::find_if(
      cohorts, [&](const Cohort& cohort) { return cohort.roster.id == roster_id; });
  return found == cohorts.end() ? nullptr : &*found;
}

}  // namespace relay::sim
