// relay-sim: runs many seeds on several threads, and says how to replay any that breaks a promise.
#include <fmt/format.h>
#include <malloc.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <atomic>
#include <map>
#include <mutex>
#include <random>
#include <thread>

#include "command_line.hpp"
#include "stories.hpp"
#include "world.hpp"

namespace relay::sim {
namespace {

constexpr int most_runs_shown = 200;
constexpr std::size_t most_violations_shown = 2;

/// The switches below gain coverage, not speed, and no gain was measured unless one is given. They
/// are off because each makes a sweep of its own, which README.md lists. journal/07-simulation.md
/// covers the simulator, though not each flag.
struct Settings {
  std::uint64_t first_seed = std::random_device{}();
  std::uint64_t runs = 1;
  unsigned threads = std::max(1u, std::thread::hardware_concurrency());
  Scale scale = Scale::any;
  /// --story: a rare race, written by hand. Choose one to try that race. No journal entry.
  Story story = nullptr;
  /// --like: the faults of that seed with the delays of each run. Use it to keep a rare find that
  /// any change would move. See journal/2744-seeds-that-cannot-drift.md.
  std::optional<std::uint64_t> model_seed;
  /// --plant: a bug that must be caught. Use it to test the checkers. See journal/07-simulation.md.
  Plant plant = Plant::none;
  /// --deny: the checkers do without one excuse. Use it to show the open bug behind that. See
  /// journal/1523-which-excuses-stay.md.
  Excuse denied = Excuse::none;
  /// --exhaustive: a fault before every send, which took 2,000 small seeds to 123,470 runs for
  /// crashes alone. Use it on small jobs. See journal/07-simulation.md.
  bool is_exhaustive = false;
  /// --trace: prints every event. Use it to replay one seed. No journal entry.
  bool is_traced = false;
  /// --batches: promises of more, and shared cores. Use it after a change to flushing, which
  /// journal/73-flushing-on-evidence.md describes.
  bool has_batches = false;
  /// --sorted: sorts without congestion. Use it after a change to what journal/62-tags-or-runs.md
  /// describes.
  bool always_sorts = false;
  /// --lanes: three hops, and lanes wherever the grid suits them. Use it after a change to what
  /// journal/120-lanes.md describes.
  bool has_lanes = false;
  /// --kept-connections: they serve later generations too, as real ones do. It is off so that known
  /// seeds keep their draws. Use it after a change to what journal/2000-connections-are-kept.md
  /// describes.
  bool keeps_connections = false;
  /// --no-early-votes: all of the light program's faults strike the full waves. Use it after a
  /// change to the endgame. See journal/verification/the-ten-rules-again.md.
  bool has_no_early_votes = false;
  /// --silent-cuts: no firewall answers. Use it after a change to the detector. No journal entry.
  bool has_silent_cuts = false;
  /// --taken-ports: strangers at the ports of the dead. Use it after a change to the detector. See
  /// journal/16-review-of-fault-tests.md.
  bool has_taken_ports = false;
  /// --departures: notices, evictions and shortages. Use it after a change to the quorum. See
  /// journal/190-notice.md.
  bool has_departures = false;
  /// --state: commits, with their copies and newcomers on probation. Use it with --departures.
  bool keeps_state = false;
  /// --at-commits: hosts with notice leave at a commit. Use it with --departures and --state.
  bool leaves_at_commits = false;
  /// --blocked-ports: one-way firewalls. Use it after a change to the detector. See
  /// journal/bugs/61-one-way-firewall.md.
  bool blocks_ports = false;
  /// --signing: signed connections. Use it after a change to the agents' calls. See
  /// journal/bugs/69-paused-host-named.md.
  Signing signing = Signing::none;
  /// --most-to-broadcast: at 0, small jobs have a leader too. Use it after a change to how reports
  /// travel. See journal/111-reports-through-a-leader.md.
  /// --most-thirds: at 0, no dead path is bridged. Use it after a change to whom a dead path costs.
  /// See journal/1770-agents-go-round-a-dead-path.md.
  TrafficLimits traffic_limits;
  /// A share of the timeout.
  /// --round-trip: a slow network. Use it after a change to a timer. See
  /// journal/bugs/59-slow-network.md.
  double round_trip = 0;
  /// One run of an exhaustive sweep.
  std::optional<Fault> extra_fault;
};

/// A fault that an exhaustive sweep adds before each send of a process, or of its agent.
struct Probe {
  const char* flag;
  Fault::Kind kind;
  Moment moment;

  Fault at(Rank rank, int step) const {
    const bool is_pause = kind == Fault::Kind::freeze || kind == Fault::Kind::stop_agent;
    return {.kind = kind,
            .moment = moment,
            .count = step,
            .victim = rank,
            .length = is_pause ? std::optional{3 * timeout} : std::nullopt};
  }
};

constexpr std::array probes{Probe{"--crash", Fault::Kind::crash, Moment::step},
                            Probe{"--pause", Fault::Kind::freeze, Moment::step},
                            Probe{"--kill-agent", Fault::Kind::kill_agent, Moment::message},
                            Probe{"--stop-agent", Fault::Kind::stop_agent, Moment::message},
                            Probe{"--end-launcher", Fault::Kind::end_launcher, Moment::message}};

class Sweep {
 public:
  explicit Sweep(const Settings& settings) : settings_(settings) {}

  /// Returns whether every promise held.
  bool run() {
    fmt::print("seeds {} to {}\n", settings_.first_seed, settings_.first_seed + settings_.runs - 1);
    std::vector<std::thread> workers;
    for (unsigned worker = 0; worker < settings_.threads; ++worker) {
      workers.emplace_back([this] {
        for (auto index = next_++; index < settings_.runs; index = next_++) {
          run_seed(settings_.first_seed + index);
        }
      });
    }
    for (std::thread& worker : workers) worker.join();
    fmt::print(
        "{} runs, {} broke a promise. {} above 256 processes, {} of 4,096 or more. {} events, {} "
        "faults, {} epochs done ({} in a race with a loss), {} failed, {} regroups ({} with "
        "newcomers), {} refused. A regroup took up to {} messages\n",
        total_.runs, broken_runs_, total_.large_runs, total_.full_runs, total_.events,
        total_.faults, total_.epochs_done, total_.races, total_.epochs_failed, total_.regroups,
        total_.admissions, total_.refusals, total_.most_messages_to_regroup);
    return broken_runs_ == 0;
  }

 private:
  void run_seed(std::uint64_t seed) {
    const Result result = run_one(seed, settings_.extra_fault, "");
    if (!settings_.is_exhaustive) return;
    for (const Probe& probe : probes) {
      const std::vector<int>& sends = probe.moment == Moment::step ? result.steps : result.messages;
      for (Rank rank = 0; rank < std::ssize(sends); ++rank) {
        for (int step = 1; step <= sends[rank]; ++step) {
          run_one(seed, probe.at(rank, step), fmt::format(" {} {} {}", probe.flag, rank, step));
        }
      }
    }
  }

  Result run_one(std::uint64_t seed, const std::optional<Fault>& extra_fault,
                 const std::string& its_flag) {
    const std::uint64_t model = settings_.model_seed.value_or(seed);
    Scenario scenario =
        settings_.story ? settings_.story(model) : draw_scenario(model, settings_.scale);
    if (!settings_.story && settings_.scale < Scale::ambush) add_agents(scenario);
    add_sockets(scenario);
    add_gateways(scenario);
    if (!settings_.story) add_connection_faults(scenario);
    scenario.plant = settings_.plant;
    scenario.denied = settings_.denied;
    scenario.has_firewalls = !settings_.has_silent_cuts;
    scenario.blocks_ports = settings_.blocks_ports;
    scenario.keeps_state = settings_.keeps_state;
    scenario.leaves_at_commits = settings_.leaves_at_commits;
    scenario.signing = settings_.signing;
    scenario.traffic_limits = settings_.traffic_limits;
    scenario.round_trip = std::chrono::duration_cast<Duration>(settings_.round_trip * timeout);
    scenario.makes_promises = settings_.has_batches;
    if (settings_.has_batches) scenario.crowding = Random{seed}.pick({1, 2, 16});
    scenario.always_sorts = settings_.always_sorts;
    scenario.has_no_early_votes = settings_.has_no_early_votes;
    scenario.keeps_connections = settings_.keeps_connections;
    scenario.has_lanes = settings_.has_lanes;
    if (settings_.has_lanes) scenario.hops = 3;
    if (settings_.has_taken_ports) add_taken_ports(scenario);
    if (settings_.has_departures) add_departures(scenario);
    if (settings_.model_seed) scenario.seed = seed;
    if (extra_fault) scenario.faults.push_back(*extra_fault);
    const Result result = sim::run(scenario, settings_.is_traced);

    const std::scoped_lock lock{mutex_};
    total_.add(result.coverage);
    if (result.violations.empty() || ++broken_runs_ > most_runs_shown) return result;
    fmt::print("Replay with --trace --seed {}{} and the same options: {}\n", seed, its_flag,
               describe(scenario));
    const std::size_t shown = std::min(most_violations_shown, result.violations.size());
    for (const Violation& violation : std::span{result.violations}.first(shown)) {
      fmt::print("  {}: {}\n", violation.promise, violation.detail);
    }
    return result;
  }

  const Settings& settings_;
  std::atomic<std::uint64_t> next_ = 0;
  std::mutex mutex_;
  Coverage total_;
  int broken_runs_ = 0;
};

template <typename Choice>
void add_choice(CLI::App& app, const char* flag, Choice& choice, const char* help,
                const std::map<std::string, Choice>& names) {
  const auto choose = [&choice, names](const std::string& name) { choice = names.at(name); };
  app.add_option_function<std::string>(flag, choose, help)->check(CLI::IsMember(names));
}

void add_options(CLI::App& app, Settings& settings) {
  app.add_option("--seed", settings.first_seed, "The first seed. Default: a fresh one");
  app.add_option("--like", settings.model_seed, "Each run has the job and the faults of this seed");
  app.add_option("--runs", settings.runs, "How many seeds in a row")->check(CLI::PositiveNumber);
  app.add_option("--threads", settings.threads, "Default: one a core")->check(CLI::PositiveNumber);
  app.add_flag("--trace", settings.is_traced, "Print what happens. Best with one run");
  app.add_flag(
      "--exhaustive", settings.is_exhaustive,
      "Repeat each seed with each process and each agent ended, and paused, before each send");
  app.add_flag("--batches", settings.has_batches,
               "Full buffers promise more, and in two runs of three the cores are shared");
  app.add_flag("--sorted", settings.always_sorts,
               "Gateways sort their blocks even if the network is not congested");
  app.add_flag("--kept-connections", settings.keeps_connections,
               "Hand connections on to the next generation's links");
  app.add_flag("--lanes", settings.has_lanes,
               "Three hops, with lanes wherever the grid suits them");
  app.add_flag("--no-early-votes", settings.has_no_early_votes,
               "The light program ends every epoch as if all had pushed");
  app.add_flag("--silent-cuts", settings.has_silent_cuts, "No cut is a firewall that answers");
  app.add_flag("--departures", settings.has_departures,
               "Hosts get notice or are evicted, and processes run out of memory");
  app.add_flag("--taken-ports", settings.has_taken_ports,
               "Others take the ports of the dead, and each seed gets one fault more");
  app.add_flag("--state", settings.keeps_state, "Each epoch that is done stands for a commit");
  app.add_flag("--at-commits", settings.leaves_at_commits, "Hosts with notice wait for a commit");
  app.add_flag("--blocked-ports", settings.blocks_ports,
               "Every cut is a firewall that closes ports in one direction");
  app.add_option("--most-to-broadcast", settings.traffic_limits.most_to_broadcast,
                 "Among more agents, reports go through a leader. Default: as in a real job")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--most-thirds", settings.traffic_limits.most_thirds,
                 "How many are asked to bridge a dead path. With 0, none is bridged")
      ->check(CLI::NonNegativeNumber);
  app.add_option_function<int>(
         "--timeout", [](int seconds) { timeout = seconds * 1s; }, "In seconds. Default: 4")
      ->check(CLI::Range(2, 3600));
  app.add_option("--round-trip", settings.round_trip,
                 "Between hosts, as a share of the timeout. Default: next to none")
      ->check(CLI::Range(0.0, 0.5));
  for (const Probe& probe : probes) {
    const auto choose = [&](const std::pair<Rank, int>& send) {
      settings.extra_fault = probe.at(send.first, send.second);
    };
    app.add_option_function<std::pair<Rank, int>>(probe.flag, choose,
                                                  "RANK STEP: replay one run of --exhaustive");
  }
  add_choice(app, "--scale", settings.scale,
             "The size and kind of the jobs: see README.md. Default: any",
             {{"any", Scale::any},
              {"small", Scale::small},
              {"full", Scale::full},
              {"mixed", Scale::mixed},
              {"flood", Scale::flood},
              {"large", Scale::large},
              {"ambush", Scale::ambush},
              {"big-split", Scale::big_split},
              {"wide", Scale::wide},
              {"huge", Scale::huge},
              {"huge-split", Scale::huge_split}});
  add_choice(app, "--signing", settings.signing,
             "Which hosts and paths can sign the agents' packets. Default: none",
             {{"none", Signing::none}, {"all", Signing::all}, {"mixed", Signing::mixed}});
  add_choice(app, "--story", settings.story,
             "A scenario written by hand. The seed varies its delays", stories());
  add_choice(app, "--deny", settings.denied, "Do without an excuse that an open bug needs",
             {{"reset-beside-a-pause", Excuse::reset_beside_a_pause},
              {"exit-under-a-paused-agent", Excuse::exit_under_a_paused_agent},
              {"paused-majority", Excuse::paused_majority},
              {"second-timeout", Excuse::second_timeout},
              {"second-cut", Excuse::second_cut},
              {"missed-farewell", Excuse::missed_farewell}});
  add_choice(app, "--plant", settings.plant, "Put a bug into the fakes, which must be caught",
             {{"dropped-item", Plant::dropped_item},
              {"repeated-item", Plant::repeated_item},
              {"reordered-item", Plant::reordered_item},
              {"early-done", Plant::early_done},
              {"wrong-list", Plant::wrong_list},
              {"short-list", Plant::short_list},
              {"split-list", Plant::split_list},
              {"split-outcome", Plant::split_outcome},
              {"late-news", Plant::late_news},
              {"no-news", Plant::no_news},
              {"unlogged-wait", Plant::unlogged_wait},
              {"sleeping-kernel", Plant::sleeping_kernel},
              {"forged-close", Plant::forged_close},
              {"minority-goes-on", Plant::minority_goes_on},
              {"false-refusal", Plant::false_refusal},
              {"silent-exit", Plant::silent_exit},
              {"late-farewell", Plant::late_farewell},
              {"early-farewell", Plant::early_farewell},
              {"forgotten-losses", Plant::forgotten_losses},
              {"curt-eviction", Plant::curt_eviction},
              {"deserting-bridge", Plant::deserting_bridge},
              {"reckless-budget", Plant::reckless_budget}});
}

}  // namespace
}  // namespace relay::sim

int main(int argc, char** argv) {
  CLI::App app{"Runs Relay's protocols on a virtual clock, with faults, and checks each promise."};
  // Giving memory back after each run, only to ask for it again, would take as long as the runs.
  mallopt(M_TRIM_THRESHOLD, 1 << 30);
  mallopt(M_TOP_PAD, 64 << 20);
  relay::sim::Settings settings;
  relay::sim::add_options(app, settings);
  try {
    relay::cli::parse(app, argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  }
  return relay::sim::Sweep{settings}.run() ? 0 : 1;
}
