// The flags that relay-phase and its yardstick share, and the keys of each phase that they choose.
#pragma once

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstdint>
#include <cstdlib>
#include <string>
#include <vector>

#include "phase/keys.hpp"

namespace bench::phase {

struct Settings {
  std::string work = "count";
  double updates = 80e6;
  std::uint64_t phases = 1;
  double later_share = 0.1;
  double depth = 30;
  std::uint64_t seed = 0;
  /// See WarmMemory. It is off because real hardware does not need it.
  double warm_megabytes = 0;
  bool json = false;

  /// A later phase makes a share of the first one's updates, on that share of its genome.
  Keys keys_of(std::uint64_t phase, int processes) const {
    const auto scaled = [](std::uint64_t number, double factor) {
      return static_cast<std::uint64_t>(static_cast<double>(number) * factor);
    };
    const std::uint64_t total = static_cast<std::uint64_t>(updates) * processes;
    const std::uint64_t genome = scaled(total, Keys::genome_share / depth);
    if (phase == 0) return {.updates = total, .genome_size = genome, .seed = seed};
    const std::uint64_t part = scaled(genome, later_share);
    return {.first_update = phase * total,
            .updates = scaled(total, later_share),
            .genome_start = (phase - 1) * part % (genome - part + 1),
            .genome_size = part,
            .seed = seed};
  }
};

/// Adds the shared flags to the program's own, and parses. Exits after help or an error.
inline void parse_or_exit(CLI::App& app, Settings& settings, const std::vector<std::string>& works,
                          int argc, char** argv) {
  app.option_defaults()->always_capture_default();
  app.add_option("--work", settings.work, "What an update does at its owner")
      ->check(CLI::IsMember(works));
  app.add_option("--updates", settings.updates, "For each process, in the first phase")
      ->check(CLI::Range(1.0, 1e10));
  app.add_option("--phases", settings.phases, "Phases on the same table")
      ->check(CLI::Range(1, 1000));
  app.add_option("--later-share", settings.later_share, "A later phase's size, over the first's")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--depth", settings.depth, "Updates for each key of the genome")
      ->check(CLI::Range(1.0, 1e12));
  app.add_option("--seed", settings.seed, "Chooses the keys")->check(CLI::Range(0, 65535));
  app.add_option("--warm-mb", settings.warm_megabytes,
                 "Memory that each process touches beforehand, for a virtual machine")
      ->check(CLI::Range(0.0, 1e6));
  app.add_flag("--json", settings.json, "Print the figures as one line of JSON");
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    constexpr int usage_status = 2;
    std::exit(app.exit(error) == 0 ? EXIT_SUCCESS : usage_status);
  }
}

}  // namespace bench::phase
