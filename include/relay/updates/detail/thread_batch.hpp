// What one thread has gathered for one container, and the turns in which threads hand that over.
#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "relay/updates/detail/handle_anchor.hpp"
#include "relay/updates/detail/typed_chute.hpp"

namespace relay::detail {

class ThreadBatch {
 public:
  ThreadBatch(const ThreadBatch&) = delete;
  ThreadBatch& operator=(const ThreadBatch&) = delete;

  /// Waits for this thread's turn. An exception in that fails the phase and goes no further, since
  /// it would end a program inside an OpenMP loop without telling the others why.
  void flush() {
    if (is_orphan()) return;
    updates_.thread_guard_.reject_if_inherited();
    if (admits_caller()) hand_over();
  }

  /// Call it before an update touches the container.
  [[gnu::always_inline]] void require_container() const {
    if (is_orphan()) [[unlikely]] {
      reject_orphan();
    }
    if (updates_.thread_guard_.is_inherited()) [[unlikely]] {
      updates_.thread_guard_.reject_if_inherited();
    }
  }

 protected:
  /// A thread tries for a turn each time that it has gathered this much more.
  static constexpr std::size_t step_bytes = std::size_t{32} << 10;
  /// After this many steps it waits for one.
  static constexpr std::size_t steps = 8;

  /// `step` is in the units of size().
  ThreadBatch(const HandleAnchor& anchor, std::size_t step)
      : updates_(anchor.updates()),
        anchor_(anchor.shared()),
        work_flag_(updates_.work_flag_),
        step_(step) {}
  ~ThreadBatch() = default;

  /// The flush of a destructor. Any thread may run that, since no other can still be adding.
  void hand_over() noexcept;

  /// False if the update must be dropped. The phase then fails.
  [[gnu::always_inline]] bool make_room() {
    if (!admits_caller()) return false;
    if (size_ >= limit_) [[unlikely]] {
      take_step();
    }
    work_flag_.raise_beside_others();
    return true;
  }
  std::size_t size() const { return size_; }
  /// Returns the size before.
  [[gnu::always_inline]] std::size_t grow(std::size_t amount) { return (size_ += amount) - amount; }

  // For send_all().
  bool is_programs_turn() const { return updates_.handling_ == nullptr && !updates_.has_given_up_; }
  void set_diverted(const Chute* chute) { updates_.diverted_ = chute; }
  void await_appliers() const { updates_.await_appliers(); }
  /// Its last act, if apply_after_turn() is to follow.
  void ask_to_apply() {
    is_applier_ = true;
    ++updates_.appliers_;
  }

 private:
  /// Runs in this thread's turn, and with an Entry.
  virtual void send_all() = 0;
  virtual void apply_after_turn() {}
  /// Runs in place of send_all() if the thread was refused.
  virtual void drop_all() {}

  [[gnu::always_inline]] bool admits_caller() {
    if (thread_ != __builtin_thread_pointer()) [[unlikely]] {
      updates_.thread_guard_.note_refusal();
      return false;
    }
    return true;
  }
  bool is_orphan() const { return anchor_->is_gone.load(std::memory_order_relaxed); }
  [[noreturn]] static void reject_orphan();
  void take_step();
  void count_as_holding(int change);
  void hand_over(std::unique_lock<std::recursive_mutex> turn) noexcept;
  /// For the exception that is being handled. Needs an Entry.
  void fail_phase();

  Updates& updates_;
  std::shared_ptr<HandleAnchor::Shared> anchor_;
  WorkFlag work_flag_;
  /// It names the thread in every shared library alike, and costs no call.
  const void* thread_ = __builtin_thread_pointer();
  std::size_t step_;
  std::size_t size_ = 0;
  /// Zero while the batch is empty, or is being sent.
  std::size_t limit_ = 0;
  bool is_applier_ = false;
};

template <Item T>
class TypedBatch final : public ThreadBatch {
 public:
  TypedBatch(const HandleAnchor& anchor, TypedChute<T>& chute)
      : ThreadBatch(anchor, step), chute_(chute) {}
  TypedBatch(const TypedBatch&) = delete;
  TypedBatch& operator=(const TypedBatch&) = delete;
  ~TypedBatch() { hand_over(); }

  [[gnu::always_inline]] void add(Rank target, const T& item) {
    if (make_room()) items_[grow(1)] = {item, target};
  }

 private:
  static constexpr std::size_t step = std::max<std::size_t>(step_bytes / sizeof(Addressed<T>), 1);

  void send_all() override { chute_.send_all(std::span{items_}.first(size())); }

  TypedChute<T>& chute_;
  std::vector<Addressed<T>> items_ = std::vector<Addressed<T>>(step * steps);
};

}  // namespace relay::detail
