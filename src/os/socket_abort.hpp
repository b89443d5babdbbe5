// Lets any thread reset a TCP connection whose socket another owns, and may close at any time.
#pragma once

#include "os/descriptor.hpp"
#include "os/usage.hpp"

namespace relay::os {

class SocketAbort {
 public:
  explicit SocketAbort(const Descriptor& socket) : number_(socket.number()), gauge_(socket) {}

  /// The owner finds it broken. Does nothing if it has been closed, or without a free descriptor.
  void trigger() const;

 private:
  int number_;
  SocketGauge gauge_;
};

}  // namespace relay::os
