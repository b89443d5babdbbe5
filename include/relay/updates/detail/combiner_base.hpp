// What all combiners have in common. A combiner may stand in front of any chutes, so it is a holder
// of the whole Updates, and lets go before any of them can close.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <utility>

#include "relay/updates/detail/holder.hpp"
#include "relay/updates/updates.hpp"

namespace relay::detail {

class CombinerBase : public Holder {
 public:
  CombinerBase(const CombinerBase&) = delete;
  CombinerBase& operator=(const CombinerBase&) = delete;

 protected:
  /// Lasts while the combiner hands an update to the program's own code, which may call back.
  class LettingGo {
   public:
    explicit LettingGo(CombinerBase& combiner) : combiner_(combiner) {
      combiner_.is_letting_go_ = true;
      ++combiner_.updates_.combiners_letting_go_;
    }
    LettingGo(const LettingGo&) = delete;
    LettingGo& operator=(const LettingGo&) = delete;
    ~LettingGo() {
      combiner_.is_letting_go_ = false;
      --combiner_.updates_.combiners_letting_go_;
    }

   private:
    CombinerBase& combiner_;
  };

  explicit CombinerBase(Updates& updates);
  ~CombinerBase();

  Updates& updates() const { return updates_; }
  /// Not in a handler, since those still run after the release, nor before the phase has begun.
  bool may_hold() const { return updates_.state_ == Updates::State::in_phase; }
  bool is_letting_go() const { return is_letting_go_; }
  /// A combiner that takes an update may have to let go of others, so a chain would fill the stack.
  bool is_nested_too_deep() const { return updates_.combiners_letting_go_ >= 64; }

  /// A countdown that is set aside while may_hold() is false, so that a fast path tests only this.
  bool spend_allowance() { return --allowance_ >= 0; }
  void allow(std::int64_t count) { (may_hold() ? allowance_ : allowance_set_aside_) = count; }

  WorkFlag work_flag() const { return updates_.work_flag_; }
  ThreadGuard& thread_guard() const { return updates_.thread_guard_; }

  /// For when held updates are lost, so that the phase must not be done.
  void fail_phase(Reason reason, const std::string& what);
  /// The same, inside a catch block.
  [[gnu::cold]] void fail_phase_for_exception(const char* what);
  /// Call it when all have been let go.
  void check_count() { updates_.check_count_of(*this); }
  bool has_given_up() const { return updates_.has_given_up_; }

 private:
  friend class relay::Updates;

  const char* name() const final { return "a combiner"; }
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
