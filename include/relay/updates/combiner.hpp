// Merges a process's updates of hot keys before they travel. Containers use one when their
// operation is Combining; it can also stand in front of a mailbox.
//
// Looking up every key would cost more than a tenth of sending it. So the combiner surveys a short
// run of updates, and for a long stretch after that looks only for the keys that repeated in it. If
// none did, the stretch costs one decrement an update.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <utility>
#include <vector>

#include "relay/updates/detail/channel.hpp"
#include "relay/updates/key.hpp"
#include "relay/updates/operations.hpp"

namespace relay {

template <KeyType Key, Item Value, OperationOn<Value, Value> Operation = Add>
class Combiner final : public detail::Holder {
 public:
  using Send = std::function<void(const Key&, const Value&)>;

  /// What is absorbed goes to `send` later, merged, and at the latest in Updates::finish().
  Combiner(Updates& updates, Send send, Operation operation = {})
      : Holder(updates), send_(std::move(send)), operation_(std::move(operation)) {
    hot_.reserve(survey_updates);
  }

  /// False means that the update was not taken: send it as it is.
  [[nodiscard, gnu::always_inline]] bool absorb(const Key& key, const Value& value) {
    if (idle_left_ > 0) {
      --idle_left_;
      return false;
    }
    if (!may_hold()) return false;
    if (watch_left_ == 0) [[unlikely]] {
      survey(key, value);
      return true;
    }
    --watch_left_;
    Slot& slot = slots_[index_of(key)];
    if (!detail::is_same_key(slot.key, key) || slot.updates == 0) return false;
    operation_(slot.value, value);
    return true;
  }

  std::size_t memory_bound_bytes() const override {
    return (slots_.capacity() + hot_.capacity()) * sizeof(Slot);
  }

 private:
  static constexpr std::uint32_t survey_updates = 1024;
  static constexpr std::uint32_t stretch_updates = 256 * survey_updates;
  /// A key is hot if a survey meets it this often.
  static constexpr std::uint32_t hot_updates = 3;
  static constexpr int slot_bits = 11;
  static constexpr std::size_t slot_count = std::size_t{1} << slot_bits;
  static_assert(slot_count >= 2 * survey_updates);
  /// With this many, better than one multiplier in three gives each its own slot.
  static constexpr std::size_t most_hot_keys = 64;

  struct Slot {
    Key key{};
    Value value{};
    std::uint32_t updates = 0;  ///< As counted by the survey. Zero in a free slot.
  };

  std::size_t index_of(const Key& key) const {
    return detail::fold_key(key, multiplier_) >> (64 - slot_bits);
  }

  /// Merges every update, in a table with linear probing.
  [[gnu::noinline]] void survey(Key key, Value value) {
    if (surveyed_ == 0) release();
    std::size_t index = index_of(key);
    while (slots_[index].updates > 0 && !detail::is_same_key(slots_[index].key, key)) {
      index = (index + 1) % slot_count;
    }
    Slot& slot = slots_[index];
    if (slot.updates++ == 0) {
      slot.key = key;
      slot.value = value;
    } else {
      operation_(slot.value, value);
    }
    is_empty_ = false;
    if (++surveyed_ >= survey_updates) start_stretch();
  }

  void start_stretch() {
    take_out_hot_keys();
    release();
    seat_hot_keys();
    (hot_.empty() ? idle_left_ : watch_left_) = stretch_updates;
    // A process whose updates are all absorbed would otherwise never serve the others.
    updates().progress();
  }

  void take_out_hot_keys() {
    hot_.clear();
    for (Slot& slot : slots_) {
      if (slot.updates >= hot_updates) hot_.push_back(std::exchange(slot, {}));
    }
    std::ranges::sort(hot_, std::greater{}, &Slot::updates);
    for (; hot_.size() > most_hot_keys; hot_.pop_back()) send_(hot_.back().key, hot_.back().value);
  }

  /// Looks for a multiplier under which no two collide, so that a lookup is one comparison. Should
  /// none turn up, the coolest key is let go.
  void seat_hot_keys() {
    constexpr int attempts_a_key = 32;
    for (int attempt = 1; !try_to_seat_hot_keys(); ++attempt) {
      multiplier_ = detail::hash_key(multiplier_ + attempt) | 1;
      if (attempt % attempts_a_key != 0) continue;
      send_(hot_.back().key, hot_.back().value);
      hot_.pop_back();
    }
    is_empty_ = hot_.empty();
  }

  bool try_to_seat_hot_keys() {
    for (const Slot& hot : hot_) {
      Slot& slot = slots_[index_of(hot.key)];
      if (slot.updates > 0) {
        for (const Slot& seated : hot_) slots_[index_of(seated.key)].updates = 0;
        return false;
      }
      slot = hot;
    }
    return true;
  }

  /// Sends all that is held. The next update starts a survey.
  void release() override {
    surveyed_ = watch_left_ = idle_left_ = 0;
    if (std::exchange(is_empty_, true)) return;
    for (Slot& slot : slots_) {
      if (std::exchange(slot.updates, 0) > 0) send_(slot.key, slot.value);
    }
  }

  // What is left of a stretch without hot keys, and of one with them. Both are zero in a survey.
  std::uint32_t idle_left_ = 0;
  std::uint32_t watch_left_ = 0;
  std::uint32_t surveyed_ = 0;
  bool is_empty_ = true;
  std::uint64_t multiplier_ = 0x9e3779b97f4a7c15;
  std::vector<Slot> slots_ = std::vector<Slot>(slot_count);
  std::vector<Slot> hot_;
  Send send_;
  [[no_unique_address]] Operation operation_;
};

}  // namespace relay
