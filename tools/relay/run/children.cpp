#include "run/children.hpp"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <csignal>
#include <cstring>
#include <fstream>
#include <sstream>
#include <utility>

#include "os/address.hpp"
#include "os/cores.hpp"
#include "os/log.hpp"
#include "os/process_status.hpp"

namespace relay::tool {
namespace {

struct Pipe {
  os::Descriptor reading_end;
  os::Descriptor writing_end;

  static Pipe open() {
    std::array<int, 2> numbers{};
    if (::pipe2(numbers.data(), O_CLOEXEC) != 0) os::throw_system_error("create a pipe");
    return {os::Descriptor{numbers[0]}, os::Descriptor{numbers[1]}};
  }
};

bool reads_input(const bootstrap::Ticket& ticket) {
  return ticket.launch_rank == 0;
}

/// After `stty tostop`, a controlling terminal would stop a rank for good at its first line. This
/// keeps the session, by which the kernel may share out processor time.
void give_up_controlling_terminal() {
  const os::Descriptor terminal{::open("/dev/tty", O_RDONLY | O_NONBLOCK | O_CLOEXEC)};
  if (terminal) ::ioctl(terminal.number(), TIOCNOTTY);
}

void leave_the_launchers_group(const bootstrap::Ticket& ticket) {
  // A background group that reads its terminal is stopped, but another session may read it freely.
  if (reads_input(ticket) && ::isatty(STDIN_FILENO) != 0) {
    ::setsid();
  } else {
    ::setpgid(0, 0);
    give_up_controlling_terminal();
  }
}

}  // namespace

CannotRun::CannotRun(const std::string& program, int error_number)
    : Error(concat("could not run \"", program, "\" on ", os::host_name(), ": ",
                   std::strerror(error_number))),
      exit_code_(error_number == ENOENT ? 127 : 126) {}

std::string Exit::describe() const {
  if (signal == 0) return concat("exited with code ", code);
  return concat("died of signal ", signal, " (", ::strsignal(signal), ')');
}

Children::Children(std::vector<std::string> command, const Signals& signals)
    : command_(std::move(command)), signals_(signals) {}

Children::~Children() {
  signal_all(SIGKILL);
  for (const auto& [pid, serial] : serial_of_) ::waitpid(pid, nullptr, 0);
}

void Children::spawn(const bootstrap::Ticket& ticket, const std::vector<int>& cores) {
  os::Lifeline lifeline;
  // Waiting for every child's exec would start them one by one, and the first speaks for the rest.
  const bool must_wait = spawned_count_++ == 0 || reads_input(ticket);
  Pipe errors = must_wait ? Pipe::open() : Pipe{};

  const pid_t launcher = ::getpid();
  const pid_t pid = ::fork();
  if (pid < 0) {
    os::throw_system_error(concat("start rank ", ticket.launch_rank, " (see ulimit -u)"));
  }
  if (pid == 0) become_child(ticket, cores, launcher, lifeline, errors.writing_end);
  lifeline.let_go_of_far_end();
  lifelines_.emplace(ticket.serial, std::move(lifeline));
  serial_of_[pid] = ticket.serial;
  if (!must_wait) {
    // Whichever of the two runs first, the group exists before it is signalled.
    ::setpgid(pid, pid);
    return;
  }
  errors.writing_end.close();
  int error_number = 0;
  if (::read(errors.reading_end.number(), &error_number, sizeof error_number) > 0) {
    throw CannotRun(command_.front(), error_number);
  }
}

std::optional<Exit> Children::reap() {
  int status = 0;
  const pid_t pid = ::waitpid(-1, &status, WNOHANG);
  if (pid <= 0) return std::nullopt;
  leftovers_.note_reaped(pid);
  const int signal = WIFSIGNALED(status) ? WTERMSIG(status) : 0;
  Exit exit{Exit::orphan, pid, signal, signal != 0 ? 128 + signal : WEXITSTATUS(status)};
  if (const auto child = serial_of_.extract(pid)) {
    exit.serial = child.mapped();
    if (!lifelines_.at(exit.serial).is_held()) lifelines_.erase(exit.serial);
    leaderless_[pid] = exit.serial;
    reaped_with_zero_ = status == 0 ? pid : 0;
  }
  return exit;
}

void Children::forget_empty_groups() {
  std::erase_if(leaderless_, [](const auto& group) {
    const auto exists = [](pid_t id) { return ::kill(id, 0) == 0 || errno != ESRCH; };
    // The kernel gives the id to no new process while anything is left in the group.
    return !exists(-group.first) || exists(group.first);
  });
}

bool Children::is_ending_with_zero(pid_t pid) const {
  if (!serial_of_.contains(pid)) return pid == reaped_with_zero_;
  // The kernel sets this before it closes the files, and long before waitpid() has it.
  constexpr int field_of_status = 52;
  std::string line;
  std::getline(std::ifstream{concat("/proc/", pid, "/stat")}, line, '\0');
  // The program's name, which is in parentheses, is the second field.
  std::istringstream fields{line.substr(line.rfind(')') + 1)};
  std::string word;
  for (int field = 3; field <= field_of_status; ++field) fields >> word;
  return fields && word == "0";
}

std::optional<int> Children::serial_of_process(pid_t pid) const {
  // Any local user may call, and must not keep the launcher reading /proc.
  constexpr int most_ancestors = 8;
  for (int step = 0; pid > 1 && step <= most_ancestors; ++step, pid = os::parent_of(pid)) {
    const pid_t leader = ::getpgid(pid);
    if (const auto child = serial_of_.find(leader); child != serial_of_.end()) return child->second;
    if (const auto group = leaderless_.find(leader); group != leaderless_.end())
      return group->second;
  }
  return std::nullopt;
}

void Children::signal_all(int signal) const {
  for (const auto& [pid, serial] : serial_of_) {
    // The kernel discards SIGTSTP for a group that is alone in its session.
    const int effective = signal == SIGTSTP && ::getsid(pid) == pid ? SIGSTOP : signal;
    if (::kill(-pid, effective) != 0) ::kill(pid, effective);
  }
}

bool Children::is_in_a_group(pid_t pid) const {
  return serial_of_.contains(pid) || serial_of_.contains(::getpgid(pid));
}

void Children::become_child(const bootstrap::Ticket& ticket, const std::vector<int>& cores,
                            pid_t launcher, const os::Lifeline& lifeline,
                            const os::Descriptor& error_pipe) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != launcher) ::_exit(1);
  leave_the_launchers_group(ticket);
  lifeline.tie_own_group();
  if (!reads_input(ticket)) ::dup2(::open("/dev/null", O_RDONLY | O_CLOEXEC), STDIN_FILENO);
  if (!cores.empty()) os::bind_to_cores(cores);
  ticket.put_in_environment();
  signals_.unblock();

  std::vector<char*> arguments;
  for (std::string& word : command_) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  ::execvp(arguments.front(), arguments.data());

  const int error_number = errno;
  const CannotRun error{command_.front(), error_number};
  if (::write(error_pipe.number(), &error_number, sizeof error_number) < 0) {
    os::write_log_line(error.what());
  }
  ::_exit(error.exit_code());
}

}  // namespace relay::tool
