// A node's agent, which is its launcher, is killed or stopped. The usual job is 4 nodes of 3. The
// lowest node leads each decision, so its agent is the usual victim.
#include <algorithm>

#include "run/scenario.hpp"

namespace chaos {
namespace {

constexpr int timeouts_stopped = 3;
constexpr bool alone = false;
constexpr bool with_processes = true;

/// Stops the agents of some nodes, and perhaps their processes, until end().
class AgentPause {
 public:
  AgentPause(Trial& trial, Nodes nodes, bool stops_processes)
      : trial_(trial), nodes_(std::move(nodes)), stops_processes_(stops_processes) {
    trial.stop_agents(nodes_);
    if (stops_processes) trial.stop(ranks());
  }

  Ranks ranks() const { return trial_.cluster().ranks_on(nodes_); }
  void outlast_timeout() const { sleep_for(timeouts_stopped * trial_.timeout()); }

  void end() {
    if (stops_processes_) trial_.resume(ranks());
    trial_.resume_agents(nodes_);
  }

 private:
  Trial& trial_;
  Nodes nodes_;
  bool stops_processes_;
};

/// The last rank is stopped, so that no regroup comes between two of the deaths.
auto kill_agents(Nodes victims, bool may_go_on) {
  return [=](Trial& trial) {
    start_under_load(trial);
    const Ranks survivors = trial.members() - trial.cluster().ranks_on(victims);
    const Ranks sleeper{std::ranges::max(survivors)};
    const auto clients = trial.clients(survivors);
    trial.stop(sleeper);
    for (const int node : victims) trial.kill_launcher(node);
    trial.await_told(survivors - sleeper);
    trial.resume(sleeper);
    trial.expect_job_of(may_go_on ? survivors : Ranks{});
    if (!may_go_on) Trial::expect_refused(clients);
  };
}

void kill_agent_in_regroup(Trial& trial) {
  start_under_load(trial);
  const Ranks survivors = trial.cluster().ranks_on({1, 2, 3}) - Ranks{7};
  trial.stop({11});
  trial.kill({7});
  trial.await_told(trial.members() - Ranks{11});
  trial.kill_launcher(0);
  trial.resume({11});
  trial.expect_job_of(survivors);
}

/// The exit that it never reported must be in the list, with the rest of its node.
void kill_stopped_agent(Trial& trial) {
  start_under_load(trial);
  const AgentPause pause{trial, {0}, alone};
  trial.kill({1});
  pause.outlast_timeout();
  trial.kill_launcher(0);
  trial.expect_job_of(trial.cluster().ranks_on({1, 2, 3}));
}

auto stop_agents(Nodes nodes, bool stops_processes) {
  return [=](Trial& trial) {
    start_under_load(trial);
    AgentPause pause{trial, nodes, stops_processes};
    pause.outlast_timeout();
    pause.end();
    sleep_for(trial.timeout());
    trial.expect_no_failure();
  };
}

void expect_untold(Trial& trial, const Ranks& ranks) {
  for (const ClientView* const client : trial.clients(ranks)) {
    Trial::expect(!client->record.stints.front().failure, "the news to wait for a quorum");
  }
}

/// The running nodes are told of a crash on one of them at once. A regroup
/// waits for the paused.
auto crash_beside(Nodes nodes, bool stops_processes, Rank victim) {
  return [=](Trial& trial) {
    start_under_load(trial);
    const Ranks survivors = trial.members() - Ranks{victim};
    AgentPause pause{trial, nodes, stops_processes};
    trial.kill({victim});
    if (!pause.ranks().contains(victim)) trial.await_told(survivors - pause.ranks());
    pause.outlast_timeout();
    for (const ClientView* const client : trial.clients(survivors)) {
      Trial::expect(!stops_processes || client->record.stints.size() == 1,
                    "the regroup to wait for the paused");
    }
    pause.end();
    trial.expect_job_of(survivors);
    Trial::expect(trial.generation() == 1, "the pause to cause no second failure");
  };
}

/// The crash that can't be reported must not hold back the news of the other.
void crash_under_and_beside(Trial& trial) {
  start_under_load(trial);
  const Ranks survivors = trial.members() - Ranks{1, 7};
  AgentPause pause{trial, {0}, alone};
  trial.kill({1});
  sleep_for(trial.timeout());
  trial.kill({7});
  trial.await_told(survivors - pause.ranks());
  pause.end();
  trial.expect_job_of(survivors);
}

/// The paused node's kernel still answers, unless it is the one that is cut off.
auto cut_off_during_pause(int node, int paused, bool has_quorum = true) {
  return [=](Trial& trial) {
    start_under_load(trial);
    const Nodes others = trial.cluster().nodes() - Nodes{node};
    const auto minority = trial.clients(trial.cluster().ranks_on({node}));
    AgentPause pause{trial, {paused}, with_processes};
    trial.cut({node}, others);
    if (has_quorum) {
      trial.await_told(trial.members() - pause.ranks());
    } else {
      trial.await_told(trial.cluster().ranks_on({node}));
      pause.outlast_timeout();
      expect_untold(trial, trial.cluster().ranks_on(others));
    }
    pause.end();
    trial.expect_job_of(trial.cluster().ranks_on(others));
    Trial::expect_refused(minority);
  };
}

void pass_the_pause_limit(Trial& trial) {
  trial.start();
  const Ranks survivors = trial.cluster().ranks_on({1, 2, 3});
  const auto sleepers = trial.clients(trial.cluster().ranks_on({0}));
  AgentPause pause{trial, {0}, with_processes};
  trial.await("the others to regroup without the paused node", [&] {
    const Stint& stint = trial.clients({11}).at(0)->record.stints.back();
    return stint.lineup->launch_ranks.size() == survivors.size();
  });
  pause.end();
  trial.expect_job_of(survivors);
  Trial::expect_refused(sleepers);
}

}  // namespace

std::vector<Scenario> agent_scenarios() {
  const Setup loaded{.workload = endless_push};
  const Setup pair{.nodes = {2, 4}, .workload = endless_push};
  const Setup networked{.needs_network = true, .workload = endless_push};
  return {
      {"agent-killed-first-of-two", pair, kill_agents({0}, /*may_go_on=*/false)},
      {"agent-killed-second-of-two", pair, kill_agents({1}, /*may_go_on=*/true)},
      {"agent-killed-lower-half", loaded, kill_agents({0, 1}, /*may_go_on=*/false)},
      {"agent-killed-upper-half", loaded, kill_agents({2, 3}, /*may_go_on=*/true)},
      {"agent-killed-in-regroup", loaded, kill_agent_in_regroup},
      {"agent-killed-while-stopped", loaded, kill_stopped_agent},
      {"agent-stopped", loaded, stop_agents({0}, alone)},
      {"agent-stopped-in-short-epochs", {.workload = short_epochs}, stop_agents({0}, alone)},
      {"agent-stopped-with-processes", loaded, stop_agents({0}, with_processes)},
      {"agent-stopped-everywhere", loaded, stop_agents({0, 1, 2, 3}, with_processes)},
      {"agent-stopped-beside-crash", loaded, crash_beside({0}, alone, 7)},
      {"agent-stopped-with-processes-beside-crash", loaded, crash_beside({0}, with_processes, 7)},
      {"agent-stopped-on-most-beside-crash", loaded, crash_beside({0, 1, 2}, with_processes, 10)},
      {"agent-stopped-over-crash", loaded, crash_beside({0}, alone, 1)},
      {"agent-stopped-with-processes-over-crash", loaded, crash_beside({0}, with_processes, 1)},
      {"agent-stopped-over-and-beside-crash", loaded, crash_under_and_beside},
      {"agent-stopped-beside-cut", networked, cut_off_during_pause(3, 1)},
      {"agent-stopped-first-beside-cut", networked,
       cut_off_during_pause(3, 0, /*has_quorum=*/false)},
      {"agent-stopped-behind-cut", networked, cut_off_during_pause(0, 0)},
      {"agent-stopped-past-pause-limit", {.pause_limit = 4}, pass_the_pause_limit},
  };
}

}  // namespace chaos
