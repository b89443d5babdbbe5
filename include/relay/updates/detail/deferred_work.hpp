// Arrivals that a container has pulled and not yet applied. Its chute stays open while there are
// any, so that nobody is done before they have been applied.
#pragma once

#include <cstdint>

namespace relay::detail {

class DeferredWork {
 public:
  virtual void begin_phase() = 0;
  virtual bool is_pending() const = 0;
  /// Grows whenever something arrives.
  virtual std::uint64_t arrivals() const = 0;
  /// For a turn in which nothing arrived. Takes a short step, and returns whether there was one.
  virtual bool use_lull(bool wants_to_close) = 0;

 protected:
  ~DeferredWork() = default;
};

}  // namespace relay::detail
