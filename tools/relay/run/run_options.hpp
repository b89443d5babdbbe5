// What `relay run` was asked to do, once flags and environment have been read and checked.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "bootstrap/rendezvous_address.hpp"
#include "os/clock.hpp"

namespace relay::tool {

struct RunOptions {
  std::vector<std::string> command;
  int process_count = 1;
  int spare_count = 0;
  int emulated_nodes = 1;
  /// Left empty, it is true if there is exactly one process for each core.
  std::optional<bool> pin;
  /// For each launch rank. Zero without --restart.
  int max_restarts = 0;

  int node_count = 1;
  int node_rank = 0;
  bootstrap::RendezvousAddress address = bootstrap::RendezvousAddress::on_this_host();
  std::string secret;

  /// The start-up timeout is the first, plus the second for each process of the job.
  Duration startup_timeout{};
  Duration startup_timeout_per_process{};
  /// How long other nodes may take to notice a loss and then wait for replacements.
  Duration recovery_time{};
};

}  // namespace relay::tool
