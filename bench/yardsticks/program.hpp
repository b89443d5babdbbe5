// What every yardstick has in common: relay-bench's workload flags, and its line of JSON.
#pragma once

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <nlohmann/json.hpp>

#include "command_line.hpp"
#include "workload/options.hpp"

namespace bench {

struct YardstickSettings : Workload {
  /// Output for scripts, with no gain to measure. It is off because the default is for people. No
  /// journal entry; see bench/yardsticks/README.md.
  bool json = false;
};

/// Adds the shared flags to the yardstick's own, and parses. Exits after help or an error.
inline YardstickSettings parse_or_exit(CLI::App& app, int argc, char** argv) {
  YardstickSettings settings;
  add_workload_options(app, settings);
  app.add_flag("--json", settings.json, "Print the job's figures as one line of JSON");
  try {
    relay::cli::parse(app, argc, argv);
    check_workload(settings);
  } catch (const CLI::ParseError& error) {
    constexpr int usage_status = 2;
    std::exit(app.exit(error) == 0 ? EXIT_SUCCESS : usage_status);
  }
  return settings;
}

struct Measurement {
  bool verified = false;
  double seconds = 0;
  std::uint64_t updates = 0;
  std::uint64_t max_intake = 0;
  std::uint64_t seed = 0;
  int processes = 0;
  int nodes = 0;

  double per_second(std::uint64_t count) const {
    return count == 0 ? 0 : static_cast<double>(count) / seconds;
  }
};

/// Prints relay-bench's fields and then the yardstick's own, as JSON or as one a line.
inline void print_measurement(const YardstickSettings& settings, const Measurement& measurement,
                              const nlohmann::ordered_json& own_fields = {}) {
  nlohmann::ordered_json fields{
      {"verified", measurement.verified},
      {"outcome", "done"},
      {"seed", measurement.seed},
      {"seconds", measurement.seconds},
      {"updates_per_s", measurement.per_second(measurement.updates)},
      {"updates", measurement.updates},
      {"max_intake_per_s", measurement.per_second(measurement.max_intake)},
      {"seconds_per_epoch", measurement.seconds / static_cast<double>(settings.epochs)},
      {"processes", measurement.processes},
      {"nodes", measurement.nodes},
      {"items", settings.items},
      {"epochs", settings.epochs},
      {"item_bytes", settings.item_bytes},
      {"pattern", name_of(settings.pattern)},
      {"work", name_of(settings.work)}};
  if (!own_fields.is_null()) fields.update(own_fields);

  if (settings.json) {
    fmt::print("{}\n", fields.dump());
  } else {
    for (const auto& field : fields.items()) {
      fmt::print("{:<22}{}\n", field.key(), field.value().dump());
    }
  }
  std::fflush(stdout);
}

}  // namespace bench
