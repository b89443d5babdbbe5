// Lets one thread at a time into a job, and notices a second. Not for users.
//
// It is a biased lock that refuses instead of waiting. The *favoured* thread enters with plain
// stores: it marks itself as inside, and then checks that it is still favoured. Any other thread
// takes an atomic flag, withdraws the favour, forces a memory barrier on every thread, and reads
// the mark. So one of the two always sees the other, before the second has changed anything.
// A forked child may not enter at all, since it would write to its parent's queues.
// See journal/98-two-threads-at-once.md.
#pragma once

#include <atomic>
#include <cstdint>
#include <vector>

namespace relay::detail {

class ThreadGuard;

/// What one thread is in the middle of. Only that thread writes it. Its address names the thread.
struct ThreadMarks {
  /// The gate of its Pass. It comes first, for base/convey_inline.h.
  std::atomic<const void*> passing = nullptr;
  std::atomic<const ThreadGuard*> inside = nullptr;
  /// Its own address, once it has opened a gate. Reading that costs less than working it out.
  std::uintptr_t key = 0;
};

// The shared libraries of a program normally share it. But a plugin with its own copy of Relay may
// have another, so a guard goes by that of the copy that made it. The plugin finds all gates
// closed.
[[gnu::visibility("default")]] inline constinit thread_local ThreadMarks own_marks;

class ThreadGuard {
 public:
  class Entry;
  class Gate;

  ThreadGuard();
  ThreadGuard(const ThreadGuard&) = delete;
  ThreadGuard& operator=(const ThreadGuard&) = delete;
  virtual ~ThreadGuard();

  /// A thread has been refused, and what it brought is lost. No epoch may be done after that.
  bool has_refused() const { return has_refused_.load(std::memory_order_relaxed); }
  void note_refusal() { has_refused_ = true; }

  /// This process is a forked child of the one that made the guard.
  bool is_inherited() const { return is_inherited_; }
  /// Throws MisuseError if so.
  void reject_if_inherited() const;

 private:
  enum class Admission : unsigned char { refused, admitted, holds_the_flag };
  struct ThreadExit;
  struct Registry;

  static Registry& registry();

  [[gnu::always_inline]] ThreadMarks& marks() const {
    if (open_to_.load(std::memory_order_relaxed) == &own_marks) [[likely]] {
      return own_marks;
    }
    return find_marks();
  }

  // Virtual, so that they run in the copy of Relay that made this guard.
  virtual ThreadMarks& find_marks() const;
  virtual Admission admit_unfavoured(const ThreadGuard* outer);
  virtual void add(Gate& gate);
  virtual void remove(Gate& gate);

  Admission refuse(const ThreadGuard* outer);
  bool take_over();
  void count_entry();
  bool close_gates();
  void end_favour();

  /// The favoured thread, or null from the moment at which another tries to take over.
  std::atomic<const ThreadMarks*> open_to_ = nullptr;
  /// The favoured thread, until another has seen that it is outside.
  std::atomic<const ThreadMarks*> favoured_ = nullptr;
  std::atomic<bool> is_taken_ = false;
  std::atomic<bool> has_refused_ = false;
  bool is_inherited_ = false;
  /// The unfavoured thread that entered last, and how many entries in a row it still needs.
  const ThreadMarks* candidate_ = nullptr;
  int entries_to_favour_ = 0;
  std::vector<Gate*> gates_;
};

/// Lasts for one call. Entries may nest. If it is false, the caller must touch nothing.
/// In a forked child it throws MisuseError.
class ThreadGuard::Entry {
 public:
  [[gnu::always_inline]] explicit Entry(ThreadGuard& guard)
      : guard_(guard),
        marks_(guard.marks()),
        outer_(marks_.inside.load(std::memory_order_relaxed)) {
    if (outer_ == &guard) return;
    marks_.inside.store(&guard, std::memory_order_relaxed);
    // Its partner is the barrier in take_over().
    std::atomic_signal_fence(std::memory_order_seq_cst);
    if (guard.open_to_.load(std::memory_order_relaxed) != &marks_) [[unlikely]] {
      admission_ = guard.admit_unfavoured(outer_);
    }
  }
  Entry(const Entry&) = delete;
  Entry& operator=(const Entry&) = delete;

  /// The partners of both stores are in admit_unfavoured() and take_over().
  [[gnu::always_inline]] ~Entry() {
    marks_.inside.store(outer_, std::memory_order_release);
    if (admission_ == Admission::holds_the_flag) [[unlikely]] {
      guard_.is_taken_.store(false, std::memory_order_release);
    }
  }

  explicit operator bool() const { return admission_ != Admission::refused; }

 private:
  ThreadGuard& guard_;
  ThreadMarks& marks_;
  const ThreadGuard* outer_;
  Admission admission_ = Admission::admitted;
};

/// A cheaper way in for a fast path, which tests its own state and the thread with one comparison.
/// It only ever opens to the favoured thread. Whoever finds it closed needs an Entry.
class ThreadGuard::Gate {
 public:
  /// Make one before asking is_open(), and keep it for as long as the answer is relied on. Passes
  /// don't nest, so no handler may run meanwhile. It holds for all gates of that gate's guard.
  struct Pass {
    [[gnu::always_inline]] explicit Pass(const Gate& gate) {
      own_marks.passing.store(&gate, std::memory_order_release);
      // Its partner is the second barrier in take_over().
      std::atomic_signal_fence(std::memory_order_seq_cst);
    }
    Pass(const Pass&) = delete;
    Pass& operator=(const Pass&) = delete;
    /// Its partner is in take_over().
    [[gnu::always_inline]] ~Pass() { own_marks.passing.store(nullptr, std::memory_order_release); }
  };

  explicit Gate(ThreadGuard& guard) : guard_(&guard) { guard_->add(*this); }
  /// These leave both gates closed. The room that `other` had in its guard is reused.
  Gate(Gate&& other) noexcept { take_place_of(other); }
  Gate& operator=(Gate&& other) noexcept {
    guard_->remove(*this);
    take_place_of(other);
    return *this;
  }
  ~Gate() { guard_->remove(*this); }

  ThreadGuard& guard() const { return *guard_; }

  [[gnu::always_inline]] bool is_open() const {
#if defined(__x86_64__)
    // The same as below. GCC spends a register on the address of an atomic, and a tight loop has
    // none to spare.
    bool is_equal = false;
    asm volatile("cmpq %2, %1" : "=@ccz"(is_equal) : "m"(key_), "r"(own_marks.key));
    return is_equal;
#else
    return key_.load(std::memory_order_relaxed) == own_marks.key;
#endif
  }
  /// Opening needs an Entry, and has no effect unless this thread is favoured.
  void set_open(bool is_open) {
    ThreadMarks& marks = guard_->marks();
    const bool is_favoured = guard_->open_to_.load(std::memory_order_relaxed) == &marks;
    marks.key = reinterpret_cast<std::uintptr_t>(&marks);
    key_.store(is_open && is_favoured ? marks.key : closed, std::memory_order_relaxed);
  }

 private:
  friend class ThreadGuard;

  static constexpr std::uintptr_t closed = 1;

  void take_place_of(Gate& other) {
    guard_ = other.guard_;
    guard_->remove(other);
    key_ = other.key_ = closed;
    guard_->add(*this);
  }

  /// It comes first, for base/convey_inline.h.
  std::atomic<std::uintptr_t> key_ = closed;
  ThreadGuard* guard_ = nullptr;
};

}  // namespace relay::detail
