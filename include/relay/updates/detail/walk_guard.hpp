// Tells a container's chute while for_each() walks the local part, in which an update could move
// entries. The chute then takes its slow path, so the fast one needs no test of its own.
#pragma once

#include "relay/updates/detail/chute.hpp"

namespace relay::detail {

class WalkGuard {
 public:
  /// Lasts for one walk.
  class Walk {
   public:
    explicit Walk(const WalkGuard& guard) : chute_(guard.chute_) {
      if (chute_ != nullptr) chute_->begin_walk();
    }
    Walk(const Walk&) = delete;
    Walk& operator=(const Walk&) = delete;
    ~Walk() {
      if (chute_ != nullptr) chute_->end_walk();
    }

   private:
    Chute* chute_;
  };

  WalkGuard() = default;
  /// No update reaches a copy of a part, so a copy is not guarded.
  WalkGuard(const WalkGuard& /*other*/) noexcept {}
  WalkGuard& operator=(const WalkGuard& /*other*/) noexcept { return *this; }

  void attach(Chute& chute) { chute_ = &chute; }

  void reject_reserve_if_in_use() const {
    if (chute_ != nullptr) chute_->reject_reserve_if_in_use();
  }

 private:
  Chute* chute_ = nullptr;
};

}  // namespace relay::detail
