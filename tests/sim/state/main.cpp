// relay-state-sim: runs a program that keeps state through faults, and checks P11. See
// ../README.md.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <map>

#include "command_line.hpp"
#include "os/descriptor.hpp"
#include "world.hpp"

namespace relay::sim {
namespace {

constexpr int most_runs_shown = 20;

/// The switches below gain coverage, not speed, and no gain was measured. They are off because each
/// makes a sweep of its own, which ../README.md lists. journal/76-testing-a-commit.md covers this
/// simulator, though not each flag.
struct Settings {
  std::uint64_t first_seed = 0;
  std::uint64_t runs = 1;
  /// --plant: a bug that must be caught. Use it to test the checker.
  Plant plant = Plant::none;
  /// --small: few processes, phases and faults. Use it with the sweeps that repeat each seed.
  bool is_small = false;
  /// --trace: prints what happens. Use it to replay one seed.
  bool is_traced = false;
  /// --directory: every job has one. Use it after a change to what is written to disk.
  bool has_directory = false;
  /// --leavers: nodes leave in good order too. Use it after a change to the hand-over.
  bool has_leavers = false;
  /// --at-commits: they wait for a commit, and hand over there.
  bool leaves_at_commits = false;
  /// --parity: parts count as large, and the job may grow or have weights. Use it after a change
  /// to stripes, repairs or owners.
  bool has_parity = false;
  /// --wide: 30 nodes or more. Use it after a change to the census or to groups.
  bool is_wide = false;
  /// --chains: many phases, in which some containers change little. Use it after a change to
  /// pieces.
  bool has_chains = false;
  /// --later: those containers are made after the restore. Use it after a change to that.
  bool has_later_containers = false;
  /// --at-every-step: one more fault at each step. Use it after a change to a commit or a restore.
  std::vector<Fault::Kind> at_every_step;
  /// Zero for all.
  int only_step = 0;
  /// --refuse-each-allocation, and --outrun for a loss beside it. Use them after a change to what a
  /// commit or a restore allocates. See journal/bugs/01-unsaved-part.md.
  bool refuses_allocations = false;
  bool is_refusal_outrun = false;
  /// Zero for all.
  int only_allocation = 0;
};

class Sweep {
 public:
  explicit Sweep(const Settings& settings) : settings_(settings) {}

  /// Returns whether every promise held.
  bool run() {
    fmt::print("seeds {} to {}\n", settings_.first_seed, settings_.first_seed + settings_.runs - 1);
    for (std::uint64_t index = 0; index < settings_.runs; ++index) {
      run_seed(settings_.first_seed + index);
    }
    fmt::print("{} runs, {} broke a promise.\n{}", runs_, broken_runs_,
               total_.describe_state_counts());
    return broken_runs_ == 0;
  }

 private:
  void run_seed(std::uint64_t seed) {
    Scenario scenario = draw_scenario(seed, settings_.is_small);
    if (settings_.has_parity) add_parity(scenario);
    if (settings_.is_wide) widen(scenario);
    if (settings_.has_leavers) add_leavers(scenario);
    scenario.leaves_at_commits = settings_.leaves_at_commits;
    if (settings_.has_chains) add_chains(scenario);
    scenario.are_slow_changes_late = settings_.has_later_containers;
    scenario.plant = settings_.plant;
    scenario.state.has_directory |=
        settings_.has_directory || std::ranges::any_of(settings_.at_every_step, needs_directory);
    if (settings_.refuses_allocations) return refuse_each_allocation(scenario);
    const int steps = settings_.only_step > 0 ? settings_.only_step : run_one(scenario, "").steps;
    Fault& added = scenario.faults.emplace_back();
    for (const Fault::Kind kind : settings_.at_every_step) {
      for (int step = std::max(1, settings_.only_step); step <= steps; ++step) {
        added = {kind, step};
        run_one(scenario, fmt::format(" --at-every-step {} --only-step {}", name_of(kind), step));
      }
    }
  }

  void refuse_each_allocation(Scenario scenario) {
    const int only = settings_.only_allocation;
    const int allocations = only > 0 ? only : run_one(scenario, "").allocations;
    scenario.is_refusal_outrun = settings_.is_refusal_outrun;
    for (int allocation = std::max(1, only); allocation <= allocations; ++allocation) {
      scenario.refused_allocation = allocation;
      run_one(scenario, fmt::format(" --only-allocation {}", allocation));
    }
  }

  struct Length {
    int steps = 0;
    int allocations = 0;
  };

  Length run_one(const Scenario& scenario, const std::string& flags) {
    World world{scenario, settings_.is_traced};
    const chaos::Report report = world.run();
    ++runs_;
    total_.add_figures(report);
    if (!report.findings.empty() && ++broken_runs_ <= most_runs_shown) {
      fmt::print("Replay with --trace --seed {}{} and the same options: {}\n{}", scenario.seed,
                 flags, describe(scenario), report.describe_findings());
    }
    return {world.steps(), world.allocations()};
  }

  const Settings& settings_;
  chaos::Report total_;
  int runs_ = 0;
  int broken_runs_ = 0;
};

void add_options(CLI::App& app, Settings& settings) {
  app.add_option("--seed", settings.first_seed, "The first seed. Default: a fresh one");
  app.add_option("--runs", settings.runs, "How many seeds in a row")->check(CLI::PositiveNumber);
  app.add_flag("--small", settings.is_small, "Up to 3 processes, 3 phases and 2 faults");
  app.add_flag("--directory", settings.has_directory, "Give every job one");
  app.add_flag("--leavers", settings.has_leavers, "Have several nodes leave in good order");
  app.add_flag("--at-commits", settings.leaves_at_commits, "Have leavers wait for a commit");
  auto* const parity = app.add_flag("--parity", settings.has_parity,
                                    "Code the parts, and let jobs grow and have weights");
  app.add_flag("--wide", settings.is_wide, "Give such jobs 30 nodes or more")->needs(parity);
  auto* const chains =
      app.add_flag("--chains", settings.has_chains, "Add containers that change little");
  app.add_flag("--later", settings.has_later_containers, "Make those after the restore")
      ->needs(chains);
  app.add_flag("--trace", settings.is_traced, "Print what happens. Best with one run");

  std::map<std::string, Fault::Kind> kinds;
  for (int kind = 0; kind <= static_cast<int>(Fault::Kind::disk_error); ++kind) {
    kinds.emplace(name_of(Fault::Kind{kind}), Fault::Kind{kind});
  }
  auto* const every_step =
      app.add_option(
             "--at-every-step", settings.at_every_step,
             "Repeat each seed with one more fault of each of these kinds, at each of its steps")
          ->transform(CLI::CheckedTransformer(kinds));
  app.add_option("--only-step", settings.only_step, "Replay one of those runs")->needs(every_step);
  auto* const refusals =
      app.add_flag("--refuse-each-allocation", settings.refuses_allocations,
                   "Repeat each seed with each of its allocations refused in turn")
          ->excludes(every_step);
  app.add_flag("--outrun", settings.is_refusal_outrun, "A loss outruns the error that follows")
      ->needs(refusals);
  app.add_option("--only-allocation", settings.only_allocation, "Replay one of those runs")
      ->needs(refusals);
  const std::map<std::string, Plant> plants{{"gap", Plant::gap},
                                            {"repeat", Plant::repeat},
                                            {"early-done", Plant::early_done},
                                            {"forgotten-copies", Plant::forgotten_copies},
                                            {"false-nodes", Plant::false_nodes},
                                            {"no-hand-over", Plant::no_hand_over},
                                            {"no-catch-up", Plant::no_catch_up},
                                            {"unsynced-files", Plant::unsynced_files},
                                            {"unsynced-folders", Plant::unsynced_folders},
                                            {"slice-twice", Plant::slice_twice},
                                            {"slice-never", Plant::slice_never}};
  app.add_option("--plant", settings.plant, "Put a bug into the models, which must be caught")
      ->transform(CLI::CheckedTransformer(plants));
}

}  // namespace
}  // namespace relay::sim

int main(int argc, char** argv) {
  CLI::App app{
      "Runs the real State on models of the job and the disk, with faults, and checks P11."};
  // Not std::random_device, which draws from the run's seed here.
  relay::sim::Settings settings{
      .first_seed =
          relay::sim::scramble(std::chrono::system_clock::now().time_since_epoch().count()) >> 32};
  relay::sim::add_options(app, settings);
  try {
    relay::cli::parse(app, argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  }
  relay::os::raise_descriptor_limit();
  return relay::sim::Sweep{settings}.run() ? 0 : 1;
}
