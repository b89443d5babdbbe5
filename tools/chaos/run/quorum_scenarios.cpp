// Who may go on. Votes are those of nodes: the death of processes costs none, and nothing but a
// node's leaving lowers the majority that a regroup needs.
#include <algorithm>

#include "run/scenario.hpp"

namespace chaos {
namespace {

/// For processes of generation 0.
void expect_refusal_of(Trial& trial, const std::vector<const ClientView*>& minority) {
  const auto has_gone_on = [](const ClientView* client) {
    return client->record.stints.size() > 1;
  };
  for (const ClientView* const client : minority) {
    trial.await("the minority to be refused", [&] {
      const bool has_exited = !client->handle.is_alive();
      // This brings its record up to date.
      trial.cluster().clients();
      return has_exited || has_gone_on(client);
    });
    Trial::expect(!client->record.stints.empty() && client->record.stints.front().refusal,
                  "rank " + to_text({client->record.launch_rank}) + " to be refused a regroup");
  }
}

/// Of two nodes the first goes on, although the second has more processes even after its crash.
auto firewall_after_crash(bool with_resets) {
  return [=](Trial& trial) {
    trial.cluster().network().refuse_without_limit();
    start_under_load(trial);
    const auto minority = trial.clients({2, 3, 4});
    // The paused hold the others in the regroup until the firewall is in place.
    trial.stop({1, 2});
    trial.kill({5});
    trial.await_told({0, 3, 4});
    trial.reject({0}, {1}, with_resets);
    trial.resume({1, 2});
    expect_refusal_of(trial, minority);
    trial.expect_job_of({0, 1});
  };
}

/// The sleeper has made no connection, and wakes when the rest are gone.
void sleep_through_the_job(Trial& trial) {
  constexpr Seconds time_to_enrol = 2;
  const Ranks others{1, 2, 3};
  // The job can't form, and so nobody connects, until rank 3 has enrolled too.
  trial.order_stop(3, Moment::starting);
  trial.launch();
  trial.await("ranks 0 and 3 to start", [&] { return trial.clients({0, 3}).size() == 2; });
  trial.await_stopped({3});
  sleep_for(time_to_enrol);
  const auto sleeper = trial.clients({0});
  trial.stop({0});
  trial.await_stopped({0});
  trial.resume({3});
  trial.await("the job to form", [&] { return !trial.members().empty(); });
  trial.expect_job_of(others);
  trial.order_finish();
  trial.await_gone(others);

  trial.resume({0});
  expect_refusal_of(trial, sleeper);
}

/// The victims die as they enter a generation, before they have accepted its connections. The
/// survivor is not the lowest rank, so it can go on only with the votes of their nodes.
void crash_all_but_one_after_regroup(Trial& trial) {
  trial.start();
  Ranks victims = trial.members();
  const Rank first_victim = std::ranges::max(victims);
  victims.erase(first_victim);
  const Rank survivor = std::ranges::max(victims);
  victims.erase(survivor);
  for (const Rank victim : victims) trial.order_crash(victim, Moment::joined);
  trial.kill({first_victim});
  trial.await_gone(victims);
  trial.expect_job_of({survivor});
}

/// Three nodes of five have one process left between them, and the other two have six.
void outvote_with_empty_nodes(Trial& trial) {
  start_under_load(trial);
  const auto minority = trial.clients(trial.cluster().ranks_on({3, 4}));
  // It holds the others in the regroup until the cut is in place.
  trial.stop({2});
  trial.kill({0, 1});
  trial.await_told(trial.members() - Ranks{2});
  trial.cut({0, 1, 2}, {3, 4});
  trial.resume({2});
  expect_refusal_of(trial, minority);
  trial.expect_job_of({2});
}

/// Two processes are left, far apart. Neither may wait for the cut to heal.
void cut_in_regroup_after_mass_crash(Trial& trial) {
  start_under_load(trial);
  const Nodes few{5};
  const Rank loser = *trial.cluster().ranks_on(few).begin();
  const Rank winner = std::ranges::max(trial.cluster().ranks_on({22}));
  const auto minority = trial.clients({loser});
  trial.stop({winner});
  trial.kill(trial.members() - Ranks{loser, winner});
  trial.await_told({loser});
  sleep_for(trial.timeout());
  trial.cut(few, trial.cluster().nodes() - few);
  trial.resume({winner});
  expect_refusal_of(trial, minority);
  trial.expect_job_of({winner});
}

/// They sleep through the death of all around them, and regroup. The one that they wait for is then
/// cut off, and has nothing to say, so only their own clocks can tell them.
auto cut_off_the_last_to_regroup(Ranks sleepers) {
  return [sleepers](Trial& trial) {
    start_under_load(trial);
    const auto minority = trial.clients({0});
    trial.stop(sleepers | Ranks{0});
    trial.kill(trial.members() - sleepers - Ranks{0});
    sleep_for(trial.timeout());
    trial.resume(sleepers);
    trial.await_told(sleepers);
    sleep_for(trial.timeout());
    trial.cut({0}, trial.cluster().nodes() - Nodes{0});
    trial.await("the others to regroup without rank 0",
                [&] { return trial.clients(sleepers).at(0)->record.stints.size() > 1; });
    trial.resume({0});
    expect_refusal_of(trial, minority);
    trial.expect_job_of(sleepers);
  };
}

/// Of the two nodes that then count, the survivor's is the lower.
void outlast_nodes_that_left(Trial& trial) {
  start_under_load(trial);
  const Ranks leavers = trial.cluster().ranks_on({2, 3});
  for (const Rank rank : leavers) trial.order_to_leave(rank);
  trial.stop({0});
  trial.kill_launcher(1);
  trial.await_gone(leavers);
  sleep_for(trial.timeout());
  trial.resume({0});
  trial.expect_job_of(trial.cluster().ranks_on({0}));
}

}  // namespace

std::vector<Scenario> quorum_scenarios() {
  const Setup uneven{
      .nodes = {2, 4}, .needs_network = true, .workload = endless_push, .timeout = 4};
  return {
      {"resets-after-crash", uneven, firewall_after_crash(/*with_resets=*/true)},
      {"refusals-after-crash", uneven, firewall_after_crash(/*with_resets=*/false)},
      {"pause-limit-before-connecting", {.nodes = {3, 1}, .pause_limit = 2}, sleep_through_the_job},
      // On one core, a victim seldom gets a handshake in before it dies.
      {"crash-one-of-two-after-regroup",
       {.nodes = {1, 1, 1}, .cores = 1},
       crash_all_but_one_after_regroup},
      {"crash-whole-hosts-after-regroup",
       {.nodes = {2, 2, 2}, .cores = 1},
       crash_all_but_one_after_regroup},
      {"crash-all-but-one-after-regroup",
       {.nodes = {1, 1, 1, 1, 1}},
       crash_all_but_one_after_regroup},
      {"nodes-without-processes-vote",
       {.nodes = {1, 1, 1, 3, 3}, .needs_network = true, .workload = endless_push},
       outvote_with_empty_nodes},
      {"partition-of-the-last-to-regroup",
       {.needs_network = true, .workload = endless_push},
       cut_off_the_last_to_regroup({6, 7, 8})},
      {"nodes-that-left-do-not-count", {.workload = endless_push}, outlast_nodes_that_left},
      {"partition-in-regroup-after-mass-crash",
       {.nodes = std::vector(32, 2), .needs_network = true, .workload = endless_push},
       cut_in_regroup_after_mass_crash},
  };
}

}  // namespace chaos
