// Arrivals that a container has pulled and not yet applied. Its chute stays open while there are
// any, so that nobody is done before they have been applied.
#pragma once

namespace relay::detail {

class DeferredWork {
 public:
  virtual void begin_phase() = 0;
  virtual bool is_pending() const = 0;
  /// Whether as much has come out as went in. Asked once nothing is pending.
  virtual bool is_balanced() const = 0;
  /// Called in each turn in which only this keeps the chute open. It takes a short step, unless
  /// more has arrived since the last call.
  virtual void catch_up() = 0;

 protected:
  ~DeferredWork() = default;
};

}  // namespace relay::detail
