#include "relay_bench/settings.hpp"

#include <CLI/CLI.hpp>
#include <cstdlib>

#include "command_line.hpp"
#include "workload/options.hpp"

namespace bench {
namespace {

constexpr const char* description =
    "Runs Relay's main job: every process pushes small updates to nearly random targets.\n"
    "Then it verifies, without trusting the library, that each target got exactly its own.";

constexpr const char* footer =
    "The time runs from the first push to the last done, and leaves out verification.\n"
    "The exit status is 0 only if the phase was done and verified.\n\n"
    "Examples:\n"
    "  relay run -n 32 --emulate-nodes 8 relay-bench --items 10000000 --pattern hot\n"
    "  relay run -n 32 relay-bench --kmers 10000000              # counting in large tables\n"
    "  relay run -n 32 relay-bench --items 0 --epochs 10000      # the cost of an empty epoch\n"
    "  relay run -n 16 --emulate-nodes 4 relay-bench --batch 128  # 100 rounds of requests\n"
    "  relay run -n 32 --emulate-nodes 8 relay-bench --items 500 --hops 3 --latency --lone";

void add_run_options(CLI::App& app, Settings& settings) {
  add_choice(app, "--values", settings.values, values_names,
             "one: every update is {a 62-bit k-mer, 1}, which packs to about half between nodes");
  app.add_option("--hops", settings.conveyor.hops, "Hops on a route. Default: Relay chooses")
      ->check(CLI::Range(1, 3));
  CLI::Option* const spans =
      app.add_flag("--spans", settings.spans, "Push and pull whole spans, not one item a call");
  CLI::Option* const order = app.add_flag("--check-order", settings.check_order,
                                          "Also verify each pair's order and the sender's rank");
  CLI::Option* const latency =
      app.add_flag("--latency", settings.latency,
                   "Time one item in 1,024 from push to pull. The job must be on one host")
          ->excludes(spans);
  app.add_flag("--lone", settings.lone,
               "Only rank 0 pushes, one item at a time on an idle job, and all are timed")
      ->needs(latency);
  app.add_flag("--combine", settings.combine, "Merge the updates of hot keys before they travel")
      ->excludes(spans, latency, order);
  app.add_flag("--recover", settings.recover,
               "After a loss, regroup and redo the phase from the start, up to 20 times");
  app.add_flag("--resume", settings.resume,
               "After a loss, regroup and redo only what is missing of the original phase")
      ->excludes(spans, latency, order, "--combine", "--recover");
  app.add_flag("--json", settings.json, "Print the job's figures as one line of JSON");
  app.add_option("--report-dir", settings.report_dir,
                 "Every process writes its outcome to DIR/RANK.json as it ends")
      ->type_name("DIR");
  // Off by default: see src/stats/stats_writer.cpp, and journal/56-status-and-statistics.md.
  const auto ask_for_stats = [](const std::string& path) {
    ::setenv("RELAY_STATS", path.c_str(), 1);
  };
  app.add_option_function<std::string>(
         "--stats", ask_for_stats,
         "Sets RELAY_STATS: statistics for `relay report`, verification included")
      ->type_name("FILE");
}

/// The two kinds of run that are not a stream.
void add_uneven_options(CLI::App& app, Settings& settings) {
  CLI::Option* const batch =
      app.add_option(
             "--batch", settings.batch,
             "Request and reply: send this many items, wait for a reply to each, and repeat")
          ->check(CLI::Range(1.0, 1e15).description(""));
  app.add_flag("--flush", settings.flush, "Call flush() after a batch of requests or of replies")
      ->needs(batch);
  CLI::Option* const close_early =
      app.add_flag("--close-early", settings.close_early,
                   "In each epoch, push to one target until the first refusal, and then close")
          ->excludes(batch);
  for (CLI::Option* const uneven : {batch, close_early}) {
    uneven->excludes("--resume", "--spans", "--check-order", "--latency", "--combine");
  }
}

void add_kmers_option(CLI::App& app, Settings& settings) {
  app.add_option("--kmers", settings.kmers,
                 "Count {k-mer, 1} in a HashMap, with this many distinct k-mers a process and a\n"
                 "skewed spectrum. --items is then 8 times as many by default")
      ->check(CLI::Range(1.0, 1e12).description(""))
      ->excludes("--values", "--work", "--item-bytes", "--spans", "--check-order", "--latency",
                 "--combine", "--resume", "--batch", "--close-early");
}

void check_combination(const Settings& settings) {
  check_workload(settings);
  if (settings.kmers > 0 && settings.pattern != PatternKind::uniform &&
      settings.pattern != PatternKind::hot) {
    throw CLI::ValidationError("--kmers", "it takes the patterns uniform and hot");
  }
  if (settings.combine && (settings.item_bytes != 16 || settings.work == WorkKind::append)) {
    throw CLI::ValidationError("--combine", "it takes 16-byte updates, and table or count work");
  }
  const bool is_plain_table = settings.item_bytes == 16 && settings.work == WorkKind::table &&
                              settings.pattern != PatternKind::hot_keys && !settings.combine;
  if (settings.values == Values::one && !is_plain_table) {
    throw CLI::ValidationError(
        "--values", "one takes 16-byte updates and table work, without hot-keys or --combine");
  }
  if (settings.resume &&
      (!is_plain_table || settings.values == Values::one || settings.epochs > 1)) {
    throw CLI::ValidationError(
        "--resume",
        "it takes one epoch of random 16-byte updates and table work, without hot-keys");
  }
  const bool is_main_job = is_plain_table && settings.values == Values::random;
  if ((settings.batch > 0 || settings.close_early) && !is_main_job) {
    throw CLI::ValidationError(settings.close_early ? "--close-early" : "--batch",
                               "it takes random 16-byte updates and table work, without hot-keys");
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
  add_uneven_options(app, settings);
  add_kmers_option(app, settings);
  try {
    relay::cli::parse(app, argc, argv);
    check_combination(settings);
  } catch (const CLI::ParseError& error) {
    constexpr int usage_status = 2;
    return EarlyExit{app.exit(error) == 0 ? 0 : usage_status};
  }
  if (settings.lone && app.count("--items") == 0) settings.items = 500;
  if (settings.batch > 0 && app.count("--items") == 0) settings.items = 100 * settings.batch;
  if (settings.kmers > 0 && app.count("--items") == 0) settings.items = 8 * settings.kmers;
  return settings;
}

}  // namespace bench
