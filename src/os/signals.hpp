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
