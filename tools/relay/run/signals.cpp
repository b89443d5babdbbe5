#include "run/signals.hpp"

#include <sys/signalfd.h>
#include <unistd.h>

namespace relay::tool {
namespace {

os::Descriptor divert_signals(sigset_t& original_mask) {
  // If SIGCHLD stayed ignored, the kernel would throw the children's exit codes away.
  std::signal(SIGCHLD, SIG_DFL);
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int signal : {SIGCHLD, SIGINT, SIGTERM, SIGHUP, SIGQUIT, SIGUSR1, SIGUSR2, SIGTSTP}) {
    ::sigaddset(&signals, signal);
  }
  auto source = os::Descriptor::checked(::signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC),
                                        "watch for signals");
  // A closed standard error must not end the job.
  ::sigaddset(&signals, SIGPIPE);
  ::sigprocmask(SIG_BLOCK, &signals, &original_mask);
  return source;
}

}  // namespace

Signals::Signals(os::Poller& poller)
    : source_(divert_signals(original_mask_)),
      readiness_(poller, source_, os::Readiness::Interest::reading) {}

std::optional<int> Signals::take() {
  signalfd_siginfo info{};
  if (::read(source_.number(), &info, sizeof info) != sizeof info) return std::nullopt;
  return static_cast<int>(info.ssi_signo);
}

bool Signals::is_request_to_end(int signal) {
  struct sigaction action {};
  ::sigaction(signal, nullptr, &action);
  return action.sa_handler != SIG_IGN &&
         (signal == SIGINT || signal == SIGTERM || signal == SIGHUP || signal == SIGQUIT);
}

void Signals::unblock() const {
  ::sigprocmask(SIG_SETMASK, &original_mask_, nullptr);
}

}  // namespace relay::tool
