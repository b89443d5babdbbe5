// Runs one scenario: starts the job, deals out the faults, lets it finish, and has it checked.
#pragma once

#include <cstdint>
#include <vector>

#include "stage.hpp"

namespace relay::sim {

/// How much of interest happened, so that a sweep can show that it was not idle.
struct Coverage {
  std::uint64_t runs = 0;
  std::uint64_t large_runs = 0;
  std::uint64_t full_runs = 0;
  std::uint64_t events = 0;
  std::uint64_t faults = 0;
  std::uint64_t epochs_done = 0;
  std::uint64_t epochs_failed = 0;
  /// Epochs that some process learnt to be done after its ledger had halted.
  std::uint64_t races = 0;
  std::uint64_t regroups = 0;
  std::uint64_t admissions = 0;
  std::uint64_t refusals = 0;
  /// Between agents, from an alarm until all were in the next generation.
  std::uint64_t most_messages_to_regroup = 0;

  void add(const Coverage& other);
};

struct Result {
  std::vector<Violation> violations;
  Coverage coverage;
  /// How many messages and buffers each of the first processes sent.
  std::vector<int> steps;
  /// How often each of the first agents had a Moment::message, by its lowest rank.
  std::vector<int> messages;
};

Result run(const Scenario& scenario, bool is_traced);

}  // namespace relay::sim
