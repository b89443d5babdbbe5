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
    if (is_armed() && state().exchange(State::awake) == State::asleep) bell_.ring();
  }

  // The rest is for the owner.

  /// A ring is noted from now on, but costs no system call yet.
  void arm() { state().store(State::armed); }
  /// From now on a ring sounds the bell. False if there has been one since arm().
  bool fall_asleep() {
    State expected = State::armed;
    return state().compare_exchange_strong(expected, State::asleep);
  }
  void disarm() { state().store(State::awake, std::memory_order_relaxed); }
  /// False once it has been rung.
  bool is_armed() const { return state().load() != State::awake; }

  std::vector<int> descriptors() const { return {memory_.number(), bell().number()}; }
  const os::Descriptor& bell() const { return bell_.descriptor(); }

 private:
  enum class State : unsigned char { awake, armed, asleep };

  std::atomic<State>& state() const {
    return *reinterpret_cast<std::atomic<State>*>(mapping_.bytes().data());
  }

  os::Descriptor memory_;
  os::Mapping mapping_;
  os::Bell bell_;
};

}  // namespace relay
