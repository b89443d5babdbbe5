// Processes stop, compute or are starved. The usual job is 4 nodes of 3, and rank 11 is hot.
#include <fmt/format.h>

#include <fstream>
#include <regex>

#include "run/scenario.hpp"

namespace chaos {
namespace {

constexpr int timeouts_paused = 10;
constexpr double most_share_of_a_core = 0.05;

/// Every rank that the log says was waited for.
Ranks ranks_waited_for(const std::filesystem::path& output) {
  const std::regex notice{R"(waiting for ranks? ([^(]*)\()"};
  const std::regex range{R"(\d+(-\d+)?)"};
  Ranks ranks;
  std::ifstream file{output};
  std::smatch match;
  for (std::string line; std::getline(file, line);) {
    if (!std::regex_search(line, match, notice)) continue;
    for (std::sregex_iterator found{match[1].first, match[1].second, range}, end; found != end;
         ++found) {
      ranks = ranks | parse_range(found->str()).value();
    }
  }
  return ranks;
}

/// Lasts for ten timeouts. The first two are for the others to fill their buffers.
void watch_the_others_wait(Trial& trial, const Ranks& paused) {
  sleep_for(2 * trial.timeout());
  const auto others = trial.clients(trial.members() - paused);
  std::vector<Seconds> used_before;
  for (const ClientView* const other : others) used_before.push_back(other->handle.cpu_time());
  const Seconds start = now();
  sleep_for((timeouts_paused - 2) * trial.timeout());

  double worst_share = 0;
  for (std::size_t index = 0; index < others.size(); ++index) {
    const Seconds used = others[index]->handle.cpu_time() - used_before[index];
    worst_share = std::max(worst_share, used / (now() - start));
  }
  const std::string usage = fmt::format("{:.1f}% of a core", 100 * worst_share);
  fmt::print(stderr, "The busiest process that waited used {}.\n", usage);
  Trial::expect(worst_share < most_share_of_a_core, "those that wait to sleep, not use " + usage);
  const Ranks named = ranks_waited_for(trial.cluster().output_file());
  Trial::expect(named == paused,
                fmt::format("the log to name {}, not {}", to_text(paused), to_text(named)));
}

auto stop_for_long(Ranks paused) {
  return [paused](Trial& trial) {
    start_under_load(trial);
    trial.stop(paused);
    watch_the_others_wait(trial, paused);
    trial.resume(paused);
    trial.expect_no_failure();
  };
}

void compute_for_long(Trial& trial) {
  start_under_load(trial);
  trial.order_to_compute(7, (timeouts_paused + 1) * trial.timeout());
  watch_the_others_wait(trial, {7});
  trial.expect_no_failure();
}

/// The others are told without waiting for the paused, but can't regroup without them.
auto crash_beside(Ranks paused) {
  return [paused](Trial& trial) {
    constexpr Rank victim = 7;
    trial.start();
    const Ranks survivors = trial.members() - Ranks{victim};
    sleep_for(run_up);
    trial.stop(paused);
    trial.kill({victim});
    trial.await_told(survivors - paused);
    sleep_for(2 * trial.timeout());
    trial.resume(paused);
    trial.expect_job_of(survivors);
  };
}

auto wake_after_all_have_left(Rank paused) {
  return [paused](Trial& trial) {
    constexpr Rank victim = 7;
    trial.start();
    const Ranks others = trial.members() - Ranks{paused, victim};
    sleep_for(run_up);
    for (const Rank rank : others | Ranks{paused}) trial.order_to_leave(rank);
    trial.stop({paused});
    trial.kill({victim});
    trial.await_gone(others);
    sleep_for(2 * trial.timeout());

    const ClientView* const sleeper = trial.clients({paused}).at(0);
    trial.resume({paused});
    trial.await_gone({paused});
    trial.expect_job_of({});
    const auto& failure = sleeper->record.stints.back().failure;
    Trial::expect(failure && failure->lost == Ranks{victim}, "the sleeper to get the others' list");
  };
}

/// Each stops at another point of making its connections, in the generation after a crash.
void stop_while_connecting(Trial& trial) {
  constexpr Rank victim = 11;
  trial.start();
  const Ranks survivors = trial.members() - Ranks{victim};
  for (const Rank rank : survivors) trial.order_stop(rank, Moment::joined, (1 + rank) * 200e-6);
  trial.kill({victim});
  trial.await_stopped({0});
  sleep_for(timeouts_paused * trial.timeout());
  for (Ranks asleep = survivors; !asleep.empty(); sleep_for(0.1)) {
    for (const ClientView* const client : trial.clients(asleep)) {
      if (!client->handle.is_stopped()) continue;
      trial.resume({client->record.launch_rank});
      asleep.erase(client->record.launch_rank);
    }
  }
  trial.expect_job_of(survivors);
  Trial::expect(trial.generation() == 1, "the pause to cause no failure");
}

/// Rank 0 announces `done`, so when it stops just then it may be the only one that knows.
void stop_in_endgame_beside_crash(Trial& trial) {
  trial.start();
  for (int round = 0; round < 6; ++round) {
    const Ranks members = trial.members();
    const Rank victim = std::ranges::max(members);
    trial.order_stop(0, Moment::closing, round * 100e-6);
    trial.await_stopped({0});
    trial.kill({victim});
    sleep_for(1);
    trial.resume({0});
    trial.expect_job_of(members - Ranks{victim});
  }
}

void stop_then_kill(Trial& trial) {
  trial.start();
  const Ranks survivors = trial.members() - Ranks{3, 4, 5};
  trial.stop({3, 4, 5});
  sleep_for(2 * trial.timeout());
  trial.expect_no_failure();
  trial.kill({3, 4, 5});
  trial.expect_job_of(survivors);
}

void pass_the_pause_limit(Trial& trial) {
  trial.start();
  const Ranks survivors = trial.members() - Ranks{4};
  trial.stop({4});
  sleep_for(*trial.cluster().setup().pause_limit / 4);
  trial.resume({4});
  sleep_for(*trial.cluster().setup().pause_limit);
  trial.expect_no_failure();

  const ClientView* const sleeper = trial.clients({4}).at(0);
  trial.stop({4});
  trial.await_told(survivors);
  trial.resume({4});
  trial.await_gone({4});
  trial.expect_job_of(survivors);
  trial.expect_message(0, "pause limit");
  Trial::expect(sleeper->record.stints.back().refusal.has_value(), "the sleeper to be refused");
}

void run_overloaded(Trial& trial) {
  trial.start();
  sleep_for(5 * trial.timeout());
  trial.expect_no_failure();
}

void crash_overloaded(Trial& trial) {
  trial.start();
  for (const Ranks& victims : {Ranks{0, 37, 90}, trial.cluster().ranks_on({3}) | Ranks{127}}) {
    const Ranks survivors = trial.members() - victims;
    sleep_for(trial.timeout());
    trial.kill(victims);
    trial.expect_job_of(survivors);
  }
}

}  // namespace

std::vector<Scenario> pause_scenarios() {
  const Setup loaded{.workload = endless_push};
  const Setup overloaded{.nodes = std::vector(8, 16), .workload = endless_push, .cores = 2};
  return {
      {"pause-process", loaded, stop_for_long({11})},
      {"pause-node", {.workload = endless_push, .hops = 3}, stop_for_long({0, 1, 2})},
      {"pause-computing", loaded, compute_for_long},
      {"pause-beside-crash", loaded, crash_beside({4})},
      {"pause-rank-0-beside-crash", loaded, crash_beside({0})},
      {"pause-node-beside-crash", loaded, crash_beside({9, 10, 11})},
      {"pause-until-all-have-left", loaded, wake_after_all_have_left(4)},
      {"pause-rank-0-until-all-have-left", loaded, wake_after_all_have_left(0)},
      {"pause-while-connecting", {}, stop_while_connecting},
      {"pause-in-endgame-beside-crash", {.workload = short_epochs}, stop_in_endgame_beside_crash},
      {"pause-then-kill", loaded, stop_then_kill},
      {"pause-limit", {.pause_limit = 4}, pass_the_pause_limit},
      {"overload-and-crash", overloaded, crash_overloaded},
      {"overload", overloaded, run_overloaded},
  };
}

}  // namespace chaos
