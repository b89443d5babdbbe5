#include "world.hpp"

#include <fmt/ranges.h>

#include <algorithm>

#include "outcome_checker.hpp"
#include "process.hpp"
#include "regroup_checker.hpp"

namespace relay::sim {
namespace {

using Kind = Fault::Kind;

/// Once the last fault is over, the job must finish within this.
constexpr Duration time_to_finish = 20 * timeout;

class World {
 public:
  World(const Scenario& scenario, bool is_traced);
  World(const World&) = delete;
  World& operator=(const World&) = delete;
  ~World();

  Result run();

 private:
  Process& spawn(int host, Rank launch_rank);
  void start_job();
  void note(Moment moment, int id);
  void strike(const Fault& fault, Process& victim);
  void strike_process(const Fault& fault, Process& victim);
  void crash(Process& victim);
  void cut(const Fault& fault, int host);
  void isolate(int host, Fault fault, Cut::Manner manner);
  void heal_link_by_link(Cut& cut, Duration healing_time);
  Fault draw_cut(Fault fault, int host);
  void ambush(int host);
  void check();
  void count(const Cohort& cohort);

  const Scenario& scenario_;
  Stage stage_;
  Population population_;
  /// How often each fault's moment has come about.
  std::vector<int> moments_seen_;
  Time calm_from_ = dawn;
  bool was_link_reset_ = false;
  Result result_;
};

World::World(const Scenario& scenario, bool is_traced)
    : scenario_(scenario), stage_(scenario, is_traced), moments_seen_(scenario.faults.size()) {
  stage_.on_moment = [this](Moment moment, int id) { note(moment, id); };
  result_.steps.resize(scenario.size());
}

/// Links and sockets wake their peers as they close, so all must close before any process goes.
World::~World() {
  for (const auto& process : population_.processes) process->let_go();
}

Result World::run() {
  try {
    start_job();
    while (stage_.now() < calm_from_ + time_to_finish && stage_.timeline.run_next()) continue;
    check();
  } catch (const std::exception& error) {
    stage_.report("misuse", "a correct program was thrown this: {}", error.what());
  }
  result_.coverage.runs = 1;
  result_.coverage.events = stage_.timeline.scheduled();
  result_.coverage.gossips_across_nodes = stage_.gossips_across_nodes;
  result_.violations = stage_.violations;
  return result_;
}

Process& World::spawn(int host, Rank launch_rank) {
  const int id = static_cast<int>(population_.processes.size());
  return *population_.processes.emplace_back(
      std::make_unique<Process>(stage_, population_, id, host, launch_rank));
}

void World::start_job() {
  std::vector<Member> members;
  for (Rank rank = 0; rank < scenario_.size(); ++rank) {
    members.push_back(spawn(scenario_.host_of_rank[rank], rank).member());
  }
  Cohort& cohort = population_.cohort_of(Roster::first(1, std::move(members)), stage_);
  for (Rank rank = 0; rank < scenario_.size(); ++rank) population_.processes[rank]->enter(cohort);
  for (int spare = 0; spare < scenario_.spares; ++spare) {
    spawn(stage_.random.below(scenario_.host_count), scenario_.size() + spare);
  }
}

void World::note(Moment moment, int id) {
  Process& process = *population_.processes[id];
  if (!process.body().is_alive()) return;
  if (moment == Moment::step && id < scenario_.size()) ++result_.steps[id];
  for (std::size_t index = 0; index < scenario_.faults.size(); ++index) {
    const Fault& fault = scenario_.faults[index];
    if (fault.moment != moment || fault.victim.value_or(id) != id) continue;
    if (++moments_seen_[index] != fault.count) continue;
    if (fault.delay == Duration{}) {
      strike(fault, process);
    } else {
      stage_.timeline.at(stage_.now() + fault.delay, [&] { strike(fault, process); });
    }
  }
}

void World::strike(const Fault& fault, Process& victim) {
  const int host = victim.body().host;
  stage_.trace("FAULT at process {} on host {}: {}", victim.body().id, host, describe(fault));
  ++result_.coverage.faults;
  calm_from_ = std::max(calm_from_, stage_.now() + fault.length.value_or(0s));
  if (fault.kind == Kind::partition || fault.kind == Kind::dead_link) return cut(fault, host);
  if (fault.kind == Kind::ambush) return ambush(host);
  if (fault.kind == Kind::moved_address) return isolate(host, fault, Cut::Manner::moves_address);
  if (fault.kind == Kind::power_loss) {
    isolate(host, fault, Cut::Manner::silent);
  } else if (fault.kind != Kind::crash_node && fault.kind != Kind::freeze_node) {
    return strike_process(fault, victim);
  }
  for (const auto& process : population_.processes) {
    if (process->body().host == host) strike_process(fault, *process);
  }
}

void World::strike_process(const Fault& fault, Process& victim) {
  Body& body = victim.body();
  if (!body.is_alive()) return;
  switch (fault.kind) {
    case Kind::freeze:
    case Kind::freeze_node:
      body.was_frozen = true;
      body.control.pause_until(stage_.now() + *fault.length);
      body.control.wake();
      [[fallthrough]];
    case Kind::stall:
      body.application.pause_until(stage_.now() + *fault.length);
      return;
    case Kind::reset_link:
      body.must_reset_a_link = was_link_reset_ = true;
      return;
    case Kind::leave:
      body.must_leave = true;
      return;
    default:
      body.has_lost_power = fault.kind == Kind::power_loss;
      crash(victim);
  }
}

void World::crash(Process& victim) {
  Body& body = victim.body();
  Random& random = stage_.random;
  victim.crash();
  if (scenario_.has_taken_ports && !random.one_in(4)) {
    const Duration longest_vacancy = random.pick<Duration>({10ms, timeout});
    body.port_taken_at = stage_.now() + random.skewed_up_to(longest_vacancy);
    body.is_usurper_a_stranger = random.one_in(scenario_.usurpers_per_stranger);
  }
  if (!scenario_.restarts_the_crashed) return;
  stage_.timeline.at(stage_.now() + random.up_to(1s),
                     [&] { spawn(body.host, victim.member().launch_rank); });
}

void World::cut(const Fault& fault, int host) {
  if (scenario_.host_count == 1) return;
  const Fault drawn = fault.side_of_host.empty() ? draw_cut(fault, host) : fault;
  stage_.trace("the hosts' sides are {}, in manner {}", drawn.side_of_host,
               static_cast<int>(drawn.manner));
  const Time end = fault.length ? stage_.now() + *fault.length : never;
  Cut cut{stage_.now(), end, drawn.side_of_host, drawn.manner, drawn.is_one_way};
  if (fault.healing_time > 0s) heal_link_by_link(cut, fault.healing_time);
  stage_.network.add(std::move(cut));
  for (const auto& process : population_.processes) process->body().control.wake();
}

void World::isolate(int host, Fault fault, Cut::Manner manner) {
  fault.side_of_host.assign(scenario_.host_count, -1);
  fault.side_of_host[host] = 1;
  fault.manner = manner;
  cut(fault, host);
}

void World::heal_link_by_link(Cut& cut, Duration healing_time) {
  for (int host = 0; host < scenario_.host_count; ++host) {
    for (int other = host + 1; other < scenario_.host_count; ++other) {
      cut.early_ends[{host, other}] = cut.end - stage_.random.up_to(healing_time);
    }
  }
}

Fault World::draw_cut(Fault fault, int host) {
  const int hosts = scenario_.host_count;
  std::vector<int>& sides = fault.side_of_host;
  sides.resize(hosts);
  if (fault.kind == Kind::partition) {
    const int odds = stage_.random.pick({2, 2, hosts});
    for (int& side : sides) side = stage_.random.one_in(odds) ? 1 : -1;
  }
  sides[host] = 1;
  sides[(host + stage_.random.between(1, hosts - 1)) % hosts] = -1;
  using enum Cut::Manner;
  // A firewall that refuses the very first call to a process can't be told from its crash.
  const bool is_any_call_first =
      scenario_.spares > 0 || scenario_.restarts_the_crashed ||
      !std::ranges::all_of(population_.cohorts.front().records, &MemberRecord::was_connected);
  const bool is_silent = is_any_call_first || !scenario_.has_firewalls;
  fault.manner = is_silent ? silent : stage_.random.pick({silent, refuses, resets});
  return fault;
}

/// The firewall goes up as soon as the closes have left.
void World::ambush(int host) {
  for (const auto& inside : population_.processes) {
    if (inside->body().host != host) continue;
    for (const auto& outside : population_.processes) {
      if (outside->body().host == host) continue;
      if (inside->watches(*outside) || outside->watches(*inside)) outside->crash();
    }
  }
  std::vector<int> sides(scenario_.host_count, -1);
  sides[host] = 1;
  stage_.timeline.at(stage_.now() + 1ns, [this, sides] {
    stage_.network.add({stage_.now(), never, sides, Cut::Manner::refuses});
    for (const auto& process : population_.processes) process->body().control.wake();
  });
}

void World::check() {
  const bool is_calm = result_.coverage.faults == 0;
  const bool awaits_flush = is_calm && scenario_.workload == Workload::stay_open;
  for (const auto& process : population_.processes) {
    if (!process->body().is_alive()) continue;
    stage_.report(awaits_flush ? "P8" : "P7", "process {} hangs, {}", process->body().id,
                  process->occupation());
    break;
  }
  for (Cohort& cohort : population_.cohorts) {
    for (auto& [epoch, delivery] : cohort.deliveries) delivery.check_for_gaps();
    check_outcomes(stage_, cohort, was_link_reset_);
    count(cohort);
  }
  check_regroups(stage_, population_.cohorts);
}

void World::count(const Cohort& cohort) {
  Coverage& coverage = result_.coverage;
  coverage.regroups += cohort.roster.generation > 0;
  for (const auto& [epoch, delivery] : cohort.deliveries) {
    bool is_done = false;
    bool was_raced = false;
    for (const MemberRecord& record : cohort.records) {
      const auto outcome = record.outcomes.find(epoch);
      if (outcome == record.outcomes.end() || outcome->second.status != Status::done) continue;
      is_done = true;
      was_raced |= outcome->second.ended_at > record.alarmed_at;
    }
    ++(is_done ? coverage.epochs_done : coverage.epochs_failed);
    coverage.races += was_raced;
  }
  coverage.refusals += std::ranges::any_of(cohort.records, &MemberRecord::was_refused);
}

}  // namespace

void Coverage::add(const Coverage& other) {
  runs += other.runs;
  events += other.events;
  gossips_across_nodes += other.gossips_across_nodes;
  faults += other.faults;
  epochs_done += other.epochs_done;
  epochs_failed += other.epochs_failed;
  races += other.races;
  regroups += other.regroups;
  refusals += other.refusals;
}

Result run(const Scenario& scenario, bool is_traced) {
  return World{scenario, is_traced}.run();
}

}  // namespace relay::sim
