// relay-chaos tests Relay's promises on real processes under real faults. See docs/chaos.md.
//
//   client/   the job under test          record/   what it writes down
//   check/    holds that to the contract  run/      starts jobs on one machine, and breaks them
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <memory>

#include "check/check.hpp"
#include "client/client.hpp"
#include "command_line.hpp"
#include "run/campaign.hpp"
#include "system_error.hpp"

namespace chaos {
namespace {

constexpr int exit_unusable = 2;

struct CheckSettings {
  std::vector<std::filesystem::path> directories;
  std::string fault_log = "/dev/null";
  Seconds clock_skew = 0.1;
  /// Off by default: see CampaignSettings::has_time_limits. No journal entry covers it.
  bool has_time_limits = false;
};

int run_check(const CheckSettings& settings) {
  std::ifstream fault_log{settings.fault_log};
  if (!fault_log) throw_system_error("read " + settings.fault_log);
  Report report =
      check(History{read_records(settings.directories), fault_log, settings.clock_skew});
  if (settings.has_time_limits) report.hold_to_time_limits();
  fmt::print("{}{}", report.describe_figures(), report.describe_findings());
  if (!report.findings.empty()) return EXIT_FAILURE;
  fmt::print("Every promise was kept.\n");
  return EXIT_SUCCESS;
}

void add_time_limits_flag(CLI::App& command, bool& has_time_limits) {
  command.add_flag("--time-limits", has_time_limits,
                   "Also fail if a survivor is told over 1 s after a crash, or over the timeout "
                   "plus 2 s after a cut");
}

void add_client(CLI::App& app, int& status) {
  CLI::App& command = *app.add_subcommand("client", "Be one process of a job, under any launcher");
  const auto settings = std::make_shared<ClientSettings>();
  std::map<std::string, EpochMix> mixes;
  for (const EpochMix epoch_mix : {EpochMix::mixed, EpochMix::long_only, EpochMix::short_only}) {
    mixes.emplace(name_of(epoch_mix), epoch_mix);
  }
  command.add_option("DIR", settings->directory, "Where to write the record; new for each job")
      ->required();
  command
      .add_option("--seconds", settings->duration, "End after this long, or once DIR/finish exists")
      ->capture_default_str();
  command
      .add_option_function<std::string>(
          "--epochs", [=](const std::string& name) { settings->workload.mix = mixes.at(name); },
          "Which kinds of epoch to run (mixed)")
      ->check(CLI::IsMember(mixes));
  command.add_option("--push-seconds", settings->workload.push_time, "The length of a long epoch")
      ->capture_default_str();
  command.add_option("--hot-percent", settings->workload.hot_percent, "Of items, to the last rank")
      ->check(CLI::Range(0, 100))
      ->capture_default_str();
  // A sample of targets keeps the records small; the gain was not measured. It is off because the
  // other pairs then go untried. Give it with thousands of processes. See journal/40-scale.md.
  command.add_option("--targets", settings->workload.targets,
                     "Each process sends to only this many, so that its record packs small (all)");
  command.add_flag("--fork", settings->forks_child, "Fork a child that outlives this process");
  // All off by default: see ClientSettings, and for --checkpoint and --may-start-afresh
  // CheckpointOptions and journal/68-when-a-commit-counts.md.
  auto* const keeps_state = command.add_option(
      "--phase-updates", settings->phase_updates,
      "Keep state, and before each epoch run and commit a phase of this many updates in all");
  command.add_option("--copies", settings->checkpoints.copies, "Of each commit, on other nodes")
      ->needs(keeps_state)
      ->capture_default_str();
  command
      .add_option("--checkpoint", settings->checkpoints.directory,
                  "Also write commits to this shared directory; new for each job")
      ->needs(keeps_state);
  command
      .add_flag("--may-start-afresh", settings->checkpoints.may_start_afresh,
                "If the state is gone, start again instead of ending")
      ->needs(keeps_state);
  command.callback([=, &status] { status = run_client(*settings); });
}

void add_check(CLI::App& app, int& status) {
  CLI::App& command = *app.add_subcommand("check", "Hold one job's records against the promises");
  const auto settings = std::make_shared<CheckSettings>();
  command.add_option("DIR", settings->directories, "Searched for records, to any depth")
      ->required();
  command.add_option("--faults", settings->fault_log, "The log of what was done to the job");
  command
      .add_option("--clock-skew", settings->clock_skew, "Seconds by which two clocks may differ")
      ->capture_default_str();
  add_time_limits_flag(command, settings->has_time_limits);
  command.footer(
      "Each line of the fault log is a time (`date +%s.%N`, or FROM..TO) and one of\n"
      "  kill WHO    destroy WHO    stop WHO    continue WHO\n"
      "  kill-agent WHO    stop-agent WHO    continue-agent WHO\n"
      "  cut WHO [WHO]    mute WHO [WHO]    break    heal\n"
      "where WHO lists launch ranks and host names, as in 0,4-7,delta.");
  command.callback([=, &status] { status = run_check(*settings); });
}

void add_run(CLI::App& app, int& status) {
  CLI::App& command =
      *app.add_subcommand("run", "Start jobs on this machine, break and check them");
  const auto settings = std::make_shared<CampaignSettings>();
  auto* const names = command.add_option("SCENARIO", settings->names,
                                         "From `relay-chaos list`, or all. Default: random runs");
  command.add_option("--runs", settings->runs, "How many random runs")
      ->excludes(names)
      ->capture_default_str();
  command.add_option("--seed", settings->first_seed, "Of the first. The others count up from it")
      ->excludes(names)
      ->capture_default_str();
  command.add_flag("--state", settings->keeps_state, "The random jobs commit, restore and resume")
      ->excludes(names);
  command.add_flag("--agents", settings->strikes_agents, "Most of the random faults strike agents")
      ->excludes(names);
  command.add_option("--shape", settings->shape, "The random jobs' nodes, and processes on each")
      ->check(CLI::PositiveNumber)
      ->excludes(names);
  command.add_option("--parallel", settings->parallel, "Runs at once (one for every two cores)");
  command.add_option("--timeout", settings->timeout, "Relay's timeout in seconds (mostly 2)")
      ->check(CLI::Range(2.0, 30.0));
  command.add_option("--directory", settings->directory, "For the records (a temporary one)");
  command.add_flag("--keep", settings->keeps_all, "Keep the records of runs that pass too");
  add_time_limits_flag(command, settings->has_time_limits);
  command.footer("Exits with 77 if nothing failed, but network faults could not be made.");
  command.callback([=, &status] { status = run_campaign(*settings); });
}

void list_scenarios() {
  for (const Scenario& scenario : named_scenarios()) fmt::print("{}\n", scenario.name);
}

}  // namespace
}  // namespace chaos

int main(int argc, char** argv) {
  CLI::App app{"Tests Relay's promises while processes crash, pause and lose their network.",
               "relay-chaos"};
  app.require_subcommand(1);
  int status = EXIT_SUCCESS;
  chaos::add_run(app, status);
  app.add_subcommand("list", "Name the scenarios")->callback(chaos::list_scenarios);
  chaos::add_client(app, status);
  chaos::add_check(app, status);
  try {
    relay::cli::parse(app, argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? EXIT_SUCCESS : chaos::exit_unusable;
  } catch (const std::exception& error) {
    fmt::print(stderr, "relay-chaos: {}\n", error.what());
    return chaos::exit_unusable;
  }
  return status;
}
