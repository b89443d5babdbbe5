// The flags that choose a workload, which relay-bench and the yardsticks share.
#pragma once

#include <CLI/CLI.hpp>
#include <algorithm>
#include <string>
#include <vector>

#include "workload/workload.hpp"

namespace bench {

template <typename Kind>
void add_choice(CLI::App& app, const std::string& flag, Kind& kind,
                const std::vector<std::string>& names, const std::string& help) {
  const auto choose = [&kind, &names](const std::string& name) {
    kind = static_cast<Kind>(std::ranges::find(names, name) - names.begin());
  };
  app.add_option_function<std::string>(flag, choose, help)
      ->check(CLI::IsMember(names))
      ->default_str(names[static_cast<std::size_t>(kind)]);
}

inline void add_workload_options(CLI::App& app, Workload& workload) {
  app.add_option("--items", workload.items, "Updates that each process pushes in each epoch")
      ->check(CLI::Range(0.0, 1e15).description(""))
      ->capture_default_str();
  app.add_option("--epochs", workload.epochs, "Epochs, one after the other on one conveyor")
      ->check(CLI::Range(1.0, 1e15).description(""))
      ->capture_default_str();
  add_choice(app, "--pattern", workload.pattern, pattern_names,
             "Who gets the updates. hot: 30% go to rank 0 and the rest evenly to all.\n"
             "zipf: rank r gets a share in proportion to 1 / (r + 1).\n"
             "hot-keys: as hot, but that 30% falls on 16 keys");
  add_choice(app, "--work", workload.work, work_names,
             "What a target does. table: table[key % 65536] += value.\n"
             "count: the same in a growing hash table. append: adds the value to a list");
  app.add_option("--item-bytes", workload.item_bytes, "The size of an update, for table work")
      ->check(CLI::IsMember({8, 16, 32, 128}))
      ->capture_default_str();
  app.add_option("--seed", workload.seed, "Repeats an earlier run's updates. Default: fresh");
}

inline void check_workload(const Workload& workload) {
  if (workload.item_bytes != 16 && workload.work != WorkKind::table) {
    throw CLI::ValidationError("--item-bytes", "only --work table takes sizes other than 16");
  }
}

}  // namespace bench
