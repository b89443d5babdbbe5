// Something that holds updates back, and must let go of them before a phase can end.
#pragma once

#include <cstddef>
#include <cstdint>

#include "relay/updates/updates.hpp"

namespace relay::detail {

class Holder {
 public:
  Holder(const Holder&) = delete;
  Holder& operator=(const Holder&) = delete;

  virtual std::size_t memory_bound_bytes() const = 0;

 protected:
  explicit Holder(Updates& updates);
  ~Holder();

  Updates& updates() const { return updates_; }
  /// Not in a handler, since those still run after the release, nor before the phase has begun.
  bool may_hold() const { return updates_.state_ == Updates::State::in_phase; }

  /// A countdown that is set aside while may_hold() is false, so that a fast path tests only this.
  bool spend_allowance() { return --allowance_ >= 0; }
  void allow(std::int64_t count) { (may_hold() ? allowance_ : allowance_set_aside_) = count; }

  /// For when held updates are lost, so that the phase must not be done.
  void fail_phase(Reason reason, const char* what);
  bool has_given_up() const { return updates_.has_given_up_; }

 private:
  friend class relay::Updates;

  virtual bool holds_updates() const = 0;
  virtual void release() = 0;
  /// Call after each change of state.
  void update_allowance(bool could_hold);

  Updates& updates_;
  std::int64_t allowance_ = 0;
  std::int64_t allowance_set_aside_ = 0;
};

}  // namespace relay::detail
