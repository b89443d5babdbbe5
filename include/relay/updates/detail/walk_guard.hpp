// Knows whether anything refers to a part's entries, which must then stay where they are. A
// container does not test an owner's rank, so the guard also refuses to become the part of a job
// of another size.
#pragma once

#include <cstdint>
#include <memory>
#include <utility>

#include "relay/job.hpp"

namespace relay::detail {

class WalkGuard {
 public:
  /// The part is walked while any copy of one exists. It may outlive the part.
  using Walk = std::shared_ptr<const void>;

  /// Lasts while the container's operation may run.
  class Applying {
   public:
    explicit Applying(WalkGuard& guard)
        : guard_(guard), was_applying_(std::exchange(guard.is_applying_, true)) {}
    Applying(const Applying&) = delete;
    Applying& operator=(const Applying&) = delete;
    ~Applying() { guard_.is_applying_ = was_applying_; }

   private:
    WalkGuard& guard_;
    bool was_applying_;
  };

  explicit WalkGuard(const Job& job) : rank_(job.rank()), ranks_(job.size()) {}
  WalkGuard(const WalkGuard& other) : rank_(other.rank_), ranks_(other.ranks_) {}
  /// Assign this before the rest of a part.
  WalkGuard& operator=(const WalkGuard& other);
  // They refuse a part that is in use. NOLINTBEGIN(performance-noexcept-move-constructor)
  WalkGuard(WalkGuard&& other);
  WalkGuard& operator=(WalkGuard&& other);
  // NOLINTEND(performance-noexcept-move-constructor)
  ~WalkGuard() = default;

  /// The part is a container's own, and no copy.
  void attach() { is_attached_ = true; }

  /// Several threads may call this at once.
  [[nodiscard]] Walk walk() const { return token_; }
  bool is_walked() const { return token_.use_count() > 1; }

  /// For a call that moves entries. Throws MisuseError during a walk or the operation.
  void reject_if_in_use(const char* call) const {
    if (is_walked() || is_applying_) [[unlikely]] {
      reject(call);
    }
  }

  /// Counts what the program has erased through local(), which a resumable phase can't make again.
  void note_erasure() { ++erasures_; }
  std::uint64_t erasures() const { return erasures_; }

 private:
  [[noreturn]] void reject(const char* call) const;

  Walk token_ = std::make_shared<char>();
  std::uint64_t erasures_ = 0;
  Rank rank_;
  Rank ranks_;
  bool is_attached_ = false;
  bool is_applying_ = false;
};

}  // namespace relay::detail
