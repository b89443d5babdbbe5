#include "agent/side_process.hpp"

#include <sched.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <fstream>

#include "agent/agent.hpp"
#include "bootstrap/invitation.hpp"
#include "os/encryption_key.hpp"
#include "os/environment.hpp"

namespace relay {
namespace {

/// The poller reports no acknowledgements.
constexpr Duration finishing_poll = 5ms;
constexpr Duration starter_poll = 100ms;
constexpr Duration patience_for_last_words = 2s;

/// It must hold nothing of the program's that a launcher might wait for, nor share a bound core.
void detach(bool has_rendezvous) {
  const int first_unused = rendezvous_listener_number + (has_rendezvous ? 1 : 0);
  os::close_descriptors_from(first_unused);
  ::close(program_number);
  ::prctl(PR_SET_NAME, "relay-agent");
  [[maybe_unused]] const int ignored = ::chdir("/");
  cpu_set_t everywhere;
  std::memset(&everywhere, 0xff, sizeof everywhere);
  ::sched_setaffinity(0, sizeof everywhere, &everywhere);
  // Some launchers signal every process of a job. What to do about that is the program's choice.
  for (const int signal : {SIGHUP, SIGINT, SIGTERM, SIGUSR1, SIGUSR2}) std::signal(signal, SIG_IGN);
}

Agent::Config config_for(const bootstrap::Invitation& invitation, std::optional<int> job_size) {
  // A host's own name need not resolve, and a job on one host should stay off the network.
  const std::string host = invitation.host == os::host_name() ? "127.0.0.1" : invitation.host;
  Agent::Config config{
      .rendezvous = {.address =
                         bootstrap::RendezvousAddress::parse(concat(host, ':', invitation.port)),
                     .secret = invitation.secret,
                     .node = {.host = os::host_name()},
                     .startup_timeout = [](int) { return bootstrap::invited_timeout(); },
                     .is_invited = true},
      .local_listener = os::Socket{os::Descriptor{local_listener_number}},
      .job_size = job_size};
  if (job_size) config.rendezvous_listener.emplace(os::Descriptor{rendezvous_listener_number});
  config.rendezvous.node.min_nodes = os::count_from_environment(min_nodes_variable).value_or(0);
  return config;
}

/// Nothing if a container hides them.
std::optional<std::string> own_control_groups() {
  constexpr ino_t first_namespace = 0xEFFFFFFB;
  struct stat own {};
  if (::stat("/proc/self/ns/cgroup", &own) != 0 || own.st_ino != first_namespace)
    return std::nullopt;
  std::string text;
  if (!std::getline(std::ifstream{"/proc/self/cgroup"}, text, '\0')) return std::nullopt;
  return text;
}

bool may_slurm_kill_it() {
  // Slurm's task is then Open MPI's daemon, which stays until the whole job has ended.
  if (!os::text_from_environment("SLURM_JOB_ID") ||
      os::text_from_environment("OMPI_COMM_WORLD_SIZE"))
    return false;
  return is_within_slurms_reach(own_control_groups(), ::getppid());
}

void serve(Agent::Config config, pid_t starter) {
  os::Poller poller;
  Agent agent{poller, std::move(config), Clock::now()};
  const auto wait_and_step = [&](Time limit) {
    poller.wait_until(std::min(limit, agent.deadline()));
    const Time now = Clock::now();
    poller.wait(0s);
    try {
      agent.step(now);
    } catch (const Error& error) {
      // This process has no log, so the others must tell.
      if (agent.roster() != nullptr || agent.failure()) throw;
      agent.fail(concat("the agent on ", os::host_name(), " failed: ", error.what()));
      agent.step(now);
    }
  };
  // The job may be killed before any process has called. After that, their channels tell.
  while (!agent.has_had_processes() && !agent.failure() && ::kill(starter, 0) == 0) {
    wait_and_step(Clock::now() + starter_poll);
  }
  while (agent.has_processes()) wait_and_step(never);
  // The survivors may need its vote. But Slurm may kill it now, and to leave is better than that.
  if (agent.is_needed() && !may_slurm_kill_it()) {
    agent.release_processes();
    while (agent.is_needed()) wait_and_step(never);
  }
  agent.leave(/*ended_well=*/false, Clock::now());
  const Time limit = Clock::now() + patience_for_last_words;
  do {
    wait_and_step(Clock::now() + finishing_poll);
  } while (!agent.has_left() || (!agent.is_flushed() && Clock::now() < limit));
}

}  // namespace

bool is_within_slurms_reach(const std::optional<std::string>& control_groups, int parent) {
  return !control_groups || control_groups->find("slurm") != std::string::npos ||
         control_groups->find("/step_") != std::string::npos || parent != 1;
}

int run_side_process() {
  const auto invitation =
      bootstrap::Invitation::parse(os::text_from_environment(invitation_variable).value_or(""));
  const std::optional<int> starter = os::count_from_environment(starter_variable);
  if (!invitation || !starter)
    throw MisuseError("an agent is started by Job::join(), and not by hand");
  os::own_encryption_key();  // Its path may be relative.
  // As an orphan it leaves the program no zombie, and sends it no signals.
  if (const pid_t child = ::fork(); child != 0) return child > 0 ? 0 : exit_code_without_a_fork;
  const std::optional<int> job_size = os::count_from_environment(job_size_variable);
  detach(job_size.has_value());
  serve(config_for(*invitation, job_size), *starter);
  return 0;
}

}  // namespace relay
