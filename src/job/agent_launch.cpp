#include "job/agent_launch.hpp"

#include <fcntl.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstring>

#include "agent/side_process.hpp"
#include "os/environment.hpp"
#include "os/mapping.hpp"
#include "os/text.hpp"

namespace relay {
namespace {

os::Descriptor program_in_memory() {
  // MFD_EXEC, of Linux 6.3, which earlier kernels reject.
  constexpr unsigned executable = 0x10;
  const std::span<const std::byte> program = agent_program();
  int number = ::memfd_create("relay-agent", MFD_CLOEXEC | executable);
  if (number < 0 && errno == EINVAL) number = ::memfd_create("relay-agent", MFD_CLOEXEC);
  auto memory = os::Descriptor::checked(number, "make executable memory");
  os::grow_shared_memory(memory, program.size());
  if (::write(number, program.data(), program.size()) != std::ssize(program))
    os::throw_system_error("write a program");
  return memory;
}

/// The first of two values counts, so the options from code come before the environment.
std::vector<std::string> environment_for(const bootstrap::Invitation& invitation,
                                         const JobOptions& options,
                                         const HostedRendezvous* rendezvous) {
  std::vector<std::string> variables{concat(invitation_variable, '=', invitation.to_text()),
                                     concat(starter_variable, '=', ::getpid())};
  if (rendezvous != nullptr) {
    variables.push_back(concat(job_size_variable, '=', rendezvous->job_size));
    variables.push_back(concat(min_nodes_variable, '=', rendezvous->min_nodes));
  }
  if (options.listen_address || options.interface) {
    variables.push_back("RELAY_LISTEN_ADDRESS=" + options.listen_address.value_or(""));
    variables.push_back("RELAY_INTERFACE=" + options.interface.value_or(""));
  }
  if (const auto& range = options.port_range) {
    variables.push_back(concat("RELAY_PORT_RANGE=", range->first, '-', range->last));
  }
  for (char** variable = environ; *variable != nullptr; ++variable)
    variables.emplace_back(*variable);
  return variables;
}

std::vector<char*> pointers_to(std::vector<std::string>& words) {
  std::vector<char*> pointers;
  for (std::string& word : words) pointers.push_back(word.data());
  pointers.push_back(nullptr);
  return pointers;
}

[[noreturn]] void fail_to_launch(const std::string& why, const char* advice) {
  throw StartupError(concat("the job did not start, for lack of an agent on ", os::host_name(),
                            ": ", why, ". ", advice));
}

[[noreturn]] void fail_for_lack_of_a_process() {
  fail_to_launch("the system refused another process", os::advice_on_threads);
}

/// In a session of its own, and without standard streams: a launcher would wait for those.
void run(const std::string& path, std::vector<std::string> words,
         std::vector<std::string> variables, const std::vector<std::pair<int, int>>& descriptors) {
  // Copies, so that none has a number that another is about to be given.
  std::vector<os::Descriptor> copies;
  for (const auto& [from, to] : descriptors) {
    copies.push_back(os::Descriptor::checked(
        ::fcntl(from, F_DUPFD_CLOEXEC, rendezvous_listener_number + 1), "copy a descriptor"));
  }
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  for (std::size_t index = 0; index < copies.size(); ++index) {
    ::posix_spawn_file_actions_adddup2(&actions, copies[index].number(), descriptors[index].second);
  }
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    ::posix_spawn_file_actions_addopen(&actions, stream, "/dev/null", O_RDWR, 0);
  }
  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);

  pid_t child = 0;
  const int error = ::posix_spawn(&child, path.c_str(), &actions, &attributes,
                                  pointers_to(words).data(), pointers_to(variables).data());
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&actions);
  if (error == EAGAIN) fail_for_lack_of_a_process();
  if (error != 0) throw Error(concat("could not run ", path, ": ", std::strerror(error)));
  // The program may reap its children itself, and then there is nothing to learn.
  int status = 0;
  while (::waitpid(child, &status, 0) < 0 && errno == EINTR) continue;
  if (WIFEXITED(status) && WEXITSTATUS(status) == exit_code_without_a_fork)
    fail_for_lack_of_a_process();
  if (status != 0) throw Error("it failed at once, perhaps for want of a library");
}

}  // namespace

void launch_agent(const bootstrap::Invitation& invitation, const JobOptions& options,
                  const os::Socket& local_listener, const HostedRendezvous* rendezvous) {
  try {
    std::vector<std::pair<int, int>> descriptors{
        {local_listener.descriptor().number(), local_listener_number}};
    if (rendezvous != nullptr)
      descriptors.emplace_back(rendezvous->listener.descriptor().number(),
                               rendezvous_listener_number);
    std::vector<std::string> variables = environment_for(invitation, options, rendezvous);
    if (const auto relay = os::text_from_environment("RELAY_AGENT")) {
      return run(*relay, {"relay", "agent"}, std::move(variables), descriptors);
    }
    const os::Descriptor program = program_in_memory();
    descriptors.emplace_back(program.number(), program_number);
    run(concat("/proc/self/fd/", program_number), {"relay-agent"}, std::move(variables),
        descriptors);
  } catch (const StartupError&) {
    throw;
  } catch (const Error& error) {
    fail_to_launch(
        error.what(),
        "If programs may not run from memory here, set RELAY_AGENT to the path of `relay`");
  }
}

}  // namespace relay
