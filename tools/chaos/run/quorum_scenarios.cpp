// Who may go on. A witnessed exit lowers the majority that a regroup needs, so these offer false
// signs of an exit, which must not count, and hide true ones, which must.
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

/// The crash is witnessed, but says nothing of why its node-mates refuse connections later on.
auto firewall_after_crash(bool with_resets) {
  return [=](Trial& trial) {
    trial.cluster().network().refuse_without_limit();
    start_under_load(trial);
    const auto minority = trial.clients({0, 1});
    // The paused hold the others in the regroup until the firewall is in place. Only a new
    // connection heeds "port unreachable", and rank 1 makes one to look for rank 2.
    trial.stop({1, 2});
    trial.kill({5});
    trial.await_told({0, 3, 4});
    trial.reject({0}, {1}, with_resets);
    trial.resume({1, 2});
    expect_refusal_of(trial, minority);
    trial.expect_job_of({2, 3, 4});
  };
}

/// With no connection, the sleeper can be told nothing. It finds only that the rest are gone.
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
/// survivor is not the lowest rank, so it can go on only by counting their exits.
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
  };
}

}  // namespace chaos
