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

/// While it lives, this thread's write to a pipe that nobody reads only fails.
class MutedSigpipe {
 public:
  MutedSigpipe();
  MutedSigpipe(const MutedSigpipe&) = delete;
  MutedSigpipe& operator=(const MutedSigpipe&) = delete;
  ~MutedSigpipe();

 private:
  sigset_t sigpipe_{};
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
