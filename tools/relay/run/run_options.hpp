// What `relay run` was asked to do, once flags and environment have been read and checked.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "bootstrap/rendezvous_address.hpp"
#include "os/clock.hpp"
#include "run/job_naming.hpp"

namespace relay::tool {

struct RunOptions {
  std::vector<std::string> command;
  int process_count = 1;
  /// --spares: processes that a regroup can admit without waiting for a start; the gain was not
  /// measured. None by default, since they only wait, and only a program that regroups can use
  /// them. Give some if the job should keep its size. No journal entry covers the default;
  /// journal/05-start-up.md says how long they are kept.
  int spare_count = 0;
  /// --emulate-nodes: tries the paths between nodes on one host. It gains no speed, and so is off:
  /// 32 processes made 840 million updates a second as 8 nodes, and 2,116 as one
  /// (journal/13-buffers-and-waiting.md). Use it for tests and benchmarks.
  int emulated_nodes = 1;
  /// Left empty, it is true if there is exactly one process for each core. False also keeps
  /// processes from being bound to their NUMA domains.
  /// Pinning gained 4% to 7% on idle machines, but lost 27% beside other work, so it is otherwise
  /// off. Give --pin if the job has its cores to itself. See docs/tuning.md and
  /// journal/13-buffers-and-waiting.md.
  std::optional<bool> pin;
  /// For each launch rank, since a process of that rank last saw progress. Zero without --restart.
  /// With it, a job gets its size back after a crash; the gain was not measured. It is off because
  /// a replacement has no state, and only a program that regroups can use it. Turn it on for one
  /// that can bring a newcomer up to date. No journal entry covers the default; see
  /// docs/reference.md.
  int max_restarts = 0;

  /// On a terminal, unless --no-progress is given.
  bool shows_progress = true;

  int node_count = 1;
  int node_rank = 0;
  /// Zero, for all of them, by default: see bootstrap::min_nodes_from_environment().
  int min_nodes = 0;
  bootstrap::RendezvousAddress address = bootstrap::RendezvousAddress::on_this_host();
  std::string secret;
  JobNaming naming;
  /// --join: `address` is that of any launcher of a running job, and `node_rank` may be a new one.
  bool is_joining = false;
  /// --join-port: gives joiners an address that is known beforehand; there is no gain to measure.
  /// By default the port is any, since a fixed one may be another job's. Set it if something adds
  /// hosts that can't run `relay status` on the old ones. See journal/193-joining.md.
  std::uint16_t join_port = 0;

  /// The start-up timeout is the first, plus the second for each process of the job.
  Duration startup_timeout{};
  Duration startup_timeout_per_process{};
  /// How long other nodes may take to notice a loss and then wait for replacements.
  Duration recovery_time{};
  /// For what the ranks leave running, from the end of the last of them.
  Duration exit_timeout{};
};

}  // namespace relay::tool
