// The options that host.py gives to every client.
#pragma once

#include <CLI/CLI.hpp>
#include <string>

#include "../../client/record.hpp"

namespace audit::soak {

struct Settings {
  std::string record;
  Word seed = 0;
  int processes_per_host = 1;
  double until = 0;
  bool plants = false;
};

inline void add_options(CLI::App& app, Settings& settings) {
  app.add_option("--record", settings.record, "The file to append to")->required();
  app.add_option("--seed", settings.seed, "The same in every process");
  app.add_option("--per-host", settings.processes_per_host, "Processes on each host")->required();
  app.add_option("--until", settings.until, "The Unix time at which to end")->required();
  app.add_flag("--plant", settings.plants, "Mishandle items in the first rounds");
}

}  // namespace audit::soak
