// Another way for a container's updates than straight to their owners. It may hold some back, so
// its chute gives it a turn whenever items move, and stays open for it.
#pragma once

#include <cstddef>
#include <span>

#include "relay/base/rank.hpp"

namespace relay::detail {

class Detour {
 public:
  virtual std::size_t memory_bound_bytes() const = 0;
  virtual void begin_phase() = 0;
  /// Whether it may yet have to push.
  virtual bool is_pending() const = 0;
  /// Whether as much has come out as went in. Asked once nothing is pending.
  virtual bool is_balanced() const = 0;
  /// Pushes what is due, as far as there is room. `is_ending` says that neither the program nor a
  /// handler will send any more in this phase. Not called once the chute has closed.
  virtual void take_turn(bool is_ending) = 0;
  /// Gets each arrival that is about to be set aside, and returns whether it was its own.
  virtual bool intercept(Rank from, std::span<const std::byte> item) = 0;

 protected:
  ~Detour() = default;
};

}  // namespace relay::detail
