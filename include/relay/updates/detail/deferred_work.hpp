// Arrivals that a container has pulled and not yet applied. Its chute stays open while there are
// any, so that nobody is done before they have been applied.
#pragma once

namespace relay::detail {

class DeferredWork {
 public:
  virtual void begin_phase() = 0;
  virtual bool is_pending() const = 0;
  /// Does a part of it that is short enough for one turn. Only if is_pending().
  virtual void catch_up() = 0;

 protected:
  ~DeferredWork() = default;
};

}  // namespace relay::detail
