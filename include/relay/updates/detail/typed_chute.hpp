// A chute for items of one type, on a conveyor of its own.
#pragma once

#include <cstring>
#include <functional>
#include <span>
#include <utility>

#include "relay/base/detail/own_work.hpp"
#include "relay/updates/detail/attached_conveyor.hpp"
#include "relay/updates/detail/chute.hpp"
#include "relay/updates/detail/update_sum.hpp"
#include "relay/updates/detail/witness.hpp"

namespace relay::detail {

/// A handler that pulls a batch for itself: pull_from(conveyor) returns whether there was one.
template <typename Function>
struct Puller {
  explicit Puller(Function function) : pull_from(std::move(function)) {}

  Function pull_from;
};

/// An `owner` is a rank of the job, and its chute's handler never sends to that chute. That saves a
/// test an item.
enum class Target : unsigned char { any, owner };

template <Item T>
struct Addressed {
  T item;
  Rank target;
};

template <Item T>
class TypedChute : public Chute {
 public:
  /// The handler's type is erased around the whole loop, so that it is inlined into it.
  template <typename Handler>
  TypedChute(Updates& updates, Reach reach, const UpdateOptions& options, Handler handler)
      : Chute(updates, reach, options),
        conveyor_(updates.job(), options.conveyor, this),
        deliver_([this, handle = std::move(handler)]() mutable { deliver_to(handle); }) {}
  TypedChute(const TypedChute&) = delete;
  TypedChute& operator=(const TypedChute&) = delete;
  virtual ~TypedChute() { note_destruction(); }

  template <Target Kind = Target::any>
  [[gnu::always_inline]] void send(Rank target, const T& item) {
    {
      // This makes no call, so the caller's loop has only one for which to save its registers.
      const ThreadGuard::Gate::Pass pass{gate()};
      if (may_pass_gate() && conveyor_.template push_without_call<Kind == Target::owner>(
                                 target, &item, sizeof item)) [[likely]] {
        return count_sent(item);
      }
    }
    send_copy(target, item);
  }

  /// False where send() would have had to wait. It begins the phase either way.
  template <Target Kind = Target::any>
  [[gnu::always_inline]] bool try_send(Rank target, const T& item) {
    {
      const ThreadGuard::Gate::Pass pass{gate()};
      if (is_clear()) [[likely]] {
        return push<Kind>(target, item);
      }
      if (is_clear_with_flag()) {
        if (!push<Kind>(target, item)) return false;
        // Only now, since a loop that does nothing but be refused is stuck.
        work_flag().raise();
        return true;
      }
    }
    return try_send_copy(target, item);
  }

  /// Sends make(index), which is Addressed to an owner, from `first` on for as long as that takes
  /// no call. Returns the index of the first that it left, which may be `end`.
  [[gnu::always_inline]] std::size_t send_while_room(std::size_t first, std::size_t end,
                                                     auto make) {
    const ThreadGuard::Gate::Pass pass{gate()};
    const bool needs_flag = is_clear_with_flag();
    if (!needs_flag && !is_clear()) return first;
    // A copy stays in registers, whereas every byte written might change the original.
    const PushState state = conveyor_.push_state();
    std::uint64_t terms = 0;
    std::size_t next = first;
    for (; next < end; ++next) {
      const Addressed<T> made = make(next);
      const auto try_one = [&](const auto item) __attribute__((always_inline)) {
        return try_push</*IsAdmitted=*/true>(state, static_cast<unsigned>(made.target), &item,
                                             sizeof item);
      };
      // As two words, or the compiler would store those, and wait to load them as one.
      if constexpr (sizeof(T) == sizeof(WordPair)) {
        if (!try_one(read_pair(&made.item))) break;
      } else {
        if (!try_one(made.item)) break;
      }
      terms += term_of(made.item);
    }
    add_to_update_sum(terms);
    if (needs_flag && next > first) work_flag().raise();
    return next;
  }

  /// As send() for each. The caller has an Entry, so this is fast in any thread.
  [[gnu::flatten]] void send_all(std::span<const Addressed<T>> batch) {
    work_flag().raise();
    for (const auto& [item, target] : batch) {
      if (clearance() == Clearance::none || !conveyor_.push(target, item)) [[unlikely]] {
        send_bytes(target, std::as_bytes(std::span{&item, 1}));
      }
      count_sent(item);
    }
  }

  using Chute::should_yield;

  /// For items whose bytes depend on who owns which keys.
  void set_digest_for_witness(std::function<std::uint64_t(Rank, const T&)> digest_of) {
    digest_of_ = std::move(digest_of);
  }

  /// For items to this process itself that did not go through the conveyor.
  void count_as_delivered(std::size_t items) { delivered_directly_ += items; }

  Statistics statistics() const {
    Statistics statistics = conveyor_.statistics();
    statistics.pushed += delivered_directly_;
    statistics.pulled += delivered_directly_;
    return statistics;
  }

  /// The two halves of send(), for a caller that holds a Pass and has work to do between them.
  using Chute::may_pass_gate;

  // In a large source file the compiler stops inlining, and push() then copies an item of unknown
  // size. Flattening this and the loops below keeps that from happening.
  template <Target Kind>
  [[gnu::flatten]] bool push(Rank target, const T& item) {
    // A chute that is clear has an open conveyor, unless its handler may send to it.
    const bool is_taken =
        Kind == Target::owner
            ? conveyor_.push_admitted(static_cast<unsigned>(target), &item, sizeof item)
            : conveyor_.push(target, item);
    if (is_taken) count_sent(item);
    return is_taken;
  }

 protected:
  /// For a class that delivers for itself.
  TypedChute(Updates& updates, Reach reach, const UpdateOptions& options)
      : Chute(updates, reach, options), conveyor_(updates.job(), options.conveyor, this) {}

  AttachedConveyor<T>& conveyor() { return conveyor_; }

 private:
  [[gnu::always_inline]] void count_sent([[maybe_unused]] const T& item) {
    if constexpr (HasTerm<T>) add_to_update_sum(term_of(item));
  }

  /// Two loops, since even a test an item slows the smallest handlers by a tenth.
  void deliver_to(auto& handle) {
    if (!work_flag().is_watched()) return deliver_each<int>(handle);
    deliver_each<ProgramsCode>(handle);
  }

  template <typename Scope>
  void deliver_each(auto& handle) {
    conveyor_.pull_items([this, &handle](const Arrival<T>& arrival) {
      [[maybe_unused]] const Scope call{};
      handle(arrival.item, arrival.from);
      return !should_yield();
    });
  }

  template <typename Function>
  [[gnu::flatten]] void deliver_to(Puller<Function>& puller) {
    while (puller.pull_from(conveyor_) && !should_yield()) {
    }
  }

  /// By value, so that the item need not be in memory on the fast path.
  [[gnu::noinline]] void send_copy(Rank target, T item) {
    {
      const ThreadGuard::Gate::Pass pass{gate()};
      if (may_pass_gate() && push<Target::any>(target, item)) return;
    }
    const ThreadGuard::Entry entry{thread_guard()};
    if (!entry || (is_witnessed() && is_dropped_by_witness(target, item))) return;
    send_bytes(target, std::as_bytes(std::span{&item, 1}));
    count_sent(item);
  }

  [[gnu::noinline]] bool try_send_copy(Rank target, T item) {
    const ThreadGuard::Entry entry{thread_guard()};
    // The phase will fail, and its updates are dropped.
    if (!entry) return true;
    if (is_witnessed() && does_witness_drop()) return is_dropped_by_witness(target, item);
    begin_phase_if_needed();
    if (clearance() == Clearance::none) return false;
    update_clearance();
    if (clearance() == Clearance::none || !push<Target::any>(target, item)) return false;
    if (clearance() == Clearance::clear_with_flag) work_flag().raise();
    if (is_witnessed()) is_dropped_by_witness(target, item);
    return true;
  }

  /// It shows the item to the witness either way.
  [[gnu::noinline]] bool is_dropped_by_witness(Rank target, const T& item) {
    const bool is_dropped = does_witness_drop();
    show_to_witness(
        [&] { return digest_of_ ? digest_of_(target, item) : digest_for_witness(item); });
    return is_dropped;
  }

  void begin(Ending ending) override { conveyor_.begin(ending); }

  Offer offer(Rank target, std::span<const std::byte> bytes) override {
    T item;
    std::memcpy(&item, bytes.data(), sizeof item);
    return conveyor_.push(target, item) ? Offer::taken : Offer::refused;
  }

  [[gnu::flatten]] std::size_t offer_series(Backlog::Entry items) override {
    const std::size_t count = items.item.size() / sizeof(T);
    return conveyor_.push_series(items.item.data(), sizeof(T), count, items.target) * sizeof(T);
  }

  Status advance(bool no_more_pushes) override { return conveyor_.advance(no_more_pushes); }

  void deliver() override {
    const auto replay = [this](Backlog::Entry entry) {
      conveyor_.replay(entry.item.data(), sizeof(T), entry.target, deliver_);
    };
    if (!has_set_aside() || deliver_set_aside(replay)) deliver_();
  }

  bool may_have_arrivals() override {
    if (!conveyor_.pull()) return false;
    conveyor_.unpull();
    return true;
  }

  void set_arrivals_aside() override {
    while (may_set_aside()) {
      const std::byte* const record = conveyor_.pull_record();
      if (record == nullptr) return;
      set_aside({conveyor_.sender_of(record, sizeof(T)), {record, sizeof(T)}});
    }
  }

  std::size_t transport_bytes() const override { return statistics().memory_bound_bytes; }
  std::uint64_t items_pulled() const override { return statistics().pulled; }

  AttachedConveyor<T> conveyor_;
  std::function<void()> deliver_;
  std::function<std::uint64_t(Rank, const T&)> digest_of_;
  std::uint64_t delivered_directly_ = 0;
};

}  // namespace relay::detail
