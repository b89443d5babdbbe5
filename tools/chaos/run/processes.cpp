#include "run/processes.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <cstdio>
#include <ctime>
#include <fstream>
#include <random>
#include "system_error.hpp"

namespace chaos {
namespace {

[[noreturn]] void become_child(const std::function<int()>& body, pid_t parent) {
  int status = 127;
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  try {
    if (::getppid() == parent) status = body();
  } catch (const std::exception& error) {
    fmt::print(stderr, "relay-chaos: {}\n", error.what());
  }
  // The parent's objects are not this process's to destroy.
  ::_exit(status);
}

cpu_set_t allowed_cores() {
  cpu_set_t cores;
  if (::sched_getaffinity(0, sizeof cores, &cores) != 0) throw_system_error("list the cores");
  return cores;
}

}  // namespace

Child::Child(const std::function<int()>& body) {
  const pid_t parent = ::getpid();
  pid_ = ::fork();
  if (pid_ < 0) throw_system_error("fork");
  if (pid_ == 0) become_child(body, parent);
}

Child::~Child() {
  kill();
  wait();
}

std::optional<int> Child::exit_status() {
  reap(WNOHANG);
  return exit_status_;
}

int Child::wait() {
  while (!exit_status_) reap(0);
  return *exit_status_;
}

void Child::kill() {
  signal(SIGKILL);
}

void Child::signal(int number) {
  if (!exit_status_) ::kill(pid_, number);
}

void Child::reap(int flags) {
  int status = 0;
  if (exit_status_ || ::waitpid(pid_, &status, flags) != pid_) return;
  exit_status_ = WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status);
}

void execute(std::vector<std::string> command) {
  std::vector<char*> arguments;
  for (std::string& word : command) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  ::execvp(arguments.front(), arguments.data());
  throw_system_error("run " + command.front());
}

ProcessHandle::ProcessHandle(pid_t pid) : pid_(pid) {
  const auto number = static_cast<int>(::syscall(SYS_pidfd_open, pid, 0));
  // The kernel says EINVAL of a process that is just being reaped.
  if (number >= 0 || (errno != ESRCH && errno != EINVAL)) {
    descriptor_.emplace(number, "get a handle on a process");
  }
}

bool ProcessHandle::is_alive() const {
  if (!descriptor_) return false;
  pollfd exit{.fd = descriptor_->number(), .events = POLLIN};
  return ::poll(&exit, 1, 0) <= 0;
}

bool ProcessHandle::is_stopped() const {
  std::string status;
  std::getline(std::ifstream{fmt::format("/proc/{}/stat", pid_)}, status);
  return status.find(") T ") != std::string::npos;
}

void ProcessHandle::signal(int number) const {
  if (descriptor_) ::syscall(SYS_pidfd_send_signal, descriptor_->number(), number, nullptr, 0);
}

Seconds ProcessHandle::cpu_time() const {
  clockid_t clock{};
  timespec used{};
  errno = ::clock_getcpuclockid(pid_, &clock);
  if (errno != 0 || ::clock_gettime(clock, &used) != 0) {
    throw_system_error(fmt::format("read the processor time of process {}", pid_));
  }
  return static_cast<Seconds>(used.tv_sec) + static_cast<Seconds>(used.tv_nsec) * 1e-9;
}

void keep_to_cores(int count) {
  cpu_set_t cores = allowed_cores();
  // At random, so that runs side by side seldom pick the same.
  std::mt19937 random{std::random_device{}()};
  while (CPU_COUNT(&cores) > count) {
    const std::size_t core = random() % CPU_SETSIZE;
    CPU_CLR(core, &cores);
  }
  if (::sched_setaffinity(0, sizeof cores, &cores) != 0) throw_system_error("choose cores");
}

int count_cores() {
  const cpu_set_t cores = allowed_cores();
  return CPU_COUNT(&cores);
}

}  // namespace chaos
