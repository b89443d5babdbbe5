// What a scenario is written in: faults, each of which is logged for the checker, and waits, each
// of which has a limit. Ranks are launch ranks throughout.
#pragma once

#include <fstream>
#include <functional>
#include <stdexcept>

#include "check/fault_log.hpp"
#include "client/orders.hpp"
#include "run/cluster.hpp"

namespace chaos {

/// The job hung, or did something that the scenario rules out.
class Disappointment : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

class Trial {
 public:
  static constexpr const char* fault_log_name = "faults.txt";

  Trial(const Setup& setup, const std::filesystem::path& directory);

  Cluster& cluster() { return cluster_; }
  Seconds timeout() const { return cluster_.setup().timeout; }
  /// Those that have joined, and have neither left nor died.
  Ranks members();

  void launch();
  /// Launches, and waits until the job works.
  void start();
  /// Orders the end, and waits for every launcher. Those with a process still in the job must
  /// exit with 0.
  void finish();

  void kill(const Ranks& ranks);
  /// It is the node's agent, and takes its processes along.
  void kill_launcher(int node);
  void stop(const Ranks& ranks);
  void resume(const Ranks& ranks);
  /// Only the launchers. Their processes run on.
  void stop_agents(const Nodes& nodes);
  void resume_agents(const Nodes& nodes);
  void cut(const Nodes& some, const Nodes& others);
  /// Drops only what `senders` send.
  void mute(const Nodes& senders, const Nodes& receivers);
  /// A cut made by a firewall that answers. See Network::reject().
  void reject(const Nodes& some, const Nodes& others, bool with_resets);
  /// Over UCX they can't, and a reset or a damaged packet may fail an epoch.
  static bool can_links_resume();
  void reset_one_connection();
  /// Forges one reset after another, until a kernel has believed one.
  void reset_one_connection_for_certain();
  void damage_one_packet();
  /// The same, and waits until a link that can resume has noticed.
  void damage_one_packet_for_certain();
  /// Ends every fault of the network.
  void heal();

  // Orders. These return once the process has read them, or at once before the launch.

  void order_crash(Rank rank, Moment moment, Seconds delay = 0);
  void order_stop(Rank rank, Moment moment, Seconds delay = 0);
  void order_to_leave(Rank rank);
  void order_to_compute(Rank rank, Seconds duration);
  /// Tells the job to end after this epoch, and does not wait.
  void order_finish();

  void await(const std::string& what, const std::function<bool()>& has_happened);
  /// Until each has been told of a failure since the job was last steady, or has gone.
  void await_told(const Ranks& ranks);
  /// Until the processes that had those ranks when the job was last steady have exited.
  void await_gone(const Ranks& ranks);
  void await_stopped(const Ranks& ranks);
  /// Until all members are in one generation, which lacks nobody and has finished an epoch. Returns
  /// those members: none if the job is over.
  Ranks await_steady();
  /// As of the last await_steady().
  int generation() const { return generation_; }

  static void expect(bool holds, const std::string& what);
  /// Waits until the job is steady. It must then have just these members.
  void expect_job_of(const Ranks& ranks);
  /// Waits until the job is steady. It must never have failed.
  void expect_no_failure();

  /// Each must have ended with a refusal to regroup.
  static void expect_refused(const std::vector<const ClientView*>& clients);

  /// The latest failure that this rank was told of must have these words in its message.
  void expect_message(Rank rank, const std::string& words);

  /// The live processes with those ranks.
  std::vector<const ClientView*> clients(const Ranks& ranks);

 private:
  /// Returns the fault with its times.
  Fault inflict(Fault fault, const std::function<void()>& action);
  /// It is logged only where it may fail an epoch, since the checker would then excuse that.
  void spoil_a_connection(const std::function<void()>& action);
  void signal_agents(Fault::Kind kind, const Nodes& nodes, int number);
  void signal(Fault::Kind kind, const Ranks& ranks, int number);
  void await_exit_of(const std::vector<const ClientView*>& clients);
  void order(Rank rank, const std::string& text);
  bool is_steady();
  /// Whether any of that node's members of the last steady job was not refused a regroup since.
  bool has_carried_on(int node);
  void release_idle_children();
  std::string describe_members();

  Cluster cluster_;
  std::ofstream fault_log_;
  bool is_launched_ = false;
  int generation_ = 0;
  std::vector<const ClientView*> steady_members_;
};

}  // namespace chaos
