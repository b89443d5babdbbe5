// Processes die or leave, and are replaced. The usual job is 4 nodes of 3, and rank 11 is hot.
#include <algorithm>
#include "run/scenario.hpp"

namespace chaos {
namespace {

/// Enough tries for a crash to land on both sides of the announcement that an epoch is done.
constexpr int endgame_rounds = 6;

auto kill_mid_push(Ranks victims) {
  return [victims](Trial& trial) {
    trial.start();
    const Ranks survivors = trial.members() - victims;
    sleep_for(run_up);
    trial.kill(victims);
    trial.expect_job_of(survivors);
  };
}

auto kill_launcher(int node) {
  return [node](Trial& trial) {
    trial.start();
    const Ranks survivors = trial.members() - trial.cluster().ranks_on({node});
    trial.kill_launcher(node);
    trial.expect_job_of(survivors);
  };
}

/// The victims alternate between the lowest rank, which announces `done`, and the highest.
auto crash_repeatedly_at(Moment moment, Seconds delay_step) {
  return [=](Trial& trial) {
    trial.start();
    for (int round = 0; round < endgame_rounds; ++round) {
      const Ranks members = trial.members();
      const Rank victim = round % 2 == 0 ? *members.begin() : std::ranges::max(members);
      trial.order_crash(victim, moment, round * delay_step);
      trial.await_gone({victim});
      trial.expect_job_of(members - Ranks{victim});
    }
  };
}

void crash_before_joining(Trial& trial) {
  constexpr Rank victim = 4;
  trial.order_crash(victim, Moment::starting);
  trial.launch();
  for (int node = 0; node < trial.cluster().node_count(); ++node) {
    Child& launcher = trial.cluster().launcher(node);
    trial.await("the launchers to give up", [&] { return launcher.exit_status().has_value(); });
    Trial::expect(launcher.wait() != 0, "every launcher to report that the job did not start");
  }
  for (const ClientView* const client : trial.cluster().clients()) {
    const auto& failure = client->record.failure_to_start;
    Trial::expect(
        client->record.launch_rank == victim || (failure && failure->lost == Ranks{victim}),
        "every other process to be told who is missing");
  }
}

void crash_just_after_joining(Trial& trial) {
  trial.order_crash(4, Moment::joined);
  trial.start();
  trial.expect_job_of(trial.cluster().ranks_on({0, 1, 2, 3}) - Ranks{4});
}

void crash_during_regroup(Trial& trial) {
  trial.start();
  const Ranks survivors = trial.members() - Ranks{0, 2, 5, 7, 9};
  trial.order_crash(0, Moment::regrouping);
  trial.order_crash(7, Moment::regrouping, 0.005);
  trial.order_crash(2, Moment::regrouping, 0.320);
  trial.order_crash(9, Moment::joined);
  trial.kill({5});
  trial.await_gone({0, 2, 7, 9});
  trial.expect_job_of(survivors);
}

void leave_in_good_order(Trial& trial) {
  trial.start();
  for (const Rank leaver : {0, 7, 11}) {
    const Ranks others = trial.members() - Ranks{leaver};
    trial.order_to_leave(leaver);
    trial.await_gone({leaver});
    trial.expect_job_of(others);
    trial.expect_message(1, "left the job");
  }
}

void leave_after_a_failure(Trial& trial) {
  trial.start();
  const Ranks others = trial.members() - Ranks{0, 1, 5};
  sleep_for(run_up);
  trial.order_to_leave(0);
  trial.order_to_leave(1);
  trial.kill({5});
  trial.await_gone({0, 1});
  trial.expect_job_of(others);
}

void restart_the_dead(Trial& trial) {
  trial.start();
  const Ranks everyone = trial.members();
  for (const Ranks& victims : {Ranks{0}, Ranks{0, 11}, Ranks{3, 4, 5}}) {
    trial.kill(victims);
    trial.expect_job_of(everyone);
  }
}

/// An applicant is admitted only if it has made itself known before the regroup.
void await_applicants(Trial& trial, const Ranks& applicants) {
  constexpr Seconds time_to_apply = 2;
  trial.await("the applicants to start",
              [&] { return trial.clients(applicants).size() == applicants.size(); });
  const int generation = trial.generation();
  sleep_for(time_to_apply);
  trial.await_steady();
  Trial::expect(trial.generation() == generation, "nobody to be admitted without a failure");
}

void admit_spares(Trial& trial) {
  trial.start();
  await_applicants(trial, {12, 13});
  for (const auto& [victim, spares] : {std::pair{4, Ranks{12}}, {0, {13}}, {12, {}}}) {
    const Ranks expected = (trial.members() - Ranks{victim}) | spares;
    trial.kill({victim});
    trial.expect_job_of(expected);
  }
}

void restart_a_launcher(Trial& trial) {
  kill_launcher(2)(trial);
  const Ranks returning = trial.cluster().ranks_on({2});
  trial.cluster().launch(2);
  await_applicants(trial, returning);
  const Ranks expected = (trial.members() - Ranks{10}) | returning;
  trial.kill({10});
  trial.expect_job_of(expected);
}

/// The lowest node comes back to a job of one other, and is lost again while on probation.
void outlive_the_lowest_newcomer(Trial& trial) {
  trial.start();
  trial.kill_launcher(0);
  trial.expect_job_of({1, 2});
  trial.cluster().launch(0);
  await_applicants(trial, {0});
  trial.kill_launcher(2);
  trial.expect_job_of({0, 1});
  trial.kill_launcher(0);
  trial.expect_job_of({1});
}

}  // namespace

std::vector<Scenario> crash_scenarios() {
  const Setup loaded{.workload = endless_push};
  const Setup brisk{.workload = short_epochs};
  return {
      {"crash-rank-0", loaded, kill_mid_push({0})},
      // On three hops, every process of a node is its gateway to one of the other three.
      {"crash-gateway", {.workload = endless_push, .hops = 3}, kill_mid_push({4})},
      {"lowest-newcomer-loses-the-tie", {.nodes = {1, 1, 1}}, outlive_the_lowest_newcomer},
      {"crash-hot-target", loaded, kill_mid_push({11})},
      {"crash-whole-node", loaded, kill_mid_push({3, 4, 5})},
      {"crash-several", loaded, kill_mid_push({0, 4, 5, 8, 11})},
      {"crash-all-but-one", loaded, kill_mid_push({0, 1, 2, 3, 4, 5, 6, 8, 9, 10, 11})},
      {"crash-on-one-node", {.nodes = {8}, .workload = endless_push}, kill_mid_push({0, 5})},
      {"crash-among-256",
       {.nodes = std::vector(16, 16), .workload = endless_push},
       kill_mid_push({0})},
      {"crash-leaving-a-child",
       {.workload = endless_push, .forks_children = true},
       kill_mid_push({4})},
      {"crash-launcher", loaded, kill_launcher(2)},
      {"crash-first-launcher", loaded, kill_launcher(0)},
      {"crash-before-joining", {}, crash_before_joining},
      {"crash-just-after-joining", {}, crash_just_after_joining},
      {"crash-in-endgame", brisk, crash_repeatedly_at(Moment::closing, 100e-6)},
      {"crash-between-epochs", brisk, crash_repeatedly_at(Moment::done, 0)},
      {"crash-during-regroup", {}, crash_during_regroup},
      {"leave", brisk, leave_in_good_order},
      {"leave-after-failure", loaded, leave_after_a_failure},
      {"restart", {.restarts = true}, restart_the_dead},
      {"spares", {.spares = 2}, admit_spares},
      {"restart-launcher", {}, restart_a_launcher},
  };
}

}  // namespace chaos
