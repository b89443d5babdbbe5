// What an agent tells a process before it enrols. From `relay run` it travels in the environment,
// so that it passes through wrappers such as shell scripts, debuggers and tracers.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <tuple>

#include "channel/callee.hpp"
#include "relay/base/rank.hpp"

namespace relay::bootstrap {

struct Ticket {
  Rank launch_rank = 0;
  int job_size = 1;
  /// The name of the agent's local socket.
  std::string agent;
  /// Tells this process from every other of that agent, its own replacement included.
  int serial = 0;
  /// No message has it: a process that has called its agent knows it already.
  std::string secret;
  std::uint64_t run_id = 0;
  std::string suggested_ip;
  /// The processes of the job that compete for this host's cores.
  int core_sharers = 1;
  /// How many cores the launcher pins them over, or zero if it does not.
  int pinned_cores = 0;

  static auto fields(auto& self) {
    return std::tie(self.launch_rank, self.job_size, self.agent, self.serial, self.run_id,
                    self.suggested_ip, self.core_sharers);
  }

  /// Nothing without a launcher. Throws MisuseError if a part is missing or makes no sense.
  static std::optional<Ticket> from_environment();
  /// Changes this process's own environment.
  void put_in_environment() const;
};

/// Leaves `relay run` a sign that a join has failed, if it started this process. A wrapper may hide
/// the exit code. It waits for a paused launcher, as the join would have.
void show_failure_to_join() noexcept;

/// The agent that has a local socket of that name.
Callee agent_at(const std::string& socket_name);

}  // namespace relay::bootstrap
