#include "os/signals.hpp"

#include <pthread.h>

#include <cerrno>

namespace relay::os {

BlockedSignals::BlockedSignals() {
  sigset_t all;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_SETMASK, &all, &mask_before_);
}

BlockedSignals::~BlockedSignals() {
  ::pthread_sigmask(SIG_SETMASK, &mask_before_, nullptr);
}

MutedSignal::MutedSignal(int signal) {
  ::sigemptyset(&signal_);
  ::sigaddset(&signal_, signal);
  ::pthread_sigmask(SIG_BLOCK, &signal_, &mask_before_);
  sigset_t pending;
  ::sigpending(&pending);
  was_pending_ = ::sigismember(&pending, signal) == 1;
}

MutedSignal::~MutedSignal() {
  const int code = errno;
  const timespec at_once{};
  if (!was_pending_) ::sigtimedwait(&signal_, nullptr, &at_once);
  ::pthread_sigmask(SIG_SETMASK, &mask_before_, nullptr);
  errno = code;
}

KeptSignalHandlers::KeptSignalHandlers() {
  for (int signal = 1; signal < NSIG; ++signal) ::sigaction(signal, nullptr, &actions_[signal]);
  ::sigaltstack(nullptr, &stack_);
}

KeptSignalHandlers::~KeptSignalHandlers() {
  for (int signal = 1; signal < NSIG; ++signal) {
    struct sigaction current {};
    ::sigaction(signal, nullptr, &current);
    // Setting an action again is not harmless: one that ignores a signal discards it if pending.
    if (current.sa_handler != actions_[signal].sa_handler) {
      ::sigaction(signal, &actions_[signal], nullptr);
    }
  }
  ::sigaltstack(&stack_, nullptr);
}

}  // namespace relay::os
