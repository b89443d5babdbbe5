// Something that holds updates back, and must let go of them before a phase can end.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <utility>

#include "relay/updates/updates.hpp"

namespace relay::detail {

class Holder {
 public:
  Holder(const Holder&) = delete;
  Holder& operator=(const Holder&) = delete;

  virtual std::size_t memory_bound_bytes() const = 0;

 protected:
  /// Lasts while the holder hands an update to the program's own code, which may call back.
  class LettingGo {
   public:
    explicit LettingGo(Holder& holder) : holder_(holder) {
      holder_.is_letting_go_ = true;
      ++holder_.updates_.holders_letting_go_;
    }
    LettingGo(const LettingGo&) = delete;
    LettingGo& operator=(const LettingGo&) = delete;
    ~LettingGo() {
      holder_.is_letting_go_ = false;
      --holder_.updates_.holders_letting_go_;
    }

   private:
    Holder& holder_;
  };

  explicit Holder(Updates& updates);
  ~Holder();

  Updates& updates() const { return updates_; }
  /// Not in a handler, since those still run after the release, nor before the phase has begun.
  bool may_hold() const { return updates_.state_ == Updates::State::in_phase; }
  bool is_letting_go() const { return is_letting_go_; }
  /// A holder that takes an update may have to let go of others, so a chain would fill the stack.
  bool is_nested_too_deep() const { return updates_.holders_letting_go_ >= 64; }

  /// A countdown that is set aside while may_hold() is false, so that a fast path tests only this.
  bool spend_allowance() { return --allowance_ >= 0; }
  void allow(std::int64_t count) { (may_hold() ? allowance_ : allowance_set_aside_) = count; }

  WorkFlag work_flag() const { return updates_.work_flag_; }
  ThreadGuard& thread_guard() const { return updates_.thread_guard_; }

  /// For when held updates are lost, so that the phase must not be done.
  void fail_phase(Reason reason, const std::string& what);
  /// The same, inside a catch block.
  [[gnu::cold]] void fail_phase_for_exception(const char* what);
  /// Call it when all have been let go, with how many more entries were made than have left.
  void check_count(std::int64_t entries_held) {
    if (entries_held != 0 && !has_given_up()) updates_.give_up_for_miscount("a combiner");
  }
  bool has_given_up() const { return updates_.has_given_up_; }

 private:
  friend class relay::Updates;

  virtual bool holds_updates() const = 0;
  virtual void release() = 0;
  /// Call after each change of state.
  void update_allowance(bool could_hold);
  /// Since the last call.
  bool has_been_offered_more() { return std::exchange(allowance_seen_, allowance_) != allowance_; }

  Updates& updates_;
  std::int64_t allowance_ = 0;
  std::int64_t allowance_seen_ = 0;
  std::int64_t allowance_set_aside_ = 0;
  bool is_letting_go_ = false;
};

}  // namespace relay::detail
