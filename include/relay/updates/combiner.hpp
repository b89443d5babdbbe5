// Merges a process's updates of hot keys before they travel. Containers use one when their
// operation is Combining; it can also stand in front of a mailbox.
//
// Looking up every key would cost more than a tenth of sending it. So the combiner surveys a short
// run of updates, and for a long stretch after that looks only for the keys that repeated in it. If
// none did, the stretch costs one increment an update.
//
// RELAY_COMBINER picks one of the designs that are being compared for a stretch with hot keys.
// 1: a branch an update. 2: merge and push both, without a branch. 3: batches, split into two lists.
// 4: batches, split by a mask of bits. 5: batches whose cold updates are moved up in place.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <utility>

#include "relay/updates/detail/channel.hpp"
#include "relay/updates/detail/hot_keys.hpp"
#include "relay/updates/detail/survey.hpp"
#include "relay/updates/key.hpp"
#include "relay/updates/operations.hpp"

#ifndef RELAY_COMBINER
#define RELAY_COMBINER 3
#endif

namespace relay {

template <KeyType Key, Item Value, OperationOn<Value, Value> Operation = Add>
class Combiner final : public detail::Holder {
 public:
  /// What is absorbed goes to send(key, value) later, and at the latest in Updates::finish().
  template <std::invocable<const Key&, const Value&> Send>
  Combiner(Updates& updates, Send send, Operation operation = {})
      : Holder(updates, batch_updates - 1),
        send_([send](std::span<const Update> all) mutable { send_each(all, send); }),
        sift_([this, send]() mutable { sift(send); }),
        operation_(std::move(operation)) {}

  /// False means that the update was not taken: send it as it is.
  [[nodiscard, gnu::always_inline]] bool absorb(const Key& key, const Value& value) {
    const std::ptrdiff_t place = ++last_place_;
    if (place < 0) return false;
#if RELAY_COMBINER <= 2
    if (place >= batch_updates && place < stretch_updates && room() > 0) [[likely]] {
      Update& seat = finder_.seat_for(key);
      const bool is_hot = detail::is_same_key(seat.key, key);
#if RELAY_COMBINER == 1
      if (is_hot) operation_(seat.value, value);
#else
      const std::array<Value*, 2> values{&batch_[0].value, &seat.value};
      if constexpr (std::derived_from<Operation, Add>) {
        seat.value += value & -Value{is_hot};
      } else {
        operation_(*values[is_hot], value);
      }
#endif
      return is_hot;
    }
#endif
    if (place >= room()) [[unlikely]] {
      return absorb_last(key, value);
    }
    batch_[place] = {key, value};
    return true;
  }

  std::size_t memory_bound_bytes() const override {
    return sizeof *this + survey_.memory_bytes() + hot_keys_.memory_bytes();
  }

 private:
  using Update = detail::KeyedValue<Key, Value>;

  static constexpr std::ptrdiff_t batch_updates = 256;
  static constexpr std::ptrdiff_t stretch_updates = 262'144;

  [[gnu::flatten]] static void send_each(std::span<const Update> all, auto& send) {
    for (const Update& update : all) send(update.key, update.value);
  }

  [[gnu::noinline]] bool absorb_last(Key key, Value value) {
    if (room() == 0) {
      --last_place_;
      return false;
    }
#if RELAY_COMBINER <= 2
    if (last_place_ >= batch_updates) {
      last_place_ = -1;
      send_hot_keys();
      return false;
    }
#endif
    batch_.back() = {key, value};
    last_place_ = -1;
    if (hot_keys_.empty()) {
      survey_batch();
    } else {
      sift_();
      if (--batches_left_ == 0) send_hot_keys();
    }
    return true;
  }

  void survey_batch() {
    for (const Update& update : batch_) survey_.add(update.key, update.value, operation_);
    if (!survey_.is_complete()) return;
    hot_keys_.seat(survey_.findings(), [&](const Update& update) { send_({&update, 1}); });
    survey_.clear();
    batches_left_ = stretch_updates / batch_updates;
    // A process whose updates are all absorbed would otherwise never serve the others.
    updates().progress();
    if (hot_keys_.empty()) last_place_ = -stretch_updates;
#if RELAY_COMBINER <= 2
    finder_ = hot_keys_.finder();
    if (!hot_keys_.empty()) last_place_ = batch_updates;
#endif
  }

#if RELAY_COMBINER == 4
  [[gnu::flatten]] void sift(auto& send) {
    const auto finder = hot_keys_.finder();
    for (const Update* part = batch_.data(); part != batch_.data() + batch_updates; part += 64) {
      std::uint64_t hot = 0;
#pragma GCC unroll 16
      for (int place = 63; place >= 0; --place) {
        hot = 2 * hot + detail::is_same_key(finder.seat_for(part[place].key).key, part[place].key);
      }
      for (std::uint64_t left = hot; left != 0; left &= left - 1) {
        const Update& update = part[std::countr_zero(left)];
        operation_(finder.seat_for(update.key).value, update.value);
      }
      for (std::uint64_t left = ~hot; left != 0; left &= left - 1) {
        const Update& update = part[std::countr_zero(left)];
        send(update.key, update.value);
      }
    }
  }
#elif RELAY_COMBINER == 5
  [[gnu::flatten]] void sift(auto& send) {
    const auto finder = hot_keys_.finder();
    Update* cold_end = batch_.data();
    Value spare{};
#pragma GCC unroll 8
    for (const Update update : batch_) {
      Update& seat = finder.seat_for(update.key);
      const bool is_cold = !detail::is_same_key(seat.key, update.key);
      if constexpr (std::derived_from<Operation, Add>) {
        seat.value += update.value & (Value{is_cold} - 1);
      } else {
        const std::array<Value*, 2> values{&seat.value, &spare};
        operation_(*values[is_cold], update.value);
      }
      *cold_end = update;
      cold_end += is_cold;
    }
    send_each({batch_.data(), cold_end}, send);
  }
#else
  [[gnu::flatten]] void sift(auto& send) {
    const auto finder = hot_keys_.finder();
    std::array<const Update*, batch_updates> hot;
    std::array<const Update*, batch_updates> cold;
    std::size_t hot_count = 0;
    std::size_t cold_count = 0;
#pragma GCC unroll 8
    for (const Update& update : batch_) {
      const bool is_hot = detail::is_same_key(finder.seat_for(update.key).key, update.key);
      hot[hot_count] = cold[cold_count] = &update;
      hot_count += is_hot;
      cold_count += 1 - std::size_t{is_hot};
    }
    for (const Update* update : std::span{hot}.first(hot_count)) {
      operation_(finder.seat_for(update->key).value, update->value);
    }
    for (const Update* update : std::span{cold}.first(cold_count)) send(update->key, update->value);
  }
#endif

  void send_hot_keys() {
    send_(hot_keys_.seats());
    hot_keys_.clear();
  }

  /// Sends all that is held. The next update starts a survey.
  void release() override {
    const std::ptrdiff_t last = std::exchange(last_place_, -1);
    if (last >= 0 && last < batch_updates) send_(std::span{batch_}.first(last + 1));
    for (const Update& finding : survey_.findings()) send_({&finding, 1});
    survey_.clear();
    send_hot_keys();
  }

  std::ptrdiff_t last_place_ = -1;
  typename detail::HotKeys<Key, Value>::Finder finder_{};
  std::array<Update, batch_updates> batch_{};
  std::ptrdiff_t batches_left_ = 0;
  detail::Survey<Key, Value> survey_;
  detail::HotKeys<Key, Value> hot_keys_;
  std::function<void(std::span<const Update>)> send_;
  std::function<void()> sift_;
  [[no_unique_address]] Operation operation_;
};

}  // namespace relay
