#include "run/campaign.hpp"
#include "os/output.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <fstream>
#include <list>
#include <nlohmann/json.hpp>

#include "check/check.hpp"
#include "system_error.hpp"

namespace chaos {
namespace {

namespace fs = std::filesystem;

constexpr const char* report_name = "report.json";
constexpr Seconds poll_interval = 0.05;

volatile std::sig_atomic_t ending_signal = 0;

void handle_ending_signals(void (*handler)(int)) {
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) std::signal(number, handler);
}

/// In a process of its own, because a trial moves it to another network and other cores.
int run_and_judge(const Scenario& scenario, const fs::path& directory) {
  handle_ending_signals(SIG_DFL);
  std::optional<std::string> disappointment;
  try {
    Trial trial{scenario.setup, directory};
    scenario.script(trial);
    trial.finish();
  } catch (const Disappointment& error) {
    disappointment = error.what();
  }

  std::ifstream fault_log{directory / Trial::fault_log_name};
  Report report = check(History{read_records({directory}), fault_log, /*clock_skew=*/0});
  if (disappointment) {
    // The job was then ended by force, so its records are bound to break off.
    std::erase_if(report.findings,
                  [](const Finding& finding) { return finding.promise == "hang"; });
    report.add("scenario", *disappointment);
  }
  std::ofstream{directory / report_name} << nlohmann::json(report);
  return EXIT_SUCCESS;
}

fs::path make_temporary_directory() {
  std::string pattern = fs::temp_directory_path() / "relay-chaos-XXXXXX";
  if (::mkdtemp(pattern.data()) == nullptr) throw_system_error("create " + pattern);
  return pattern;
}

class Campaign {
 public:
  explicit Campaign(const CampaignSettings& settings)
      : settings_(settings),
        directory_(settings.directory.empty()
                       ? make_temporary_directory()
                       : fs::absolute(relay::os::place_of_output(settings.directory))) {}

  ~Campaign() {
    std::error_code ignored;
    while (!runs_.empty()) {
      const fs::path directory = runs_.front().directory;
      runs_.pop_front();
      // Its processes die a moment after their driver, and may still be making files.
      for (int tries = 0; tries < 20 && fs::exists(directory, ignored); ++tries) {
        fs::remove_all(directory, ignored);
        sleep_for(poll_interval / 10);
      }
    }
    // Only if it is empty.
    if (settings_.directory.empty()) fs::remove(directory_, ignored);
  }

  /// Returns whether all passed.
  bool run(const std::vector<Scenario>& scenarios) {
    const int parallel = settings_.parallel > 0 ? settings_.parallel : (count_cores() + 1) / 2;
    auto next = scenarios.begin();
    while ((next != scenarios.end() || !runs_.empty()) && ending_signal == 0) {
      if (next != scenarios.end() && std::ssize(runs_) < parallel) start(*next++);
      std::erase_if(runs_, [&](Run& run) { return conclude(run); });
      sleep_for(poll_interval);
    }
    fmt::print("{}{} passed, {} failed\n", totals_.describe_figures(), passed_, failed_);
    return failed_ == 0;
  }

 private:
  struct Run {
    Run(const Scenario& scenario, const fs::path& place)
        : directory(place), driver([&] { return run_and_judge(scenario, place); }) {}

    fs::path directory;
    Seconds started_at = now();
    Child driver;
  };

  void start(const Scenario& scenario) {
    const fs::path directory = directory_ / scenario.name;
    if (!fs::create_directories(directory)) {
      throw std::runtime_error(directory.string() +
                               " is there already. Choose another --directory");
    }
    runs_.emplace_back(scenario, directory);
  }

  /// False if it is still running.
  bool conclude(Run& run) {
    const auto status = run.driver.exit_status();
    if (!status || ending_signal != 0) return false;
    Report report;
    if (*status == EXIT_SUCCESS) {
      report = nlohmann::json::parse(std::ifstream{run.directory / report_name});
    } else {
      report.add("scenario", fmt::format("its driver ended with status {}", *status));
    }
    if (settings_.has_time_limits) report.hold_to_time_limits();
    totals_.add_figures(report);

    const bool has_passed = report.findings.empty();
    ++(has_passed ? passed_ : failed_);
    fmt::print("{} {} ({:.1f} s)\n{}", has_passed ? "ok    " : "FAILED",
               run.directory.filename().string(), now() - run.started_at,
               report.describe_findings());
    if (has_passed && !settings_.keeps_all) {
      fs::remove_all(run.directory);
    } else {
      fmt::print("Its records are in {}\n", run.directory.string());
    }
    std::fflush(stdout);
    return true;
  }

  const CampaignSettings& settings_;
  fs::path directory_;
  std::list<Run> runs_;
  Report totals_;
  int passed_ = 0;
  int failed_ = 0;
};

std::vector<Scenario> scenarios_named(const std::vector<std::string>& names) {
  std::vector<Scenario> known = named_scenarios();
  if (names == std::vector<std::string>{"all"}) return known;
  std::vector<Scenario> scenarios;
  for (const std::string& name : names) {
    const auto found = std::ranges::find(known, name, &Scenario::name);
    if (found == known.end()) {
      throw std::runtime_error(
          fmt::format("no scenario is called {}. See `relay-chaos list`", name));
    }
    scenarios.push_back(*found);
  }
  return scenarios;
}

}  // namespace

std::vector<Scenario> named_scenarios() {
  std::vector<Scenario> scenarios = crash_scenarios();
  std::ranges::move(pause_scenarios(), std::back_inserter(scenarios));
  std::ranges::move(network_scenarios(), std::back_inserter(scenarios));
  std::ranges::move(quorum_scenarios(), std::back_inserter(scenarios));
  std::ranges::move(agent_scenarios(), std::back_inserter(scenarios));
  std::ranges::move(state_scenarios(), std::back_inserter(scenarios));
  return scenarios;
}

int run_campaign(const CampaignSettings& settings) {
  const auto needs_network = [](const Scenario& scenario) { return scenario.setup.needs_network; };
  const bool is_random = settings.names.empty();
  std::vector<Scenario> scenarios = scenarios_named(settings.names);
  const auto obstacle = is_random || std::ranges::any_of(scenarios, needs_network)
                            ? Network::obstacle()
                            : std::nullopt;
  if (obstacle) std::erase_if(scenarios, needs_network);
  for (int run = 0; is_random && run < settings.runs; ++run) {
    scenarios.push_back(random_scenario(settings.first_seed + run, !obstacle, settings.keeps_state,
                                        settings.strikes_agents, settings.shape));
  }
  for (Scenario& scenario : scenarios) {
    scenario.setup.timeout = settings.timeout.value_or(scenario.setup.timeout);
  }

  fix_clock_offset();
  handle_ending_signals([](int number) { ending_signal = number; });
  const bool have_all_passed = Campaign{settings}.run(scenarios);
  if (obstacle) {
    fmt::print("*** SKIPPED: NO CUT, PACKET LOSS OR RESET WAS TESTED ***\n*** {} ***\n", *obstacle);
  }
  if (ending_signal != 0) return 128 + ending_signal;
  if (!have_all_passed) return EXIT_FAILURE;
  return obstacle ? exit_skipped : EXIT_SUCCESS;
}

}  // namespace chaos
