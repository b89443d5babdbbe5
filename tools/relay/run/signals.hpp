// The launcher's signals, read in its loop rather than handled.
#pragma once

#include <csignal>
#include <optional>

#include "os/poller.hpp"

namespace relay::tool {

class Signals {
 public:
  /// Blocks SIGCHLD and the signals that are passed on, for the rest of the process's life.
  explicit Signals(os::Poller& poller);

  std::optional<int> take();
  /// Whether it asks the job to end. One that was ignored from the start, as by nohup, does not.
  static bool is_request_to_end(int signal);
  /// In a forked child.
  void unblock() const;

 private:
  sigset_t original_mask_{};
  os::Descriptor source_;
  os::Readiness readiness_;
};

}  // namespace relay::tool
