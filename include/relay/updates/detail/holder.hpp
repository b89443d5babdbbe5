// A place in which accepted updates wait, outside any conveyor. The endgame counts only what was
// pushed and pulled, so there is one rule for all such places: a chute stays open while any of its
// holders is pending, and the phase fails unless as much has then come out of each as went in.
// See journal/1831-one-way-to-hold-an-update.md.
#pragma once

#include <cstddef>
#include <cstdint>

namespace relay::detail {

class Holder {
 public:
  /// Of all time, in any unit, and modulo 2^64.
  struct Count {
    std::uint64_t in = 0;
    std::uint64_t out = 0;
  };

  /// For a message, such as "a combiner".
  virtual const char* name() const = 0;
  virtual Count count() const = 0;
  /// Whether it holds updates, or has promised to take more.
  virtual bool is_pending() const = 0;

  /// Without what grows with the program's own data.
  virtual std::size_t memory_bound_bytes() const { return 0; }
  virtual void begin_phase() {}
  /// Lets go of what is due. `is_ending` says that neither the program nor a handler will send any
  /// more in this phase. Only then may it run the program's code. Returns whether it has been at
  /// work in a way that no conveyor sees, so that the process must not nap.
  virtual bool take_turn(bool /*is_ending*/) { return false; }

 protected:
  Holder() = default;
  Holder(const Holder&) = default;
  Holder& operator=(const Holder&) = default;
  ~Holder() = default;
};

}  // namespace relay::detail
