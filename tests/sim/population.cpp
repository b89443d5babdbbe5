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

/// Whether the regroup has dropped some, but only of hosts on probation. Those into an interim and
/// out of it are one.
bool is_a_failed_admission(const Cohort& last, const Roster& next) {
  const std::vector<Rank> dropped =
      (last.ranks_of(last.roster.members) - last.ranks_of(next.members)).ranks();
  const auto is_proven = [&](const Member& member) { return last.proven.contains(member.agent); };
  if (last.roster.interim && (!last.follows_a_failed_admission || dropped.empty()))
    return last.follows_a_failed_admission;
  return !dropped.empty() && std::ranges::any_of(last.roster.shown().members, is_proven) &&
         std::ranges::none_of(dropped,
                              [&](Rank rank) { return is_proven(last.roster.members[rank]); });
}

void judge_probation(const Cohort& last, Cohort& next, bool keeps_state) {
  next.follows_a_failed_admission = is_a_failed_admission(last, next.roster);
  if (next.follows_a_failed_admission)
    next.failed_admissions = last.failed_admissions + (next.roster.interim ? 0 : 1);
  if (!keeps_state && next.has_had_too_many_failures()) return;
  // Without state, a probation lasts for one generation.
  const bool have_passed = keeps_state ? last.has_committed() && !last.roster.begins_with_hand_over
                                       : !next.roster.interim;
  next.proven = agents_of(last.roster.members);
  if (!have_passed)
    std::erase_if(next.proven, [&](AgentId agent) { return !last.proven.contains(agent); });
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
  std::vector<Member> voters = voters_of(roster);
  cohort.proven = agents_of(roster.members);
  if (const Cohort* const last = find_cohort(roster.previous_id))
    judge_probation(*last, cohort, stage.scenario.keeps_state);
  // Of two hosts, one on probation loses the tie.
  if (agents_of(voters).size() == 2 && agents_of(roster.members).size() == 2)
    std::ranges::stable_sort(
        voters, {}, [&](const Member& member) { return !cohort.proven.contains(member.agent); });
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
  for (const auto& agent : agents) {
    if (std::ranges::count(roster.bridges, id_of(agent->body())) > 0)
      cohort.bridges.push_back(&agent->body());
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
