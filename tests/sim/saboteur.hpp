// Deals out a scenario's faults, each at its moment.
#pragma once

#include <vector>

#include "population.hpp"

namespace relay::sim {

class Saboteur {
 public:
  explicit Saboteur(Population& population);

  /// For a moment of an agent's, `process` is any of its own.
  void note(Moment moment, Process& process);
  int faults_struck() const { return faults_struck_; }
  /// When the last fault is over, or has struck for good.
  Time calm_from() const { return calm_from_; }

 private:
  void strike(const Fault& fault, Process& victim);
  void strike_process(const Fault& fault, Process& victim);
  void strike_node(const Fault& fault, Agent& agent);
  /// That agent, and others until they are on more than half of the hosts.
  std::vector<Agent*> draw_majority_with(Agent& agent);
  void evict(Agent& agent);
  void stop(Agent& agent, Time until);
  void cut(const Fault& fault, int host);
  void isolate(int host, Fault fault, Cut::Manner manner);
  void heal_link_by_link(Cut& cut, Duration healing_time);
  Fault draw_cut(Fault fault, int host);
  void ambush(int host);

  Population& population_;
  Stage& stage_;
  const Scenario& scenario_;
  /// How often each fault's moment has come about.
  std::vector<int> moments_seen_;
  int faults_struck_ = 0;
  Time calm_from_ = dawn;
};

}  // namespace relay::sim
