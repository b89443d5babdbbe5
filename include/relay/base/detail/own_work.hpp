// Tells a pause limit whose code a thread is running. Not for users.
//
// Time inside Relay is no pause, so a call that may take long begins with an OwnWork, and whatever
// it calls of the program's runs under a ProgramsCode. No loop has to show that it gets on.
// See job/work_watch.hpp for the rule.
#pragma once

#include <atomic>
#include <cstdint>

namespace relay::detail {

/// A thread holds one while it is inside an OwnWork, and only that thread writes it.
struct alignas(64) WorkSlot {
  /// The thread's clock of processor time. Zero while the slot is free.
  std::atomic<int> clock = 0;
  std::atomic<bool> is_in_relay = false;
  /// How often the program's code has returned to Relay's.
  std::atomic<std::uint32_t> returns = 0;
};

[[gnu::visibility("default")]] inline constinit thread_local WorkSlot* own_work_slot = nullptr;

/// These may nest, also inside a ProgramsCode. They do nothing until watch() has been called.
class OwnWork {
 public:
  /// Of all threads. The numbers serve only to be compared with earlier ones.
  struct Sample {
    std::uint64_t returns = 0;
    /// Of the threads that are in Relay's own code. Zero if there are none.
    std::uint64_t processor_time = 0;
  };
  static void watch();
  static Sample sample();

  OwnWork();
  OwnWork(const OwnWork&) = delete;
  OwnWork& operator=(const OwnWork&) = delete;
  ~OwnWork();

 private:
  bool is_outermost_ = false;
  bool was_in_relay_ = false;
};

/// Lasts for one call of a handler, an operation or another function of the program's.
class ProgramsCode {
 public:
  [[gnu::always_inline]] ProgramsCode() : slot_(own_work_slot) {
    if (slot_ == nullptr) [[likely]] {
      return;
    }
    if (!slot_->is_in_relay.load(std::memory_order_relaxed)) {
      slot_ = nullptr;
      return;
    }
    slot_->is_in_relay.store(false, std::memory_order_relaxed);
  }
  ProgramsCode(const ProgramsCode&) = delete;
  ProgramsCode& operator=(const ProgramsCode&) = delete;
  [[gnu::always_inline]] ~ProgramsCode() {
    if (slot_ == nullptr) [[likely]] {
      return;
    }
    slot_->is_in_relay.store(true, std::memory_order_relaxed);
    slot_->returns.store(slot_->returns.load(std::memory_order_relaxed) + 1,
                         std::memory_order_relaxed);
  }

 private:
  WorkSlot* slot_;
};

}  // namespace relay::detail
