// The agent under srun, mpirun or a communicator: a process of its own, which the first process of
// the job on each host starts (job/agent_launch.hpp), and which ends after the last.
#pragma once

#include <optional>
#include <string>

namespace relay {

/// Of a starting agent that was refused a process.
inline constexpr int exit_code_without_a_fork = 71;

/// What it inherits: where the host's processes call; its own program, unless that is a file; and
/// on rank 0's host the rendezvous.
inline constexpr int local_listener_number = 3;
inline constexpr int program_number = 4;
inline constexpr int rendezvous_listener_number = 5;
inline constexpr const char* invitation_variable = "RELAY_AGENT_INVITATION";
/// The id of the process that starts it, which may be dead before the agent can ask for its parent.
inline constexpr const char* starter_variable = "RELAY_AGENT_STARTER";
/// Only on rank 0's host.
inline constexpr const char* job_size_variable = "RELAY_AGENT_JOB_SIZE";
inline constexpr const char* min_nodes_variable = "RELAY_AGENT_MIN_NODES";

/// When a step's last task on a host ends, Slurm kills what it can find of the step there: by its
/// control group, or by descent. `control_groups` is as in /proc, if known.
bool is_within_slurms_reach(const std::optional<std::string>& control_groups, int parent);

/// Returns the exit code: at once, in the process that was started, whose child is the agent.
int run_side_process();

}  // namespace relay
