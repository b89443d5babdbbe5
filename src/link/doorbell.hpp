// How a process is woken by its neighbours on the node, and by its own control thread. A flag in
// shared memory says whether it is asleep, so that ringing costs no system call while it is not.
//
// No wake-up is lost, because each side writes before it reads and all four are sequentially
// consistent: the sleeper arms and then looks for work; the ringer publishes work and then rings.
#pragma once

#include <atomic>
#include <vector>

#include "os/mapping.hpp"
#include "os/poller.hpp"

namespace relay {

class Doorbell {
 public:
  /// This process's own.
  Doorbell();
  /// A neighbour's, from its descriptors().
  Doorbell(const os::Descriptor& memory, os::Descriptor bell);

  void ring() const {
    if (is_armed() && armed().exchange(false)) bell_.ring();
  }

  // The rest is for the owner.

  void arm() { armed().store(true); }
  void disarm() { armed().store(false, std::memory_order_relaxed); }
  /// False once it has been rung.
  bool is_armed() const { return armed().load(); }

  std::vector<int> descriptors() const { return {memory_.number(), bell().number()}; }
  const os::Descriptor& bell() const { return bell_.descriptor(); }

 private:
  std::atomic<bool>& armed() const {
    return *reinterpret_cast<std::atomic<bool>*>(mapping_.bytes().data());
  }

  os::Descriptor memory_;
  os::Mapping mapping_;
  os::Bell bell_;
};

}  // namespace relay
