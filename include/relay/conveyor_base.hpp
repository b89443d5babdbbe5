// What the typed conveyor and the byte conveyor have in common: everything but the item's type.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <utility>

#include "relay/base/detail/conveyor_client.hpp"
#include "relay/base/detail/thread_guard.hpp"
#include "relay/base/options.hpp"
#include "relay/base/outcome.hpp"
#include "relay/base/statistics.hpp"
#include "relay/base/window.hpp"
#include "relay/job.hpp"

namespace relay {

class Station;
class Updates;
namespace state {
class Exchange;
}

class ConveyorBase {
 public:
  ConveyorBase(ConveyorBase&&) noexcept;
  ConveyorBase& operator=(ConveyorBase&&) noexcept;

  /// Moves items along and returns `working` until the epoch has ended; after that, the outcome.
  /// Pass true once this process has nothing more to push, and keep pulling until the end.
  /// It waits for nobody, but may nap for up to ConveyorOptions::max_nap if its caller is stuck.
  [[nodiscard]] Status advance(bool no_more_pushes);

  /// Sends what has been pushed without waiting for more. Otherwise that takes a turn of the loop
  /// in which nothing is pushed. It never waits, and what it can't send leaves in later advances.
  void flush();

  /// Puts back the item pulled last, so that the next pull returns it again. Only directly after a
  /// pull of one item that returned it, with no advance() in between: not after a pull of many.
  void unpull();

  /// Set once advance() has returned `failed`.
  std::optional<Failure> failure() const;

  Statistics statistics() const;

  const Job& job() const { return job_; }

 protected:
  /// A container's conveyor has a client.
  ConveyorBase(const Job& job, std::size_t max_item_bytes, const ConveyorOptions& options,
               detail::ConveyorClient* client = nullptr);
  /// Destroying a conveyor in the middle of an epoch fails the job.
  ~ConveyorBase();

  void begin_epoch(std::size_t item_bytes, Ending ending);

  /// An entry of the job's thread guard, which opens this conveyor's gate for the calls after it.
  struct Entry : detail::ThreadGuard::Entry {
    explicit Entry(detail::ThreadGuard::Gate& gate);
    ~Entry();
  };
  /// If it is false, another thread is in a call, and the next advance() fails the job.
  Entry enter() { return Entry{gate_}; }

  /// A whole push by the cheaper way in, the gate. False means that it takes an Entry.
  [[gnu::always_inline]] bool push_quickly(Rank target, const void* item, std::size_t item_bytes) {
    const detail::ThreadGuard::Gate::Pass pass{gate_};
    return gate_.is_open() && push_without_call(target, item, item_bytes);
  }

  /// The same for a pull, which calls read(record).
  [[gnu::always_inline]] bool pull_quickly(auto read) {
    const detail::ThreadGuard::Gate::Pass pass{gate_};
    if (!gate_.is_open() || pull_.next == pull_.end) [[unlikely]] {
      return false;
    }
    read(pull_record());
    return true;
  }

  /// A whole pull, by either way in. Returns whether it called read(record).
  [[gnu::always_inline]] bool pull_guarded(auto read) {
    if (pull_quickly(read)) [[likely]] {
      return true;
    }
    const Entry entry = enter();
    const std::byte* const record = entry ? pull_record() : nullptr;
    if (record != nullptr) read(record);
    return record != nullptr;
  }

  /// Pushes items that lie end to end until one is refused, and returns how many were accepted.
  [[gnu::always_inline]] std::size_t push_each(const void* items, std::size_t item_bytes,
                                               std::span<const Rank> targets) {
    const Entry entry = enter();
    if (!entry) return 0;
    const auto* item = static_cast<const std::byte*>(items);
    const Rank* target = targets.data();
    for (const Rank* const end = target + targets.size(); target != end;) {
      // A copy stays in registers, whereas every byte written might change the original.
      const detail::PushState push = push_;
      while (detail::try_push</*IsAdmitted=*/false, detail::Origin::array>(
          push, static_cast<unsigned>(*target), item, item_bytes))
        [[likely]] {
          if (++target == end) return targets.size();
          item += item_bytes;
        }
      if (!push_item(*target, item, item_bytes)) break;
      ++target;
      item += item_bytes;
    }
    return static_cast<std::size_t>(target - targets.data());
  }

  /// The same for items that all have one target.
  [[gnu::always_inline]] std::size_t push_each(const void* items, std::size_t item_bytes,
                                               std::size_t count, Rank target) {
    const Entry entry = enter();
    return entry ? push_series(items, item_bytes, count, target) : 0;
  }

  /// Copies up to `room` items, and their senders unless `senders` is empty, and returns how many.
  [[gnu::always_inline]] std::size_t pull_each(void* items, std::size_t room,
                                               std::size_t item_bytes, std::span<Rank> senders) {
    const Entry entry = enter();
    if (!entry) return 0;
    auto* item = static_cast<std::byte*>(items);
    std::size_t count = 0;
    while (count < room && has_arrivals()) {
      // As in push_each().
      detail::PullState pull = pull_;
      for (; count < room && pull.next != pull.end; ++count, item += item_bytes) {
        __builtin_prefetch(pull.next + detail::read_ahead_bytes);
        std::memcpy(item, pull.next, item_bytes);
        if (!senders.empty()) {
          senders[count] = pull.senders[detail::read_tag(pull.next, item_bytes, pull.tag_mask)];
        }
        pull.next += pull.record_bytes;
      }
      pull_.next = pull.next;
    }
    forbid_unpull();
    return count;
  }

  /// Until the next pull. A caller might believe that it had put a whole batch back.
  void forbid_unpull() { batch_end_ = pull_.next; }

  // Those below are for a caller that has come in by one of those ways.

  // Compilers stop inlining in a large source file, and a call an item halves the speed.
  [[gnu::always_inline]] bool push_item(Rank target, const void* item, std::size_t item_bytes) {
    const auto index = static_cast<unsigned>(target);
    if (index >= push_.targets) [[unlikely]] {
      if (!admit_push(target)) return false;
    }
    return push_admitted(index, item, item_bytes);
  }

  /// As push_item(), for a caller that knows that the epoch is open and the target exists.
  [[gnu::always_inline]] bool push_admitted(unsigned target, const void* item,
                                            std::size_t item_bytes) {
    const detail::Turn turn = push_.turns[target];
    detail::WriteWindow& window = push_.windows[turn.link];
    if (detail::try_write(window, item, item_bytes, turn.tag, push_.record_bytes)) [[likely]] {
      return true;
    }
    if (item_bytes == sizeof(detail::WordPair)) {
      return push_pair(turn.link, turn.tag, detail::read_pair(item));
    }
    if (!renew_window(turn.link)) return false;
    detail::write_record(push_.windows[turn.link], item, item_bytes, turn.tag, push_.record_bytes);
    return true;
  }

  /// As push_item() for each of `count` items, until one is refused. Returns how many it took.
  [[gnu::always_inline]] std::size_t push_series(const void* items, std::size_t item_bytes,
                                                 std::size_t count, Rank target) {
    const auto* const first = static_cast<const std::byte*>(items);
    std::size_t accepted = 0;
    while (accepted < count && push_item(target, first + accepted * item_bytes, item_bytes)) {
      ++accepted;
      const detail::Turn turn = push_.turns[static_cast<unsigned>(target)];
      accepted += detail::write_series(push_.windows[turn.link], first + accepted * item_bytes,
                                       count - accepted, item_bytes, turn.tag, push_.record_bytes);
    }
    return accepted;
  }

  /// Whether the pull state has a record, after a look for more if need be.
  [[gnu::always_inline]] bool has_arrivals() { return pull_.next != pull_.end || next_arrivals(); }

  /// The next record that has arrived, or null.
  [[gnu::always_inline]] const std::byte* pull_record() {
    if (pull_.next == pull_.end) [[unlikely]] {
      if (!next_arrivals()) return nullptr;
    }
    const std::byte* const record = pull_.next;
    // This saves the caller a test an item.
    if (record == nullptr) __builtin_unreachable();
    __builtin_prefetch(record + detail::read_ahead_bytes);
    pull_.next = record + pull_.record_bytes;
    return record;
  }

  /// The records that have arrived in one piece of buffer, if any. They are not pulled yet. A piece
  /// that is used up may still be on loan, so only a pull or an advance moves on from it.
  detail::Records peek_records(std::size_t item_bytes) {
    const Entry entry = enter();
    if (!entry) return {};
    was_peek_empty_ = pull_.next == pull_.end && (pull_.next != nullptr || !next_arrivals());
    if (was_peek_empty_) return {};
    return {.first = pull_.next,
            .count = static_cast<std::size_t>(pull_.end - pull_.next) / pull_.record_bytes,
            .item_bytes = item_bytes,
            .record_bytes = pull_.record_bytes,
            .senders = pull_.senders,
            .tag_mask = pull_.tag_mask};
  }

  detail::Records pull_records(std::size_t item_bytes, std::size_t max_count) {
    const Entry entry = enter();
    if (!entry) return {};
    // A caller may work on a peek and then discard it with this, so the two must agree.
    const bool must_be_empty = std::exchange(was_peek_empty_, false);
    if (pull_.next == pull_.end && (!next_arrivals() || must_be_empty)) return {};
    detail::Records records = peek_records(item_bytes);
    records.count = std::min(records.count, max_count);
    pull_.next += records.count * records.record_bytes;
    forbid_unpull();
    return records;
  }

  /// As push_item() or push_admitted(), but it gives up where that would make a call.
  template <bool IsAdmitted = false>
  [[gnu::always_inline]] bool push_without_call(Rank target, const void* item,
                                                std::size_t item_bytes) {
    return detail::try_push<IsAdmitted>(push_, static_cast<unsigned>(target), item, item_bytes);
  }

  /// Valid for the record pulled last.
  Rank sender_of(const std::byte* record, std::size_t item_bytes) const {
    return pull_.senders[detail::read_tag(record, item_bytes, pull_.tag_mask)];
  }

  /// For a binding with an inline push and pull of its own. Valid until this conveyor is moved.
  const detail::PushState& push_state() const { return push_; }
  detail::PullState& pull_state() { return pull_; }
  const detail::ThreadGuard::Gate& gate() const { return gate_; }

  /// Says who makes the next advance(), if that is no plain loop of the program's own.
  void note_caller(detail::CallerKind kind);

  /// While `pull_it` runs, pulls return this one record, which must be followed by the slack of a
  /// window.
  void replay(const std::byte* record, std::size_t item_bytes, Rank from,
              const std::function<void()>& pull_it);

 private:
  friend class Updates;
  friend class state::Exchange;

  /// For a long epoch whose few items nobody waits for. Take it back before the epoch is closed.
  void set_in_background(bool is_in_background);

  static detail::ThreadGuard& thread_guard_of(const Job& job);
  void take_station_of(ConveyorBase& other) noexcept;

  // The slow halves of push and pull, which run once a buffer, or for an escape.
  bool admit_push(Rank target);
  bool renew_window(std::size_t link);
  bool push_pair(std::uint16_t link, detail::Tag tag, detail::WordPair item);
  bool next_arrivals();

  detail::PushState push_;
  detail::PullState pull_;
  const std::byte* batch_end_ = nullptr;
  /// The last peek showed nothing, and no pull or advance has followed it.
  bool was_peek_empty_ = false;
  bool is_replaying_ = false;
  Job job_;
  detail::ThreadGuard::Gate gate_{thread_guard_of(job_)};
  std::unique_ptr<Station> station_;
};

}  // namespace relay
