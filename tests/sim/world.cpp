#include "world.hpp"

#include <algorithm>
#include <utility>

#include "agent.hpp"
#include "bridge_checker.hpp"
#include "outcome_checker.hpp"
#include "process.hpp"
#include "regroup_checker.hpp"
#include "saboteur.hpp"
#include "state_checker.hpp"
#include "survival_checker.hpp"

namespace relay::sim {
namespace {

/// Once the last fault is over, the job must finish within so many.
constexpr int timeouts_to_finish = 20;
constexpr Duration time_to_leave = 1s;
constexpr std::uint16_t first_port = 1;

class World {
 public:
  World(const Scenario& scenario, bool is_traced);

  Result run();

 private:
  void launch();
  void start_job();
  Time runs_at(int host) const;
  void note(Moment moment, int id);
  void succeed(Agent& agent);
  void bring_back(const Agent& predecessor, int host, std::uint16_t port);
  void check_for_hangs();
  void check();
  void count(const Cohort& cohort);
  void count_messages(const Cohort& cohort);

  const Scenario& scenario_;
  Stage stage_;
  Population population_{stage_};
  Saboteur saboteur_{population_};
  int agents_unconnected_ = 0;
  Result result_;
};

World::World(const Scenario& scenario, bool is_traced)
    : scenario_(scenario), stage_(scenario, is_traced) {
  stage_.on_moment = [this](Moment moment, int id) { note(moment, id); };
  if (scenario.has_detours()) stage_.paths.set_thirds([this](int host) { return runs_at(host); });
  result_.steps.resize(scenario.size());
  result_.messages.resize(scenario.size());
}

Result World::run() {
  try {
    launch();
    // On a slow network, each hop of each item takes its time too.
    const Duration time_to_finish = timeouts_to_finish * timeout + 2000 * scenario_.round_trip;
    while (stage_.now() < saboteur_.calm_from() + time_to_finish && stage_.timeline.run_next()) {
    }
    check();
  } catch (const std::exception& error) {
    stage_.report("misuse", "a correct program was thrown this: {}", error.what());
  }
  result_.coverage.runs = 1;
  result_.coverage.large_runs = scenario_.size() > 256;
  result_.coverage.full_runs = scenario_.size() >= 4096;
  result_.coverage.faults = saboteur_.faults_struck();
  result_.coverage.events = stage_.timeline.scheduled();
  result_.violations = stage_.violations;
  return result_;
}

void World::launch() {
  std::vector<AgentAddress> addresses;
  for (int host = 0; host < scenario_.host_count; ++host) {
    addresses.push_back(population_.add_agent(host, first_port).address());
  }
  for (Rank rank = 0; rank < scenario_.size() + scenario_.spares; ++rank) {
    const bool is_spare = rank >= scenario_.size();
    const int host = !is_spare                  ? scenario_.host_of_rank[rank]
                     : scenario_.has_spare_host ? scenario_.host_count - 1
                                                : stage_.random.below(scenario_.host_count);
    population_.add_process(*population_.agents[host], rank, is_spare);
  }
  agents_unconnected_ = scenario_.host_count;
  const auto everyone = std::make_shared<const AgentList>(std::move(addresses));
  for (const auto& agent : population_.agents) {
    agent->connect_to(everyone, [this] {
      if (--agents_unconnected_ == 0) start_job();
    });
  }
}

void World::start_job() {
  std::vector<Member> members;
  for (Rank rank = 0; rank < scenario_.size(); ++rank) {
    members.push_back(population_.processes[rank]->member());
  }
  std::vector<AgentAddress> addresses;
  for (const auto& agent : population_.agents) addresses.push_back(agent->address());
  if (scenario_.has_spare_host) addresses.pop_back();
  Roster first = Roster::first(1, std::move(members), std::move(addresses));
  if (scenario_.adds_the_spares) first.first_added_rank = first.launch_size;
  const Cohort& cohort = population_.cohort_of(first);
  for (const auto& agent : population_.agents) {
    stage_.timeline.at(stage_.now() + stage_.paths.draw_transit(),
                       [&agent = *agent, &cohort] { agent.start(cohort.roster); });
  }
}

Time World::runs_at(int host) const {
  Time first = population_.agents[host]->body().thread.runs_at();
  for (const auto& later : std::span{population_.agents}.subspan(scenario_.host_count)) {
    if (later->body().host == host) first = std::min(first, later->body().thread.runs_at());
  }
  return first;
}

void World::note(Moment moment, int id) {
  Process& process = *population_.processes[id];
  if (id < scenario_.size()) {
    result_.steps[id] += moment == Moment::step && process.body().is_alive();
    result_.messages[id] += moment == Moment::message;
  }
  if (moment == Moment::agent_end) succeed(process.agent());
  saboteur_.note(moment, process);
}

/// What may come in an agent's place: a stranger at its port, and its launcher started again.
void World::succeed(Agent& agent) {
  Random& random = stage_.random;
  const int host = agent.body().host;
  if (agent.body().id != host) return;
  const bool is_port_taken = scenario_.has_taken_ports && !random.one_in(4);
  const bool is_by_a_stranger = is_port_taken && random.one_in(scenario_.usurpers_per_stranger);
  const Duration longest_vacancy = random.pick<Duration>({10ms, timeout});
  stage_.timeline.at(stage_.now() + random.skewed_up_to(longest_vacancy), [=, this] {
    if (is_by_a_stranger) population_.listeners[{host, first_port}];
  });

  const auto has_crashed = [](Process* process) { return process->body().has_crashed; };
  const bool has_failed =
      agent.body().was_killed || std::ranges::any_of(agent.processes(), has_crashed);
  if (!has_failed || !(scenario_.launchers_return || is_port_taken)) return;
  const std::uint16_t port = first_port + (is_port_taken && !is_by_a_stranger ? 0 : 1);
  stage_.timeline.at(stage_.now() + random.up_to(2s),
                     [this, &agent, host, port] { bring_back(agent, host, port); });
}

/// It has the roster from some agent that is running, as it would from the rendezvous.
void World::bring_back(const Agent& predecessor, int host, std::uint16_t port) {
  std::vector<const Cohort*> offers;
  Time retry_at = never;
  for (const auto& agent : population_.agents) {
    const AgentBody& body = agent->body();
    if (agent->cohort() == nullptr || !body.thread.is_running() || body.left_at != never) continue;
    const Time opening = stage_.paths.opens_at(host, body.host, stage_.now());
    if (opening == stage_.now()) offers.push_back(agent->cohort());
    retry_at = std::min(retry_at, opening);
  }
  if (offers.empty()) {
    return stage_.timeline.at(retry_at,
                              [=, this, &predecessor] { bring_back(predecessor, host, port); });
  }
  Agent& agent = population_.add_agent(host, port);
  stage_.trace("agent {} starts on host {}", agent.body().id, host);
  for (Process* const process : predecessor.processes()) {
    if (process->body().id >= scenario_.size() + scenario_.spares) break;
    population_.add_process(agent, process->member().launch_rank, /*is_applicant=*/true);
  }
  agent.start(offers[stage_.random.below(static_cast<int>(offers.size()))]->roster);
}

void World::check_for_hangs() {
  const bool is_calm = saboteur_.faults_struck() == 0;
  const char* const promise = !is_calm                                    ? "No hang"
                              : scenario_.workload == Workload::stay_open ? "P8"
                                                                          : "P7";
  for (const auto& process : population_.processes) {
    if (!process->body().is_alive()) continue;
    return stage_.report(promise, "process {} hangs, {}", process->body().id,
                         process->occupation());
  }
  for (const auto& agent : population_.agents) {
    if (!agent->body().is_alive()) continue;
    return stage_.report("No hang", "agent {} outlives its job", agent->body().id);
  }
  const auto is_plain = [](const auto& agent) {
    return agent->body().thread.pauses().empty() && agent->body().id == agent->body().host;
  };
  if (!stage_.paths.cuts().empty() || !std::ranges::all_of(population_.agents, is_plain)) return;
  for (const auto& agent : population_.agents) {
    const AgentBody& body = agent->body();
    if (body.left_at == never || std::min(body.parted_at, body.ended_at) <=
                                     body.left_at + time_to_leave + 3 * scenario_.round_trip)
      continue;
    return stage_.report("No hang", "agent {} is slow to leave, with nothing in its way", body.id);
  }
}

void World::check() {
  check_for_hangs();
  check_survival(population_);
  check_state(population_);
  for (Cohort& cohort : population_.cohorts) {
    for (auto& [epoch, delivery] : cohort.deliveries) delivery.check_for_gaps();
    const Troubles troubles{stage_, cohort};
    check_outcomes(stage_, cohort, troubles, population_.cohorts);
    check_regroups(population_, cohort, troubles);
    check_bridges(population_, cohort);
    count(cohort);
    count_messages(cohort);
  }
}

void World::count_messages(const Cohort& cohort) {
  if (cohort.roster.generation == 0) return;
  const Cohort* const previous = population_.find_cohort(cohort.roster.previous_id);
  if (previous == nullptr || !previous->messages_until_alarm) return;
  const std::uint64_t messages =
      cohort.messages_until_all_entered -
      std::min(cohort.messages_until_all_entered, *previous->messages_until_alarm);
  std::uint64_t& most = result_.coverage.most_messages_to_regroup;
  most = std::max(most, messages);
  const std::optional<int>& limit = scenario_.most_messages_per_host;
  if (limit && std::cmp_greater(messages, *limit * scenario_.host_count))
    stage_.report("Traffic", "{} agents sent {} messages to regroup", scenario_.host_count,
                  messages);
}

void World::count(const Cohort& cohort) {
  Coverage& coverage = result_.coverage;
  if (cohort.roster.generation > 0) {
    ++coverage.regroups;
    coverage.admissions += std::ranges::count(cohort.roster.previous_ranks, Roster::newcomer) > 0;
  }
  for (const auto& [epoch, delivery] : cohort.deliveries) {
    bool is_done = false;
    bool was_raced = false;
    for (const MemberRecord& record : cohort.records) {
      const auto outcome = record.outcomes.find(epoch);
      if (outcome == record.outcomes.end() || outcome->second.status != Status::done) continue;
      is_done = true;
      was_raced |= outcome->second.ended_at > cohort.agents[record.agent].halted_at;
    }
    ++(is_done ? coverage.epochs_done : coverage.epochs_failed);
    coverage.races += was_raced;
  }
  coverage.refusals += std::ranges::any_of(
      cohort.records, [](const MemberRecord& record) { return record.refused_at != never; });
}

}  // namespace

void Coverage::add(const Coverage& other) {
  runs += other.runs;
  large_runs += other.large_runs;
  full_runs += other.full_runs;
  events += other.events;
  faults += other.faults;
  epochs_done += other.epochs_done;
  epochs_failed += other.epochs_failed;
  races += other.races;
  regroups += other.regroups;
  admissions += other.admissions;
  refusals += other.refusals;
  most_messages_to_regroup = std::max(most_messages_to_regroup, other.most_messages_to_regroup);
}

Result run(const Scenario& scenario, bool is_traced) {
  return World{scenario, is_traced}.run();
}

}  // namespace relay::sim
