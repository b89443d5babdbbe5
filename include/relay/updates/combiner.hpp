// Merges a process's updates of hot keys before they travel. Containers use one when their
// operation is Combining; it can also stand in front of a mailbox.
//
// Looking up every key would cost more than a tenth of sending it. So the combiner surveys a short
// run of updates, and for a long stretch after that looks only for the keys that repeated in it. If
// none did, the stretch costs one decrement an update. If they cool off, it ends early.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <utility>

#include "relay/updates/detail/channel.hpp"
#include "relay/updates/detail/hot_keys.hpp"
#include "relay/updates/detail/survey.hpp"
#include "relay/updates/key.hpp"
#include "relay/updates/operations.hpp"

// Two leaner kinds of batch. 8: split by a mask of bits. 9: filled from both ends.
#ifndef RELAY_COMBINER
#define RELAY_COMBINER 8
#endif
#ifndef RELAY_BATCH
#define RELAY_BATCH 128
#endif

namespace relay {

template <KeyType Key, Item Value, OperationOn<Value, Value> Operation = Add>
class Combiner final : public detail::Holder {
 public:
  /// What is absorbed goes to send(key, value) later, and at the latest in Updates::finish().
  template <std::invocable<const Key&, const Value&> Send>
  Combiner(Updates& updates, Send send, Operation operation = {})
      : Holder(updates),
        send_(send),
        sift_([this, send]() mutable { sift(send); }),
        operation_(std::move(operation)) {}

  /// False means that the update was not taken: send it as it is.
  [[nodiscard, gnu::always_inline]] bool absorb(const Key& key, const Value& value) {
    if (--idle_left_ >= 0) return false;
    if (!spend_allowance()) [[unlikely]] {
      return may_hold() && absorb_without_room(key, value);
    }
    put(key, value);
    return true;
  }

  std::size_t memory_bound_bytes() const override {
    return sizeof *this + survey_.memory_bytes() + hot_keys_.memory_bytes();
  }

 private:
  using Update = detail::KeyedValue<Key, Value>;

  static constexpr std::int64_t batch_updates = RELAY_BATCH;
  /// A stretch with hot keys is made of watches, after each of which they must still be hot.
  static constexpr std::int64_t watch_updates = 4096;
  static constexpr std::int64_t stretch_updates = 64 * watch_updates;

#if RELAY_COMBINER == 9
  [[gnu::always_inline]] void put(const Key& key, const Value& value) {
    const std::int64_t is_cold = hot_keys_.is_surely_cold(key);
    const std::int64_t place = cold_count_ + (allowance() & (is_cold - 1));
    cold_count_ += is_cold;
    batch_[place].key = key;
    batch_[place].value = value;
  }

  [[gnu::flatten]] void sift(auto& send) {
    const std::size_t cold_count = std::exchange(cold_count_, 0);
    merged_in_watch_ += batch_updates - cold_count;
    for (const Update& update : std::span{batch_}.subspan(cold_count)) merge(update);
    for (const Update& update : std::span{batch_}.first(cold_count)) send(update.key, update.value);
  }
#else
  [[gnu::always_inline]] void put(const Key& key, const Value& value) {
    Update& update = batch_[allowance()];
    update.key = key;
    update.value = value;
  }

  [[gnu::flatten]] void sift(auto& send) {
    constexpr int part_updates = 64;
    for (const Update* part = batch_.data(); part != batch_.data() + batch_updates;
         part += part_updates) {
      std::uint64_t cold = 0;
#pragma GCC unroll 64
      for (int place = part_updates - 1; place >= 0; --place) {
        cold = 2 * cold + hot_keys_.is_surely_cold(part[place].key);
      }
      merged_in_watch_ += std::popcount(~cold);
      for (std::uint64_t left = ~cold; left != 0; left &= left - 1) {
        merge(part[static_cast<unsigned>(std::countr_zero(left))]);
      }
      for (std::uint64_t left = cold; left != 0; left &= left - 1) {
        const Update& update = part[static_cast<unsigned>(std::countr_zero(left))];
        send(update.key, update.value);
      }
    }
  }
#endif

  void merge(const Update& update) {
    if (auto* const seat = hot_keys_.find(update.key)) [[likely]] {
      operation_(seat->value, update.value);
    } else {
      --merged_in_watch_;
      send_(update.key, update.value);
    }
  }

  [[gnu::noinline]] bool absorb_without_room(Key key, Value value) {
    if (!hot_keys_.empty()) {
      sift_();
      stretch_left_ -= batch_updates;
      const bool ends_watch = stretch_left_ % watch_updates == 0;
      if (!ends_watch || (std::exchange(merged_in_watch_, 0) >= fewest_merged_ && stretch_left_ > 0)) {
        if (!may_hold()) return false;
        allow(batch_updates - 1);
        put(key, value);
        return true;
      }
      send_hot_keys();
    }
    survey_.add(key, value, operation_);
    if (survey_.is_complete()) start_stretch();
    return true;
  }

  void start_stretch() {
    const std::int64_t sure_updates = hot_keys_.seat(survey_.findings(), send_);
    fewest_merged_ = sure_updates * watch_updates / survey_.updates() / 2;
    // A few updates more or less would be chance, and a survey for each watch too dear.
    if (fewest_merged_ < watch_updates / 128) fewest_merged_ = 0;
    survey_.clear();
    if (hot_keys_.empty()) {
      idle_left_ = stretch_updates;
    } else {
      stretch_left_ = stretch_updates;
      merged_in_watch_ = 0;
      allow(batch_updates);
    }
    // A process whose updates are all absorbed would otherwise never serve the others.
    updates().progress();
  }

  void send_hot_keys() {
    for (const Update& seat : hot_keys_.seats()) send_(seat.key, seat.value);
    hot_keys_.clear();
  }

  /// Sends all that is held. The next update starts a survey.
  void release() override {
    const std::size_t room = hot_keys_.empty() ? batch_updates : std::max<std::int64_t>(allowance(), 0);
    idle_left_ = 0;
    allow(0);
    const std::size_t cold_count = std::exchange(cold_count_, 0);
    for (const Update& update : std::span{batch_}.first(cold_count)) send_(update.key, update.value);
    for (const Update& update : std::span{batch_}.subspan(cold_count + room)) merge(update);
    for (const Update& finding : survey_.findings()) send_(finding.key, finding.value);
    survey_.clear();
    send_hot_keys();
  }

  /// What is left of a stretch without hot keys. At other times it counts on below zero.
  std::int64_t idle_left_ = 0;
  std::int64_t stretch_left_ = 0;
  std::int64_t cold_count_ = 0;
  std::array<Update, batch_updates> batch_{};
  std::int64_t merged_in_watch_ = 0;
  /// With fewer in a watch, the hot keys have probably changed.
  std::int64_t fewest_merged_ = 0;
  detail::HotKeys<Key, Value> hot_keys_;
  detail::Survey<Key, Value> survey_;
  std::function<void(const Key&, const Value&)> send_;
  std::function<void()> sift_;
  [[no_unique_address]] Operation operation_;
};

}  // namespace relay
