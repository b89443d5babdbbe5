#include "relay_bench/settings.hpp"

#include <CLI/CLI.hpp>
#include <algorithm>
#include <string>
#include <vector>

namespace bench {
namespace {

// In the order of the enumerators.
const std::vector<std::string> pattern_names{"uniform", "hot", "zipf"};
const std::vector<std::string> work_names{"table", "count", "append"};

constexpr const char* description =
    "Runs Relay's main job: every process pushes small updates to nearly random targets.\n"
    "Then it verifies, without trusting the library, that each target got exactly its own.";

constexpr const char* footer =
    "The time runs from the first push to the last done, and leaves out verification.\n"
    "The exit status is 0 only if the phase was done and verified.\n\n"
    "Examples:\n"
    "  relay run -n 32 --emulate-nodes 8 relay-bench --items 10000000 --pattern hot\n"
    "  relay run -n 32 relay-bench --items 0 --epochs 10000      # the cost of an empty epoch\n"
    "  relay run -n 32 --emulate-nodes 8 relay-bench --items 500 --hops 3 --latency --lone";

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

void add_workload_options(CLI::App& app, Settings& settings) {
  app.add_option("--items", settings.items, "Updates that each process pushes in each epoch")
      ->check(CLI::Range(0.0, 1e15).description(""))
      ->capture_default_str();
  app.add_option("--epochs", settings.epochs, "Epochs, one after the other on one conveyor")
      ->check(CLI::Range(1.0, 1e15).description(""))
      ->capture_default_str();
  add_choice(app, "--pattern", settings.pattern, pattern_names,
             "Who gets the updates. hot: 30% go to rank 0 and the rest evenly to all.\n"
             "zipf: rank r gets a share in proportion to 1 / (r + 1)");
  add_choice(app, "--work", settings.work, work_names,
             "What a target does. table: table[key % 65536] += value.\n"
             "count: the same in a growing hash table. append: adds the value to a list");
  app.add_option("--item-bytes", settings.item_bytes, "The size of an update, for table work")
      ->check(CLI::IsMember({8, 16, 32, 128}))
      ->capture_default_str();
  app.add_option("--seed", settings.seed, "Repeats an earlier run's updates. Default: fresh");
}

void add_run_options(CLI::App& app, Settings& settings) {
  app.add_option("--hops", settings.conveyor.hops, "Hops on a route. Default: Relay chooses")
      ->check(CLI::Range(1, 3));
  CLI::Option* const spans =
      app.add_flag("--spans", settings.spans, "Push and pull whole spans, not one item a call");
  app.add_flag("--check-order", settings.check_order,
               "Also verify each pair's order and the sender's rank");
  CLI::Option* const latency =
      app.add_flag("--latency", settings.latency,
                   "Time one item in 1,024 from push to pull. The job must be on one host")
          ->excludes(spans);
  app.add_flag("--lone", settings.lone,
               "Only rank 0 pushes, one item at a time on an idle job, and all are timed")
      ->needs(latency);
  app.add_flag("--recover", settings.recover,
               "After a loss, regroup and redo the phase from the start, as often as needed");
  app.add_flag("--json", settings.json, "Print the job's figures as one line of JSON");
  app.add_option("--report-dir", settings.report_dir,
                 "Every process writes its outcome to DIR/RANK.json as it ends")
      ->type_name("DIR");
}

void check_combination(const Settings& settings) {
  if (settings.item_bytes != 16 && settings.work != WorkKind::table) {
    throw CLI::ValidationError("--item-bytes", "only --work table takes sizes other than 16");
  }
  if (settings.latency && settings.item_bytes < 16) {
    throw CLI::ValidationError("--latency", "an item needs 16 bytes or more to carry a time");
  }
}

}  // namespace

std::variant<Settings, EarlyExit> parse_settings(int argc, char** argv) {
  Settings settings;
  CLI::App app{description, "relay-bench"};
  app.footer(footer);
  add_workload_options(app, settings);
  add_run_options(app, settings);
  try {
    app.parse(argc, argv);
    check_combination(settings);
  } catch (const CLI::ParseError& error) {
    constexpr int usage_status = 2;
    return EarlyExit{app.exit(error) == 0 ? 0 : usage_status};
  }
  if (settings.lone && app.count("--items") == 0) settings.items = 500;
  return settings;
}

std::string_view name_of(PatternKind pattern) {
  return pattern_names[static_cast<std::size_t>(pattern)];
}

std::string_view name_of(WorkKind work) {
  return work_names[static_cast<std::size_t>(work)];
}

}  // namespace bench
