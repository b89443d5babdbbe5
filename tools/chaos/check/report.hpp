// What a check found, for one job or summed over many.
#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "clock.hpp"

namespace chaos {

struct Finding {
  /// "P1" to "P6", "P11", "regroup", "start-up", "hang", "record", "scenario" or "time".
  std::string promise;
  std::string text;
};

struct Report {
  std::vector<Finding> findings;
  std::uint64_t processes = 0;
  std::uint64_t regroups = 0;
  std::uint64_t epochs_done = 0;
  std::uint64_t items_delivered = 0;
  /// One for each survivor: from a crash until it was told.
  std::vector<Seconds> crash_delays;
  /// The same for a cut or a dead host, less the timeout.
  std::vector<Seconds> silence_delays;
  /// For jobs that keep state: commits, restores and the like, and the steps that faults struck.
  std::map<std::string, std::uint64_t> state_counts;

  void add(std::string promise, std::string text) {
    findings.push_back({std::move(promise), std::move(text)});
  }
  /// Adds findings if a survivor took over 1 s after a crash, or the timeout and 2 s after a cut.
  void hold_to_time_limits();
  /// Takes in the figures of another, but not its findings.
  void add_figures(const Report& other);

  /// The first few of each promise, one a line.
  std::string describe_findings() const;
  std::string describe_figures() const;
  std::string describe_state_counts() const;
};

void to_json(nlohmann::json& json, const Report& report);
void from_json(const nlohmann::json& json, Report& report);

}  // namespace chaos
