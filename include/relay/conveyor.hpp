// A conveyor carries items of one type from any process to any process, in bulk.
//
//   relay::Conveyor<Update> conveyor{job};
//   conveyor.begin();
//   std::size_t next = 0;
//   while (conveyor.advance(next == updates.size()) == relay::Status::working) {
//     while (next < updates.size() && conveyor.push(owner(updates[next]), updates[next])) ++next;
//     while (auto arrival = conveyor.pull()) apply(arrival->item, arrival->from);
//   }
//   if (auto failure = conveyor.failure()) report(failure->lost);
//
// docs/reference.md has the operations, the states and the contract.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <type_traits>

#include "relay/arrivals.hpp"
#include "relay/conveyor_base.hpp"

namespace relay {

namespace detail {

template <typename T>
inline constexpr bool is_address = std::is_pointer_v<T> || std::ranges::enable_borrowed_range<T>;
template <typename T>
concept HoldsAddress = is_address<std::remove_cv_t<std::remove_all_extents_t<T>>>;
template <typename T, std::size_t Size>
inline constexpr bool is_address<std::array<T, Size>> = HoldsAddress<T>;
template <typename T>
inline constexpr bool is_address<std::optional<T>> = HoldsAddress<T>;

}  // namespace detail

/// An item is copied as bytes into another process, where a pointer would mean nothing, and so
/// would a view such as std::string_view. For text, use a std::array<char, N>.
template <typename T>
concept Item = std::is_trivially_copyable_v<T> && std::is_default_constructible_v<T> &&
    !detail::HoldsAddress<T>;

template <Item T>
class Conveyor : public ConveyorBase {
 public:
  /// Every process of the job makes its conveyors in the same order. This waits until the
  /// neighbours have made theirs, or until the job fails; the first epoch then reports that.
  /// Throws MisuseError if the memory bound is too small for the job's shape.
  explicit Conveyor(const Job& job, const ConveyorOptions& options = {})
      : ConveyorBase(job, sizeof(T), options) {}

  /// Starts an epoch, once the last has ended. It waits for nobody.
  void begin(Ending ending = Ending::when_closed) { begin_epoch(sizeof(T), ending); }

  /// False means busy: the item was not taken. Pull and advance, then try again.
  [[nodiscard, gnu::always_inline]] bool push(Rank target, const T& item) {
    if (push_quickly(target, &item, sizeof(T))) [[likely]] {
      return true;
    }
    return push_slowly(target, item);
  }

  /// Pushes items to one target until one is refused, and returns how many were accepted.
  [[nodiscard]] std::size_t push(Rank target, std::span<const T> items) {
    return push_each(items.data(), sizeof(T), items.size(), target);
  }

  /// The same, with items[i] going to targets[i].
  [[nodiscard]] std::size_t push(std::span<const Rank> targets, std::span<const T> items) {
    if (targets.size() != items.size()) throw MisuseError("push: give one target for each item");
    return push_each(items.data(), sizeof(T), targets);
  }

  /// The next item that has arrived, or nothing for now.
  [[nodiscard, gnu::always_inline]] std::optional<Arrival<T>> pull() {
    Arrival<T> arrival;
    const auto read = [&](const std::byte* record) __attribute__((always_inline)) {
      read_into(arrival, record);
    };
    if (!pull_guarded(read)) return std::nullopt;
    return arrival;
  }

  /// Pulls as many items as lie together, up to `max_items`, and lends them without a copy. Empty
  /// means nothing for now.
  [[nodiscard]] Arrivals<T> pull_batch(std::size_t max_items = SIZE_MAX) {
    return Arrivals<T>{pull_records(sizeof(T), max_items)};
  }

  /// What pull_batch() would return. The next pulls return these items, and leave the view valid.
  /// It ends no loan, so once a batch has been pulled to its end, it is empty until the next pull
  /// or advance. A pull_batch() straight after an empty peek only moves on, as pull_batch(0) does.
  [[nodiscard]] Arrivals<T> peek_batch() { return Arrivals<T>{peek_records(sizeof(T))}; }

  /// Fills the front of `items`, and of `senders` unless that is empty, and returns how many.
  [[nodiscard]] std::size_t pull(std::span<T> items, std::span<Rank> senders = {}) {
    if (!senders.empty() && senders.size() < items.size()) {
      throw MisuseError("pull: give room for as many senders as items, or for none");
    }
    return pull_each(items.data(), items.size(), sizeof(T), senders);
  }

 protected:
  Conveyor(const Job& job, const ConveyorOptions& options, detail::ConveyorClient* client)
      : ConveyorBase(job, sizeof(T), options, client) {}

  /// As pull(), for a caller that has been through the thread guard.
  [[gnu::always_inline]] std::optional<Arrival<T>> pull_item() {
    const std::byte* const record = pull_record();
    if (record == nullptr) return std::nullopt;
    Arrival<T> arrival;
    read_into(arrival, record);
    return arrival;
  }

  /// As pull_item() again and again, with a call of use(arrival) for each, until that returns
  /// false.
  [[gnu::always_inline]] void pull_items(auto use) {
    while (has_arrivals() && pull_together(pull_state().next, use)) {
    }
  }

 private:
  /// Pulls the items that lie together from `record` on. Nothing writes to them meanwhile. Once the
  /// compiler knows that, it can keep what a handler adds up in registers. It forgets that if
  /// `record` is stored anywhere, so `next` moves along beside it.
  [[gnu::noinline, gnu::flatten]] bool pull_together(const std::byte* __restrict record, auto use) {
    detail::PullState& pull = pull_state();
    const std::size_t record_bytes = pull.record_bytes;
    const std::byte* next = pull.next;
    do {
      Arrival<T> arrival;
      read_into(arrival, record);
      record += record_bytes;
      pull.next = next += record_bytes;
      if (!use(arrival)) [[unlikely]] {
        return false;
      }
      // Last, since GCC keeps nothing in a register that is first used after it.
      __builtin_prefetch(next + detail::read_ahead_bytes);
    } while (next != pull.end && next == pull.next);
    return true;
  }

  /// A small item goes by value, so that it need not be in memory on the fast path.
  using Argument =
      std::conditional_t<sizeof(T) <= 64 && std::is_copy_constructible_v<T>, T, const T&>;

  [[gnu::noinline]] bool push_slowly(Rank target, Argument item) {
    const Entry entry = enter();
    return entry && push_item(target, &item, sizeof(T));
  }

  [[gnu::always_inline]] void read_into(Arrival<T>& arrival, const std::byte* record) const {
    std::memcpy(&arrival.item, record, sizeof(T));
    arrival.from = sender_of(record, sizeof(T));
  }
};

}  // namespace relay
