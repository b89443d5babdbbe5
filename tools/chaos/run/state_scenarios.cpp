// Faults that strike while a job commits, restores or resumes. The usual job is 4 nodes of 3.
#include <algorithm>

#include "run/scenario.hpp"

namespace chaos {
namespace {

/// Rank 0 plans restores and publishes commits, so every other victim is the lowest.
auto crash_repeatedly_in(Moment step) {
  return [=](Trial& trial) {
    trial.start();
    for (int round = 0; round < 6; ++round) {
      const Ranks members = trial.members();
      const Rank victim = round % 2 == 0 ? *members.begin() : std::ranges::max(members);
      trial.order_crash(victim, step, round * round * 500e-6);
      trial.await_gone({victim});
      trial.expect_job_of(members - Ranks{victim});
    }
  };
}

void crash_in_restore(Trial& trial) {
  trial.start();
  for (int round = 0; round < 4; ++round) {
    const Ranks members = trial.members();
    const Ranks victims{*members.begin(), std::ranges::max(members)};
    trial.order_crash(*members.begin(), Moment::restoring, round * round * 2e-3);
    trial.kill({std::ranges::max(members)});
    trial.await_gone(victims);
    trial.expect_job_of(members - victims);
  }
}

/// The next order is read during the regroup, so the same phase is struck again.
void lose_several_in_one_phase(Trial& trial) {
  trial.start();
  const Ranks victims{0, 4, 8, 11};
  const Ranks survivors = trial.members() - victims;
  for (const Rank victim : victims) {
    trial.order_crash(victim, Moment::resumable);
    trial.await_gone({victim});
  }
  trial.expect_job_of(survivors);
}

void halt_in(Trial& trial, Moment step, Rank sleeper) {
  trial.order_stop(sleeper, step, 1e-3);
  trial.await_stopped({sleeper});
}

void pause_in_each_step(Trial& trial) {
  trial.start();
  for (const Moment step : {Moment::committing, Moment::resumable}) {
    halt_in(trial, step, 0);
    sleep_for(1.5 * trial.timeout());
    trial.resume({0});
  }
  trial.expect_no_failure();
}

void replace_nodes(Trial& trial) {
  trial.start();
  const Ranks everyone = trial.members();
  int node = 0;
  for (const Moment step : {Moment::committing, Moment::resumable, Moment::updating}) {
    const Ranks victims = trial.cluster().ranks_on({node++});
    halt_in(trial, step, *victims.begin());
    trial.kill(victims);
    trial.expect_job_of(everyone);
  }
}

auto cut_off_rank_0_in(Moment step) {
  return [=](Trial& trial) {
    trial.start();
    const Ranks others = trial.cluster().ranks_on({1, 2, 3});
    halt_in(trial, step, 0);
    trial.cut({0}, {1, 2, 3});
    trial.resume({0});
    trial.await_told(trial.members());
    trial.expect_job_of(others);
  };
}

/// It wakes with the directory in reach, after the others have committed without it.
void wake_after_being_left_behind(Trial& trial) {
  trial.start();
  const Ranks others = trial.members() - Ranks{0};
  halt_in(trial, Moment::committing, 0);
  trial.await_told(others);
  sleep_for(1);
  trial.resume({0});
  trial.expect_job_of(others);
}

/// With one copy, these two hold each other's.
auto kill_two_nodes(Ranks survivors) {
  return [=](Trial& trial) {
    trial.start();
    // By its first resumable phase, the job has committed.
    halt_in(trial, Moment::resumable, 3);
    trial.kill(trial.cluster().ranks_on({1, 3}));
    trial.expect_job_of(survivors);
  };
}

}  // namespace

std::vector<Scenario> state_scenarios() {
  const auto keeping = [](StateSettings state, Setup setup = {}) {
    setup.workload = short_epochs;
    setup.state = state;
    return setup;
  };
  const StateSettings only_on_disk{.copies = 0, .has_directory = true};
  const Ranks of_other_nodes{0, 1, 2, 6, 7, 8};
  return {
      {"state-crash-in-commit", keeping({}), crash_repeatedly_in(Moment::committing)},
      {"state-crash-in-commit-to-disk", keeping(only_on_disk),
       crash_repeatedly_in(Moment::committing)},
      {"state-crash-in-resumable-phase", keeping({}), crash_repeatedly_in(Moment::resumable)},
      {"state-crash-in-restore", keeping({.copies = 2}), crash_in_restore},
      {"state-several-in-one-phase", keeping({}), lose_several_in_one_phase},
      {"state-pause", keeping({}), pause_in_each_step},
      {"state-replace-nodes", keeping({}, {.restarts = true}), replace_nodes},
      {"state-cut-in-commit", keeping({.has_directory = true}, {.needs_network = true}),
       cut_off_rank_0_in(Moment::committing)},
      {"state-cut-in-resumable-phase", keeping({}, {.needs_network = true}),
       cut_off_rank_0_in(Moment::resumable)},
      {"state-left-behind", keeping(only_on_disk, {.pause_limit = 1.5}),
       wake_after_being_left_behind},
      {"state-too-many-lost", keeping({}), kill_two_nodes({})},
      {"state-too-many-lost-with-directory", keeping({.has_directory = true}),
       kill_two_nodes(of_other_nodes)},
      {"state-too-many-lost-starts-afresh", keeping({.may_start_afresh = true}),
       kill_two_nodes(of_other_nodes)},
  };
}

}  // namespace chaos
