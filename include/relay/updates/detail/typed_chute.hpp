// A chute for items of one type, on a conveyor of its own.
#pragma once

#include <cstring>
#include <functional>
#include <span>
#include <utility>

#include "relay/conveyor.hpp"
#include "relay/updates/detail/chute.hpp"

namespace relay::detail {

/// A handler that pulls a batch for itself: pull_from(conveyor) returns whether there was one.
template <typename Function>
struct Puller {
  explicit Puller(Function function) : pull_from(std::move(function)) {}

  Function pull_from;
};

template <Item T>
class TypedChute final : public Chute {
 public:
  /// The handler's type is erased around the whole loop, so that it is inlined into it.
  template <typename Handler>
  TypedChute(Updates& updates, Reach reach, const UpdateOptions& options, Handler handler)
      : Chute(updates, reach, options),
        conveyor_(updates.job(), options.conveyor),
        deliver_([this, handle = std::move(handler)]() mutable { deliver_to(handle); }) {
    note_connected();
  }

  [[gnu::always_inline]] void send(Rank target, const T& item) {
    if (clearance() != Clearance::clear) [[unlikely]] {
      if (clearance() == Clearance::none) return send_copy(target, item);
      work_flag().raise();
    }
    if (push(target, item)) [[likely]] {
      return;
    }
    send_copy(target, item);
  }

  /// False where send() would have had to wait, or to begin the phase.
  [[gnu::always_inline]] bool try_send(Rank target, const T& item) {
    if (clearance() == Clearance::none || !push(target, item)) [[unlikely]] {
      return false;
    }
    // Only now, since a loop that does nothing but be refused is stuck.
    if (clearance() == Clearance::clear_with_flag) work_flag().raise();
    return true;
  }

  using Chute::should_yield;

  Statistics statistics() const { return conveyor_.statistics(); }

 private:
  // In a large source file the compiler stops inlining, and push() then copies an item of unknown
  // size. Flattening these two keeps that from happening.
  [[gnu::flatten]] bool push(Rank target, const T& item) { return conveyor_.push(target, item); }

  /// Two loops, since even a test an item slows the smallest handlers by a tenth.
  void deliver_to(auto& handle) {
    if (!work_flag().is_watched()) return deliver_each(handle, [] {});
    deliver_each(handle, [flag = work_flag()] { flag.raise(); });
  }

  [[gnu::noinline, gnu::flatten]] void deliver_each(auto& handle, auto after_each) {
    while (const auto arrival = conveyor_.pull()) {
      handle(arrival->item, arrival->from);
      after_each();
      if (should_yield()) [[unlikely]] {
        break;
      }
    }
  }

  template <typename Function>
  [[gnu::flatten]] void deliver_to(Puller<Function>& puller) {
    while (puller.pull_from(conveyor_) && !should_yield()) work_flag().raise();
  }

  /// By value, so that the item need not be in memory on the fast path.
  [[gnu::noinline]] void send_copy(Rank target, T item) {
    send_bytes(target, std::as_bytes(std::span{&item, 1}));
  }

  ConveyorBase& conveyor() override { return conveyor_; }
  void begin(Ending ending) override { conveyor_.begin(ending); }

  Offer offer(Rank target, std::span<const std::byte> bytes) override {
    T item;
    std::memcpy(&item, bytes.data(), sizeof item);
    return conveyor_.push(target, item) ? Offer::taken : Offer::refused;
  }

  Status advance(bool no_more_pushes) override { return conveyor_.advance(no_more_pushes); }

  void deliver() override {
    if (is_walked()) {
      if (has_set_aside() || conveyor_.pull()) fail_for_arrival_in_walk();
    } else if (!has_set_aside() || replay_set_aside(deliver_)) {
      deliver_();
    }
  }

  void set_arrivals_aside() override {
    while (may_set_aside()) {
      const auto arrival = conveyor_.pull();
      if (!arrival) return;
      set_aside(arrival->from, std::as_bytes(std::span{&arrival->item, 1}));
    }
  }

  std::size_t transport_bytes() const override { return statistics().memory_bound_bytes; }

  Conveyor<T> conveyor_;
  std::function<void()> deliver_;
};

}  // namespace relay::detail
