// Knows whether anything refers to a part's entries, which must then stay where they are. A
// container does not test where its part's entries belong, so the guard also refuses it a part that
// is placed in another way, or would be after a loss.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <utility>

#include "relay/base/detail/thread_guard.hpp"
#include "relay/job.hpp"
#include "relay/updates/detail/partition_map.hpp"

namespace relay::detail {

class Chute;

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

  /// Every call of the program's that moves or removes entries begins with one. It throws
  /// MisuseError during a walk or the operation, or if another thread is at work on the phase.
  class Change {
   public:
    Change(const WalkGuard& guard, const char* call);

   private:
    std::optional<ThreadGuard::Entry> entry_;
  };

  explicit WalkGuard(const Job& job, std::optional<std::uint64_t> array_size = std::nullopt)
      : placement_{job.rank(), job.size(), array_size, nullptr} {}
  WalkGuard(const WalkGuard& other) : placement_(other.placement_) {}
  /// Assign this before the rest of a part.
  WalkGuard& operator=(const WalkGuard& other);
  // They refuse a part that is in use. NOLINTBEGIN(performance-noexcept-move-constructor)
  WalkGuard(WalkGuard&& other);
  WalkGuard& operator=(WalkGuard&& other);
  // NOLINTEND(performance-noexcept-move-constructor)
  ~WalkGuard() = default;

  /// The part is a container's own, and no copy.
  void attach(const Chute& chute, std::function<void()> before_change) {
    chute_ = &chute;
    before_change_ = std::move(before_change);
  }

  void follow(SharedPartitionMap map) { placement_.map = std::move(map); }

  /// Several threads may call this at once.
  [[nodiscard]] Walk walk() const { return token_; }
  bool is_walked() const { return token_.use_count() > 1; }
  bool is_in_use() const { return is_walked() || is_applying_; }

  /// Counts what the program has erased through local(), which a resumable phase can't make again.
  void note_erasure() { ++erasures_; }
  std::uint64_t erasures() const { return erasures_; }

 private:
  struct Placement {
    Rank rank;
    Rank ranks;
    std::optional<std::uint64_t> array_size;
    /// Null for a cyclic array, and for a hash map's part that never was a container's.
    SharedPartitionMap map;
  };

  [[noreturn]] void reject(const char* call) const;
  void require_placed_alike(const Placement& given) const;

  Walk token_ = std::make_shared<char>();
  std::uint64_t erasures_ = 0;
  Placement placement_;
  const Chute* chute_ = nullptr;
  std::function<void()> before_change_;
  bool is_applying_ = false;
};

}  // namespace relay::detail
