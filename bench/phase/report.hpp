// Turns every process's steps and sums into the figures of the job. bench/README.md explains them.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "phase/checksum.hpp"
#include "phase/settings.hpp"
#include "phase/timeline.hpp"

namespace bench::phase {

/// What one process has at the end of a run.
struct Outcome {
  Checksum expected;  ///< Of its share of the updates.
  Checksum observed;  ///< Of its part of the table.
  std::uint64_t keys = 0;
  std::uint64_t peak_bytes = 0;
  std::uint64_t held_bytes = 0;
};

struct ProcessRecord {
  int node = 0;
  std::string host;
  Outcome outcome;
  std::vector<Step> steps;
};

/// Prints the figures, with the program's own fields among them, and returns whether the answer
/// was right. `launched` counts the processes that were lost too.
bool print_report(const Settings& settings, int launched, const std::vector<ProcessRecord>& records,
                  const nlohmann::ordered_json& own_fields);

}  // namespace bench::phase
