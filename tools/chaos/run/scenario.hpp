// A scenario is a job and what is done to it. The checker judges every one afterwards, so a script
// only adds what the contract leaves open and the scenario does not.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "run/trial.hpp"

namespace chaos {

struct Scenario {
  std::string name;
  Setup setup;
  /// It starts the job, and leaves finishing it to the caller.
  std::function<void(Trial&)> script;
};

/// One epoch that lasts until the job is told to finish, so that a fault finds buffers full.
inline constexpr Workload endless_push{EpochMix::long_only, 1e6};
inline constexpr Workload short_epochs{EpochMix::short_only};

/// For buffers to fill.
inline constexpr Seconds run_up = 0.3;

inline void start_under_load(Trial& trial) {
  trial.start();
  sleep_for(run_up);
}

std::vector<Scenario> crash_scenarios();
std::vector<Scenario> pause_scenarios();
std::vector<Scenario> network_scenarios();
std::vector<Scenario> quorum_scenarios();
std::vector<Scenario> agent_scenarios();
std::vector<Scenario> state_scenarios();

/// The seed fixes the job and the faults. Where exactly they strike still varies from run to run.
Scenario random_scenario(std::uint64_t seed, bool may_use_network, bool keeps_state,
                         bool strikes_agents, std::pair<int, int> shape = {});

}  // namespace chaos
