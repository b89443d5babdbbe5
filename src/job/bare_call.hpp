// One attempt to connect, in which nothing is said. It asks only the peer's kernel, which answers
// even for a process that is paused. The answer wakes the poller, and the call ends in a reset.
#pragma once

#include <optional>

#include "os/poller.hpp"
#include "os/socket.hpp"

namespace relay {

class BareCall {
 public:
  /// No job needs such a call, so one that there is no descriptor for just finds nobody reachable.
  BareCall(os::Poller& poller, const os::Address& address);

  /// Anything but `in_progress` is final.
  os::Connecting answer();

 private:
  os::Address address_;
  os::Socket socket_;
  std::optional<os::Readiness> readiness_;
  os::Connecting answer_ = os::Connecting::in_progress;
};

}  // namespace relay
