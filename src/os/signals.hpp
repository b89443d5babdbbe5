// The application's signals are its own. These keep Relay's threads and libraries away from them.
#pragma once

#include <array>
#include <csignal>

namespace relay::os {

/// Blocks every signal in this thread. A thread that is started meanwhile inherits that for good.
class BlockedSignals {
 public:
  BlockedSignals();
  BlockedSignals(const BlockedSignals&) = delete;
  BlockedSignals& operator=(const BlockedSignals&) = delete;
  ~BlockedSignals();

 private:
  sigset_t mask_before_{};
};

/// While it lives, this thread's write only fails where it would raise that signal: SIGPIPE or
/// SIGXFSZ.
class MutedSignal {
 public:
  explicit MutedSignal(int signal);
  MutedSignal(const MutedSignal&) = delete;
  MutedSignal& operator=(const MutedSignal&) = delete;
  ~MutedSignal();

 private:
  sigset_t signal_{};
  sigset_t mask_before_{};
  /// Then it is the application's.
  bool was_pending_ = false;
};

/// Puts back every handler that changes while it lives, and this thread's stack for handlers.
class KeptSignalHandlers {
 public:
  KeptSignalHandlers();
  KeptSignalHandlers(const KeptSignalHandlers&) = delete;
  KeptSignalHandlers& operator=(const KeptSignalHandlers&) = delete;
  ~KeptSignalHandlers();

 private:
  BlockedSignals blocked_;
  std::array<struct sigaction, NSIG> actions_{};
  stack_t stack_{};
};

}  // namespace relay::os
