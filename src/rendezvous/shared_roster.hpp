// A roster in shared memory, for passing between a process and its agent. However large the job,
// the message is then one descriptor, and a node holds one copy for all its processes.
#pragma once

#include <optional>
#include <span>

#include "membership/roster.hpp"
#include "os/descriptor.hpp"

namespace relay::rendezvous {

class SharedRoster {
 public:
  explicit SharedRoster(const Roster& roster);

  /// Nothing unless the descriptors are one that holds a well-formed roster of that many bytes.
  static std::optional<Roster> read(std::span<const os::Descriptor> descriptors, std::size_t bytes);

  int descriptor() const { return memory_.number(); }
  std::size_t bytes() const { return bytes_; }

 private:
  os::Descriptor memory_;
  std::size_t bytes_ = 0;
};

}  // namespace relay::rendezvous
