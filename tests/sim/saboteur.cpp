#include "saboteur.hpp"

#include <fmt/ranges.h>

#include <algorithm>

#include "agent.hpp"
#include "process.hpp"

namespace relay::sim {

using Kind = Fault::Kind;

Saboteur::Saboteur(Population& population)
    : population_(population),
      stage_(population.stage),
      scenario_(stage_.scenario),
      moments_seen_(scenario_.faults.size()) {}

void Saboteur::note(Moment moment, Process& process) {
  const bool is_an_agents = moment >= Moment::message;
  if (!is_an_agents && !process.body().is_alive()) return;
  for (std::size_t index = 0; index < scenario_.faults.size(); ++index) {
    const Fault& fault = scenario_.faults[index];
    if (fault.moment != moment) continue;
    Process& victim = fault.victim ? *population_.processes[*fault.victim] : process;
    const bool counts = is_an_agents ? &victim.agent() == &process.agent() : &victim == &process;
    if (!counts || ++moments_seen_[index] != fault.count) continue;
    if (fault.delay == Duration{}) {
      strike(fault, victim);
    } else {
      stage_.timeline.at(stage_.now() + fault.delay, [&] { strike(fault, victim); });
    }
  }
}

void Saboteur::strike(const Fault& fault, Process& victim) {
  const int host = victim.body().host;
  stage_.trace("FAULT at process {} on host {}: {}", victim.body().id, host, describe(fault));
  ++faults_struck_;
  calm_from_ = std::max(calm_from_, stage_.now() + fault.length.value_or(0s));
  switch (fault.kind) {
    case Kind::partition:
    case Kind::dead_link:
    case Kind::packet_loss:
      return cut(fault, host);
    case Kind::ambush:
      return ambush(host);
    case Kind::moved_address:
      return isolate(host, fault, Cut::Manner::moves_address);
    case Kind::power_loss:
    case Kind::freeze_machine:
      isolate(host, fault, Cut::Manner::silent);
      for (const auto& agent : population_.agents) {
        if (agent->body().host == host) strike_node(fault, *agent);
      }
      return;
    case Kind::evict:
      return evict(victim.agent());
    case Kind::evict_command:
      victim.body().agent.was_evicted_in_health = true;
      if (scenario_.plant == Plant::curt_eviction) return evict(victim.agent());
      return victim.agent().give_notice();
    case Kind::notice:
    case Kind::crash_node:
    case Kind::freeze_node:
    case Kind::kill_agent:
    case Kind::kill_launcher:
    case Kind::end_launcher:
    case Kind::stop_agent:
    case Kind::stop_launcher:
      if (!fault.is_widespread) return strike_node(fault, victim.agent());
      for (Agent* const agent : draw_majority_with(victim.agent())) strike_node(fault, *agent);
      return;
    default:
      return strike_process(fault, victim);
  }
}

void Saboteur::strike_node(const Fault& fault, Agent& agent) {
  stage_.trace("it strikes agent {}", agent.body().id);
  if (fault.kind == Kind::notice) return agent.give_notice();
  if (fault.kind == Kind::end_launcher) agent.leave();
  if (fault.kind == Kind::kill_agent || fault.kind == Kind::kill_launcher ||
      fault.kind == Kind::power_loss) {
    agent.kill(fault.kind == Kind::power_loss);
  } else if (fault.kind >= Kind::stop_agent) {
    stop(agent, stage_.now() + *fault.length);
  }
  if (fault.kind == Kind::kill_agent || fault.kind == Kind::stop_agent) return;
  for (Process* const process : agent.processes()) strike_process(fault, *process);
}

void Saboteur::strike_process(const Fault& fault, Process& victim) {
  Body& body = victim.body();
  if (!body.is_alive()) return;
  const auto is_awake = [](Process* process) { return process->body().control.is_running(); };
  switch (fault.kind) {
    case Kind::freeze:
    case Kind::freeze_node:
    case Kind::stop_launcher:
    case Kind::freeze_machine:
      body.control.pause_until(stage_.now() + *fault.length);
      if (scenario_.agents_sleep_too &&
          std::ranges::none_of(victim.agent().processes(), is_awake)) {
        stop(victim.agent(), stage_.now() + *fault.length);
      }
      [[fallthrough]];
    case Kind::stall:
      return body.application.pause_until(stage_.now() + *fault.length);
    case Kind::reset_link:
      body.must_reset_a_link = true;
      return;
    case Kind::unmade_link:
      body.must_miss_a_link = true;
      return;
    case Kind::abort:
      body.must_abort = true;
      return body.application.wake();
    case Kind::starve:
      body.must_starve = true;
      return body.application.wake();
    case Kind::hand_over:
      body.must_hand_over = true;
      return body.application.wake();
    case Kind::leave:
      body.must_leave = true;
      return;
    default:
      victim.crash();
  }
}

std::vector<Agent*> Saboteur::draw_majority_with(Agent& agent) {
  std::vector<Agent*> agents{&agent};
  const int wanted = stage_.random.between(scenario_.host_count / 2 + 1, scenario_.host_count);
  while (std::ssize(agents) < wanted) {
    Agent* const other =
        population_.agents[stage_.random.below(static_cast<int>(population_.agents.size()))].get();
    if (std::ranges::count(agents, other) == 0) agents.push_back(other);
  }
  return agents;
}

void Saboteur::evict(Agent& agent) {
  const int count = static_cast<int>(population_.processes.size());
  Process& messenger = *population_.processes[stage_.random.below(count)];
  if (!messenger.body().is_alive()) return;
  const auto id = static_cast<std::uint64_t>(faults_struck_);
  agent.body().evictions[id] = stage_.now();
  messenger.agent().body().was_given_an_order = true;
  messenger.agent().hear(messenger,
                         Order{.id = id, .to_evict = {agent.address().id}, .is_forced = true});
}

void Saboteur::stop(Agent& agent, Time until) {
  agent.body().thread.pause_until(until);
}

void Saboteur::cut(const Fault& fault, int host) {
  if (scenario_.host_count == 1) return;
  const Fault drawn = fault.side_of_host.empty() ? draw_cut(fault, host) : fault;
  stage_.trace("the hosts' sides are {}, in manner {}{}", drawn.side_of_host,
               static_cast<int>(drawn.manner), drawn.is_one_way ? ", one way" : "");
  const Time end = fault.length ? stage_.now() + *fault.length : never;
  Cut cut{stage_.now(), end, drawn.side_of_host, drawn.manner, drawn.is_one_way};
  if (fault.healing_time > 0s) heal_link_by_link(cut, fault.healing_time);
  stage_.paths.add(std::move(cut));
}

void Saboteur::isolate(int host, Fault fault, Cut::Manner manner) {
  fault.side_of_host.assign(scenario_.host_count, -1);
  fault.side_of_host[host] = 1;
  fault.manner = manner;
  cut(fault, host);
}

void Saboteur::heal_link_by_link(Cut& cut, Duration healing_time) {
  for (int host = 0; host < scenario_.host_count; ++host) {
    for (int other = host + 1; other < scenario_.host_count; ++other) {
      cut.early_ends[{host, other}] = cut.end - stage_.random.up_to(healing_time);
    }
  }
}

Fault Saboteur::draw_cut(Fault fault, int host) {
  Random& random = stage_.random;
  const int hosts = scenario_.host_count;
  std::vector<int>& sides = fault.side_of_host;
  sides.resize(hosts);
  if (fault.kind != Kind::dead_link) {
    const int odds = random.pick({2, 2, hosts});
    for (int& side : sides) side = random.one_in(odds) ? 1 : -1;
  }
  sides[host] = 1;
  sides[(host + random.between(1, hosts - 1)) % hosts] = -1;
  using enum Cut::Manner;
  if (fault.kind == Kind::packet_loss) {
    fault.manner = loses_packets;
  } else if (scenario_.blocks_ports) {
    fault.manner = blocks_ports;
  } else if (scenario_.has_firewalls) {
    fault.manner =
        random.pick({silent, silent, silent, refuses, refuses, resets, resets, refuses_calls});
  }
  fault.is_one_way = fault.manner == blocks_ports || (fault.manner == silent && random.one_in(4));
  return fault;
}

/// The firewall goes up as soon as the closes have left.
void Saboteur::ambush(int host) {
  for (const auto& process : population_.processes) {
    if (process->body().host != host && stage_.random.one_in(2)) process->crash();
  }
  stage_.timeline.at(stage_.now() + 1ns, [this, host] { isolate(host, {}, Cut::Manner::refuses); });
}

}  // namespace relay::sim
