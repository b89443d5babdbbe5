// The network fails. The usual job is 4 nodes of 3, each in a namespace of its own.
#include "run/scenario.hpp"

namespace chaos {
namespace {

Nodes nodes_from(int first, int last) {
  Nodes nodes;
  for (int node = first; node <= last; ++node) nodes.insert(node);
  return nodes;
}

/// `losers` are the side that may not go on.
auto partition(Nodes losers, bool both_ways = true) {
  return [=](Trial& trial) {
    start_under_load(trial);
    const Nodes winners = trial.cluster().nodes() - losers;
    const auto minority = trial.clients(trial.cluster().ranks_on(losers));
    if (both_ways) {
      trial.cut(losers, winners);
    } else {
      trial.mute(losers, winners);
    }
    trial.await_told(trial.members());
    trial.expect_job_of(trial.cluster().ranks_on(winners));
    Trial::expect_refused(minority);
  };
}

auto partition_by_firewall(bool with_resets) {
  return [=](Trial& trial) {
    start_under_load(trial);
    const auto minority = trial.clients(trial.cluster().ranks_on({0}));
    trial.reject({0}, {1, 2, 3}, with_resets);
    trial.await_told(trial.members());
    trial.expect_job_of(trial.cluster().ranks_on({1, 2, 3}));
    Trial::expect_refused(minority);
  };
}

/// The crash is real, but is no proof that those behind the firewall have exited too.
auto crash_behind_firewall(bool is_late) {
  return [is_late](Trial& trial) {
    start_under_load(trial);
    const auto survivor = trial.clients({0});
    trial.reject({0, 1}, {2, 3, 4}, /*with_resets=*/true);
    if (is_late) sleep_for(trial.timeout() / 2);
    trial.kill({1});
    trial.await_told(trial.members());
    trial.expect_job_of({2, 3, 4});
    Trial::expect_refused(survivor);
  };
}

void partition_during_regroup(Trial& trial) {
  start_under_load(trial);
  const Ranks survivors = trial.cluster().ranks_on({0, 1, 2}) - Ranks{4};
  // A paused process holds the others in the regroup until the cut is in place.
  trial.stop({1});
  trial.kill({4});
  trial.await_told(trial.members() - Ranks{1});
  trial.cut({3}, {0, 1, 2});
  trial.resume({1});
  trial.expect_job_of(survivors);
}

/// A host that loses power closes no connection.
void lose_a_machine(Trial& trial) {
  start_under_load(trial);
  trial.cut({0}, {1, 2, 3});
  trial.kill_launcher(0);
  trial.expect_job_of(trial.cluster().ranks_on({1, 2, 3}));
}

/// The connections are so new that some acknowledgements may still be on their way.
void mute_at_once(Trial& trial) {
  trial.start();
  trial.mute({1, 2, 3}, {0});
  trial.await_told(trial.members());
  trial.expect_job_of(trial.cluster().ranks_on({1, 2, 3}));
}

void split_in_three(Trial& trial) {
  start_under_load(trial);
  const auto everyone = trial.clients(trial.members());
  trial.cut({0}, {1, 2});
  trial.cut({1}, {2});
  trial.await_told(trial.members());
  trial.expect_job_of({});
  Trial::expect_refused(everyone);
}

void expect_one_end_named(Trial& trial) {
  trial.await_told(trial.members());
  const Ranks members = trial.await_steady();
  Trial::expect(members == trial.cluster().ranks_on({0, 1, 2}) ||
                    members == trial.cluster().ranks_on({0, 2, 3}),
                "the job to go on without one end of the link, not as " + to_text(members));
}

auto kill_one_link(bool both_ways) {
  return [=](Trial& trial) {
    start_under_load(trial);
    if (both_ways) {
      trial.cut({1}, {3});
    } else {
      trial.mute({1}, {3});
    }
    if (!Trial::can_links_resume()) return expect_one_end_named(trial);
    sleep_for(3 * trial.timeout());
    trial.expect_no_failure();
  };
}

/// Node 1 reaches only node 0, and node 3 only node 2.
void kill_a_link_without_a_third(Trial& trial) {
  start_under_load(trial);
  trial.cut({1}, {2, 3});
  trial.cut({0}, {3});
  expect_one_end_named(trial);
}

void kill_a_link_beside_a_paused_third(Trial& trial) {
  start_under_load(trial);
  trial.stop_agents({1});
  trial.cut({0}, {2});
  sleep_for(3 * trial.timeout());
  trial.resume_agents({1});
  sleep_for(2 * trial.timeout());
  trial.expect_no_failure();
}

/// The two that run are no quorum, so they must hear the third before they name node 0.
void kill_two_links_beside_a_paused_third(Trial& trial) {
  start_under_load(trial);
  trial.stop_agents({1});
  trial.cut({0}, {2, 3});
  sleep_for(3 * trial.timeout());
  trial.resume_agents({1});
  sleep_for(2 * trial.timeout());
  trial.expect_no_failure();
}

void cut_briefly(Trial& trial, Seconds duration) {
  trial.cut({3}, {0, 1, 2});
  sleep_for(duration);
  trial.heal();
}

void heal_well_within_timeout(Trial& trial) {
  start_under_load(trial);
  cut_briefly(trial, trial.timeout() / 4);
  sleep_for(1.5 * trial.timeout());
  trial.expect_no_failure();
}

void flap_briefly(Trial& trial) {
  start_under_load(trial);
  for (int flap = 0; flap < 6; ++flap) {
    cut_briefly(trial, trial.timeout() / 5);
    sleep_for(trial.timeout() / 3);
  }
  sleep_for(trial.timeout());
  trial.expect_no_failure();
}

/// Either outcome will do, as long as the checker finds it consistent.
void flap_around_timeout(Trial& trial) {
  start_under_load(trial);
  for (const double timeouts : {0.6, 0.8, 0.95, 1.1, 1.3}) {
    cut_briefly(trial, timeouts * trial.timeout());
    sleep_for(trial.timeout() / 10);
  }
  sleep_for(2 * trial.timeout());
  const Ranks majority = trial.cluster().ranks_on({0, 1, 2});
  Trial::expect((majority - trial.await_steady()).empty(), "the majority to go on");
}

void heal_after_timeout(Trial& trial) {
  start_under_load(trial);
  const Ranks majority = trial.cluster().ranks_on({0, 1, 2});
  // Stopped, so that it is still there to come back once the others have gone on.
  const Ranks minority = trial.cluster().ranks_on({3});
  const auto returning = trial.clients(minority);
  trial.stop(minority);
  trial.cut({3}, {0, 1, 2});
  trial.await_told(majority);
  trial.heal();
  trial.resume(minority);
  trial.expect_job_of(majority);
  Trial::expect_refused(returning);
  sleep_for(trial.timeout());
  trial.await_steady();
  Trial::expect(trial.generation() == 1, "those that came back not to disturb the survivors");
}

void heal_as_it_is_settled(Trial& trial) {
  start_under_load(trial);
  cut_briefly(trial, trial.timeout() + 0.1);
  trial.await_told(trial.members());
  trial.expect_job_of(trial.cluster().ranks_on({0, 1, 2}));
}

void cut_beside_paused_node(Trial& trial) {
  start_under_load(trial);
  const Ranks paused = trial.cluster().ranks_on({1});
  trial.stop(paused);
  trial.cut({3}, {0, 1, 2});
  trial.await_told(trial.members() - paused);
  trial.resume(paused);
  trial.expect_job_of(trial.cluster().ranks_on({0, 1, 2}));
}

auto break_connection(void (Trial::*fault)()) {
  return [=](Trial& trial) {
    start_under_load(trial);
    const Ranks everyone = trial.members();
    (trial.*fault)();
    if (Trial::can_links_resume()) return trial.expect_no_failure();
    trial.await_told(everyone);
    trial.heal();
    trial.expect_job_of(everyone);
  };
}

void damage_frame(Trial& trial) {
  trial.cluster().network().stop_loss_probes();
  const auto script = break_connection(&Trial::damage_one_packet_for_certain);
  script(trial);
}

void lose_packets(Trial& trial) {
  trial.start();
  trial.cluster().network().drop_at_random(5);
  sleep_for(10 * trial.timeout());
  trial.expect_no_failure();
}

}  // namespace

std::vector<Scenario> network_scenarios() {
  const Setup loaded{.needs_network = true, .workload = endless_push};
  const Setup patient{.needs_network = true, .workload = endless_push, .timeout = 4};
  const auto with_nodes = [&](std::vector<int> nodes) {
    Setup setup = loaded;
    setup.nodes = std::move(nodes);
    return setup;
  };
  return {
      {"partition-uneven", loaded, partition({0})},
      {"partition-even", loaded, partition({1, 2})},
      {"partition-by-nodes-not-processes", with_nodes({1, 1, 1, 5}), partition({3})},
      {"partition-many-nodes", with_nodes(std::vector(24, 1)), partition({1, 2, 3, 5, 8, 13, 21})},
      {"partition-among-128-nodes", with_nodes(std::vector(128, 1)),
       partition(nodes_from(70, 127))},
      {"partition-among-256", with_nodes(std::vector(16, 16)), partition({0, 5, 6})},
      {"partition-in-three", with_nodes({3, 3, 3}), split_in_three},
      {"partition-one-way", loaded, partition({2}, /*both_ways=*/false)},
      {"partition-between-short-epochs",
       {.needs_network = true, .workload = short_epochs},
       partition({3})},
      {"partition-beside-pause", loaded, cut_beside_paused_node},
      {"partition-one-way-at-once", loaded, mute_at_once},
      {"partition-during-regroup", loaded, partition_during_regroup},
      {"partition-by-resets", loaded, partition_by_firewall(/*with_resets=*/true)},
      {"partition-by-refusals", loaded, partition_by_firewall(/*with_resets=*/false)},
      {"crash-behind-firewall", with_nodes(std::vector(5, 1)),
       crash_behind_firewall(/*is_late=*/false)},
      {"late-crash-behind-firewall", with_nodes(std::vector(5, 1)),
       crash_behind_firewall(/*is_late=*/true)},
      {"dead-machine", loaded, lose_a_machine},
      {"dead-link", loaded, kill_one_link(/*both_ways=*/true)},
      {"dead-link-one-way", loaded, kill_one_link(/*both_ways=*/false)},
      {"dead-link-without-a-third", loaded, kill_a_link_without_a_third},
      {"dead-link-beside-paused-third", with_nodes({3, 3, 3}), kill_a_link_beside_a_paused_third},
      {"dead-links-beside-paused-third", loaded, kill_two_links_beside_a_paused_third},
      {"cut-heals-in-time", patient, heal_well_within_timeout},
      {"cut-heals-just-too-late", loaded, heal_as_it_is_settled},
      {"cut-heals-after-verdict", loaded, heal_after_timeout},
      {"flapping-briefly", patient, flap_briefly},
      {"flapping-around-timeout", loaded, flap_around_timeout},
      {"reset-connection", loaded, break_connection(&Trial::reset_one_connection_for_certain)},
      {"damaged-frame", loaded, damage_frame},
      {"packet-loss", {.needs_network = true}, lose_packets},
  };
}

}  // namespace chaos
