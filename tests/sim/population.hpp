// Everyone and everything that there has been in the job.
#pragma once

#include <list>
#include <memory>
#include <vector>

#include "cohort.hpp"
#include "fake_tcp.hpp"
#include "membership/electorate.hpp"

namespace relay::sim {

class Agent;
class Process;

struct Population {
  explicit Population(Stage& shared);
  Population(const Population&) = delete;
  Population& operator=(const Population&) = delete;
  ~Population();

  Agent& add_agent(int host, std::uint16_t port);
  /// It enrols with the agent.
  Process& add_process(Agent& agent, Rank launch_rank, bool is_applicant);
  /// The one that has this roster, which is made if it is new.
  Cohort& cohort_of(const Roster& roster);
  /// Null if there is none.
  Cohort* find_cohort(std::uint64_t roster_id);
  /// Ten thousand agents would not fit if each kept its own.
  std::shared_ptr<const Seating> seating_of(Roster roster);

  Stage& stage;
  std::vector<std::shared_ptr<const Seating>> seatings;
  Listeners listeners;
  std::list<Cohort> cohorts;
  // Both by id.
  std::vector<std::unique_ptr<Agent>> agents;
  std::vector<std::unique_ptr<Process>> processes;
};

}  // namespace relay::sim
