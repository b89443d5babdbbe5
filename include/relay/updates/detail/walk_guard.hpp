// Tells a container's chute while for_each() walks the local part, in which an update could move
// entries. The chute then takes its slow path, so the fast one needs no test of its own. Nor does
// that test an owner's rank, so the guard refuses to become the part of a job of another size.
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

  explicit WalkGuard(int ranks) : ranks_(ranks) {}
  /// No update reaches a copy of a part, so a copy is not guarded.
  WalkGuard(const WalkGuard& other) noexcept : ranks_(other.ranks_) {}
  /// Assign this before the rest of a part.
  WalkGuard& operator=(const WalkGuard& other) {
    if (chute_ != nullptr && other.ranks_ != ranks_) {
      throw MisuseError(
          "local() was given the part of a job of another size, whose keys have other owners. Send "
          "its entries as updates, or keep them in a State");
    }
    ranks_ = other.ranks_;
    return *this;
  }

  void attach(Chute& chute) { chute_ = &chute; }

  void reject_reserve_if_in_use() const {
    if (chute_ != nullptr) chute_->reject_reserve_if_in_use();
  }

 private:
  Chute* chute_ = nullptr;
  int ranks_;
};

}  // namespace relay::detail
