// Updates that a process makes to its own part without sending them, and the check that their keys
// are its own.
//
// A placed_by() may cost more than the update, as a minimizer does, and a key gets many updates.
// So once a phase has checked more keys than the part has, the rest go unchecked, and the part is
// checked whole before any key leaves it, or the phase ends. See journal/1832-work-at-the-owner.md.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <utility>

#include "relay/base/detail/own_work.hpp"
#include "relay/updates/detail/holder.hpp"
#include "relay/updates/detail/part_chute.hpp"
#include "relay/updates/detail/update_record.hpp"
#include "relay/updates/key.hpp"
#include "relay/updates/operations.hpp"

namespace relay::detail {

template <typename Part, typename Operation, typename Update>
class UpdatesInPlace final : public Holder {
 public:
  using Key = typename Part::Key;
  using Argument = decltype(Update::argument);

  UpdatesInPlace(Part& part, PartChute<Update>& chute)
      : part_(part), chute_(chute), self_(chute.updates().job().rank()) {}

  void apply(auto& make) {
    UpdateRun<Update> run;
    bool checks = must_check();
    Making making{*this, run, checks};
    try {
      make([&](const Key& key, const Argument& argument) __attribute__((always_inline)) {
        Update& next = run.updates[run.size];
        next = {!checks || repeats_the_last(run, key) ? key : local_key_of(key), argument};
        if (++run.size < run.capacity) [[likely]] {
          return;
        }
        apply_run(run, checks);
        checks = must_check();
      });
    } catch (...) {
      // As with update(), those that were made before it count.
      apply_run(run, checks);
      throw;
    }
    apply_run(run, checks);
  }

  const char* name() const override { return "the check of placement"; }
  Count count() const override { return keys_; }
  bool is_pending() const override { return keys_.in != keys_.out; }
  void begin_phase() override {
    checked_ = 0;
    is_put_off_ = false;
  }

  bool take_turn(bool is_ending) override {
    if (!is_ending || !is_pending()) return false;
    check_placement();
    return true;
  }

  /// Catches up on the keys that went unchecked. Needs an Entry.
  void check_placement() {
    if constexpr (can_put_off) {
      if (!is_pending()) return;
      const OwnWork own;
      std::as_const(part_.buffered_table())
          .settled()
          .for_each([&](const Key& key, const auto& /*value*/) {
            const ProgramsCode placement;
            const Rank owner = part_.place_of(key).owner;
            if (owner != self_) chute_.give_up_for_misplaced_key(owner);
          });
      keys_.out = keys_.in;
      checked_ = 0;
      is_put_off_ = false;
    }
  }

 private:
  using Value = typename Part::Value;

  /// Lasts while a make() gathers updates. Those are older than any of a call within it, so that
  /// applies them first.
  class Making {
   public:
    Making(UpdatesInPlace& owner, UpdateRun<Update>& run, const bool& checks)
        : owner_(owner), run_(run), checks_(checks), outer_(innermost) {
      for (Making* making = outer_; making != nullptr; making = making->outer_) {
        if (&making->owner_ == &owner) owner.apply_run(making->run_, making->checks_);
      }
      innermost = this;
    }
    Making(const Making&) = delete;
    Making& operator=(const Making&) = delete;
    ~Making() { innermost = outer_; }

   private:
    static inline constinit thread_local Making* innermost = nullptr;

    UpdatesInPlace& owner_;
    UpdateRun<Update>& run_;
    const bool& checks_;
    Making* outer_;
  };

  /// A walk would unpack lists, and would miss a key that the operation has dropped.
  static constexpr bool can_put_off =
      ChoosesPlace<Key> && Item<Value> && !OperationReturns<Operation, Fate, Key, Value, Argument>;
  /// So that a mistake in a small program is always thrown where it was made.
  static constexpr std::size_t least_checked = 1 << 16;

  bool must_check() const { return !can_put_off || !is_put_off_.load(std::memory_order_relaxed); }

  /// Only a map's keys choose their places, and those are their own local keys.
  [[gnu::always_inline]] static bool repeats_the_last(const UpdateRun<Update>& run,
                                                      const Key& key) {
    return ChoosesPlace<Key> && run.size > 0 &&
           is_same_key(run.updates[run.size - 1].local_key, key);
  }

  [[gnu::always_inline]] Key local_key_of(const Key& key) const {
    const auto [owner, local_key] = part_.place_of(key);
    if (owner != self_) [[unlikely]] {
      chute_.reject_misplaced_key(owner);
    }
    return local_key;
  }

  [[gnu::noinline]] void apply_run(UpdateRun<Update>& run, bool is_checked) {
    const Arrivals<Update> batch = run.arrivals();
    run.size = 0;
    if (batch.empty()) return;
    const ThreadGuard::Entry entry{chute_.thread_guard()};
    if (!entry || !chute_.admit_updates_in_place()) return;
    (is_checked ? checked_ : keys_.in) += batch.size();
    if (!chute_.apply_in_place(batch)) part_.buffered_table().note_held_back();
    if constexpr (can_put_off) {
      const std::size_t entries = part_.buffered_table().unsettled().size();
      if (checked_ > std::max(least_checked, entries))
        is_put_off_.store(true, std::memory_order_relaxed);
    }
  }

  Part& part_;
  PartChute<Update>& chute_;
  Rank self_;
  /// In this phase, and since the part was checked whole.
  std::size_t checked_ = 0;
  /// It is atomic only so that it needs no Entry: two threads at once are noticed when they apply.
  std::atomic<bool> is_put_off_ = false;
  /// Those that went unchecked.
  Count keys_;
};

}  // namespace relay::detail
