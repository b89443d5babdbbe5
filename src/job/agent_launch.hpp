// Starts a host's agent as a side process, under any launcher but `relay run`.
#pragma once

#include <span>

#include "bootstrap/invitation.hpp"
#include "os/socket.hpp"
#include "relay/base/options.hpp"

namespace relay {

/// What only rank 0's agent needs.
struct HostedRendezvous {
  os::Socket listener;
  int job_size = 0;
  /// RELAY_MIN_NODES, or zero.
  int min_nodes = 0;
};

std::span<const std::byte> agent_program();

/// It runs agent_program() from memory, or else the `relay` that RELAY_AGENT names. Throws
/// StartupError if it can't.
void launch_agent(const bootstrap::Invitation& invitation, const JobOptions& options,
                  const os::Socket& local_listener, const HostedRendezvous* rendezvous);

}  // namespace relay
