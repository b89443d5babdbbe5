// Merges a process's updates of hot keys before they travel. Containers use one when their
// operation is Combining; it can also stand in front of a mailbox.
//
// Looking up every key would cost more than a tenth of sending it. So the combiner surveys a short
// run of updates, and for a long stretch after that looks only for the keys that repeated in it. If
// none did, the stretch costs one decrement an update. If they cool off, it ends early.
//
// The send function may feed any combiner, this one too. So the tables are off limits while they
// are being emptied: both countdowns have run out then, and the slow path refuses.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <utility>

#include "relay/base/detail/own_work.hpp"
#include "relay/updates/detail/combiner_base.hpp"
#include "relay/updates/detail/hot_keys.hpp"
#include "relay/updates/detail/survey.hpp"
#include "relay/updates/key.hpp"
#include "relay/updates/operations.hpp"

namespace relay {

template <typename Part, typename Operation, Item Argument>
class Container;

template <KeyType Key, Item Value, OperationOn<Value, Value> Operation = Add>
class Combiner final : public detail::CombinerBase {
 public:
  using Send = std::function<void(const Key&, const Value&)>;

  /// What is absorbed goes to `send` later, merged, and at the latest in Updates::finish().
  /// `send` may use any container or combiner. If it or the operation throws, the phase fails.
  Combiner(Updates& updates, Send send, Operation operation = {})
      : CombinerBase(updates), send_(std::move(send)), operation_(std::move(operation)) {}

  /// Before finish(), this fails the phase if any update is still held.
  ~Combiner() {
    if (!is_pending()) return;
    fail_phase(Reason::misuse, "destroyed a combiner that still held updates. Call finish() first");
  }

  /// False means that the update was not taken: send it as it is.
  [[nodiscard, gnu::always_inline]] bool absorb(const Key& key, const Value& value) {
    {
      const detail::ThreadGuard::Gate::Pass pass{gate_};
      if (gate_.is_open()) [[likely]] {
        const Verdict verdict = absorb_quickly(key, value);
        if (verdict != Verdict::undecided) return verdict == Verdict::taken;
      }
    }
    return absorb_slowly(key, value);
  }

  std::size_t memory_bound_bytes() const override {
    return sizeof *this + survey_.memory_bytes() + hot_keys_.memory_bytes();
  }

 private:
  template <typename Part, typename AnyOperation, Item Argument>
  friend class Container;

  enum class Verdict : unsigned char { taken, not_taken, undecided };

  /// A stretch with hot keys is made of watches, after each of which they must still be hot.
  static constexpr std::int64_t watch_updates = 4096;
  static constexpr std::int64_t stretch_watches = 64;

  /// The caller must be past an open gate, or have an Entry.
  [[gnu::always_inline]] Verdict absorb_quickly(const Key& key, const Value& value) {
    if (--idle_left_ >= 0) return Verdict::not_taken;
    if (!spend_allowance()) [[unlikely]] {
      return Verdict::undecided;
    }
    return merge_if_hot(key, value) ? Verdict::taken : Verdict::not_taken;
  }

  [[gnu::noinline]] bool absorb_slowly(Key key, Value value) {
    const detail::ThreadGuard::Entry entry{thread_guard()};
    if (!entry) return false;
    gate_.set_open(true);
    const Verdict verdict = absorb_quickly(key, value);
    if (verdict != Verdict::undecided) return verdict == Verdict::taken;
    return may_hold() && absorb_outside_a_watch(key, value);
  }

  [[gnu::always_inline]] bool merge_if_hot(const Key& key, const Value& value) {
    auto* const seat = hot_keys_.find(key);
    if (seat == nullptr) return false;
    merge(seat->value, value);
    ++merged_in_watch_;
    work_flag().raise();
    return true;
  }

  [[gnu::always_inline]] void merge(Value& held, const Value& value) {
    try {
      operation_(held, value);
    } catch (...) {
      fail_phase_for_exception("has a combiner whose operation threw an exception");
      throw;
    }
  }

  bool absorb_outside_a_watch(Key key, Value value) {
    if (is_letting_go() || is_nested_too_deep() || has_given_up()) return false;
    work_flag().raise();
    if (!hot_keys_.empty()) {
      if (watches_left_ > 0 && merged_in_watch_ >= fewest_merged_) {
        start_watch();
        return merge_if_hot(key, value);
      }
      release();
    }
    ++entries_.in;
    survey_.add(key, value, [this](Value& held, const Value& next) {
      merge(held, next);
      ++entries_.out;
    });
    if (survey_.is_complete()) start_stretch();
    return true;
  }

  void start_stretch() {
    const std::int64_t sure_updates =
        hot_keys_.seat(survey_.findings(), std::bind_front(&Combiner::let_go, this));
    fewest_merged_ = sure_updates * watch_updates / survey_.updates() / 2;
    // A few updates more or less would be chance, and a survey for each watch too dear.
    if (fewest_merged_ < watch_updates / 128) fewest_merged_ = 0;
    survey_.clear();
    if (hot_keys_.empty()) {
      idle_left_ = stretch_watches * watch_updates;
    } else {
      watches_left_ = stretch_watches;
      start_watch();
    }
    // A process whose updates are all absorbed would otherwise never serve the others.
    updates().serve();
  }

  void start_watch() {
    --watches_left_;
    merged_in_watch_ = 0;
    allow(watch_updates);
  }

  bool is_pending() const override { return survey_.updates() > 0 || !hot_keys_.empty(); }

  Count count() const override { return entries_; }
  bool take_turn(bool is_ending) override {
    if (is_ending) release();
    return false;
  }

  /// Sends all that is held. The next update starts a survey.
  void release() {
    idle_left_ = 0;
    allow(0);
    for (const auto& finding : survey_.findings()) let_go(finding.key, finding.value);
    survey_.clear();
    for (const auto& seat : hot_keys_.seats()) let_go(seat.key, seat.value);
    hot_keys_.clear();
    check_count();
  }

  /// After an exception, what has left is still on the books, and must not be sent again.
  void let_go(const Key& key, const Value& value) {
    if (has_given_up()) return;
    work_flag().raise();
    ++entries_.out;
    const LettingGo letting_go{*this};
    try {
      const detail::ProgramsCode call;
      send_(key, value);
    } catch (...) {
      fail_phase_for_exception("has a combiner whose send function threw an exception");
      throw;
    }
  }

  detail::ThreadGuard::Gate gate_{thread_guard()};
  /// What is left of a stretch without hot keys. At other times it counts on below zero.
  std::int64_t idle_left_ = 0;
  std::int64_t watches_left_ = 0;
  std::int64_t merged_in_watch_ = 0;
  /// With fewer in a watch, the hot keys have probably changed.
  std::int64_t fewest_merged_ = 0;
  Count entries_;
  detail::HotKeys<Key, Value> hot_keys_;
  detail::Survey<Key, Value> survey_;
  Send send_;
  [[no_unique_address]] Operation operation_;
};

}  // namespace relay
