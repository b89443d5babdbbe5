// A part's table, and the updates that it still owes.
//
// An update of a table far larger than the cache costs a line read and a line written, for a few
// bytes of use. So updates wait in a log, sorted by their place in the table, and a piece of that
// then gets many at once. Updates in place may also have been held back for a walk. Every read and
// change of the program's goes through caught_up(), and so sees both kinds applied. See
// journal/142-counts-wait-for-their-segment.md and journal/1851-one-path-for-updates.md.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>
#include <utility>

#include "relay/base/detail/own_work.hpp"
#include "relay/updates/detail/chute.hpp"
#include "relay/updates/detail/holder.hpp"
#include "relay/updates/detail/key_log.hpp"
#include "relay/updates/detail/walk_guard.hpp"

namespace relay::detail {

template <typename T>
class BufferedTable final : public Holder {
 public:
  using Table = T;

  // Only the entries are copied or moved. A table that is moved from is left as it was made, which
  // takes memory. NOLINTBEGIN(performance-noexcept-move-constructor)
  BufferedTable() = default;
  explicit BufferedTable(std::in_place_t /*tag*/, const auto&... arguments)
      : table_(arguments...) {}
  BufferedTable(const BufferedTable& other) : table_(other.caught_up()) {}
  BufferedTable(BufferedTable&& other) : table_(other.take()) {}
  BufferedTable& operator=(const BufferedTable& other) {
    if (this != &other) caught_up() = other.caught_up();
    return *this;
  }
  BufferedTable& operator=(BufferedTable&& other) {
    caught_up() = other.take();
    return *this;
  }
  // NOLINTEND(performance-noexcept-move-constructor)
  ~BufferedTable() = default;

  /// With all updates applied. Several threads may call this at once. A walk must call it before it
  /// begins, since nothing is applied under one.
  const Table& caught_up() const {
    if (debts_.load(std::memory_order_acquire) != 0) [[unlikely]] {
      settle();
    }
    return table_;
  }
  Table& caught_up() {
    std::as_const(*this).caught_up();
    return table_;
  }
  /// The same, with each value as the program knows it: lists are unpacked into vectors.
  const Table& settled() const {
    if constexpr (requires { table_.unpack(); }) caught_up().unpack();
    return caught_up();
  }
  Table& settled() {
    std::as_const(*this).settled();
    return table_;
  }
  /// For an update that need not wait for the others.
  Table& unsettled() { return table_; }
  const Table& unsettled() const { return table_; }

  /// `chute` is that of the container, and `guard` that of the part, if the table has those.
  void allow_log(std::size_t cap_bytes, Chute* chute = nullptr, WalkGuard* guard = nullptr) {
    chute_ = chute;
    guard_ = guard;
    cap_bytes_ = cap_bytes;
  }
  /// The chute has held updates in place back for a walk.
  void note_held_back() { debts_.fetch_or(held_back, std::memory_order_relaxed); }
  std::size_t peak_log_bytes() const { return peak_log_bytes_ + peak_held_bytes_; }
  /// Of sums that this process holds for other owners.
  void note_held_bytes(std::size_t bytes) { peak_held_bytes_ = std::max(peak_held_bytes_, bytes); }

  template <typename Bulk>
  bool has_log_of() const {
    return log_ && record_bytes_ == Bulk::record_bytes;
  }

  /// Takes as many of the first updates as can wait and are worth the wait, and returns how many.
  /// `bulk` is a BulkApply or a BulkAppend. It says which can wait, and a copy of it applies them.
  /// The batch is not empty, and there is no log of another kind.
  template <typename Bulk>
  [[gnu::noinline]] std::size_t defer(const auto& batch, const Bulk& bulk) {
    if (!can_wait<Bulk>(batch[0].item)) return 0;
    std::size_t& arrivals = arrivals_[Bulk::record_bytes == sizeof batch[0].item.local_key ? 0 : 1];
    arrivals += batch.size();
    if (!log_ && !start_log(bulk, arrivals)) return 0;
    const auto lane_of = Bulk::lanes_in(table_);
    for (std::size_t taken = 0;;) {
      const std::size_t first = std::exchange(taken, append<Bulk>(batch, taken));
      bytes_.in += (taken - first) * Bulk::record_bytes;
      if (taken == batch.size() || !can_wait<Bulk>(batch[taken].item)) return taken;
      if (!make_room_in<Bulk>(lane_of(batch[taken].item.local_key))) return taken;
    }
  }

  void begin_phase() override { arrivals_ = {}; }
  bool is_pending() const override { return has_debt(logged); }
  const char* name() const override { return "the buffer of a table"; }
  Count count() const override { return bytes_; }
  bool take_turn(bool is_ending) override {
    if (!is_ending || !is_pending()) return false;
    catch_up();
    return true;
  }

  /// Takes a short step, unless more has arrived since the last call.
  void catch_up() {
    // While others still send, it pays to go on waiting.
    if (std::exchange(arrivals_at_last_turn_, arrivals_) != arrivals_) return;
    if (!log_->empty()) apply_next_lane();
    if (log_->empty()) end_log();
  }

 private:
  /// The lanes' part-filled blocks take this much.
  static constexpr std::size_t least_log_bytes = KeyLog::lanes * KeyLog::block_bytes;

  enum Debt : std::uint8_t { logged = 1, held_back = 2 };

  bool has_debt(Debt debt) const { return (debts_.load(std::memory_order_acquire) & debt) != 0; }
  /// Its partners are the loads of debts_.
  void end_debt(Debt debt) const { debts_.fetch_and(~debt, std::memory_order_release); }

  template <typename Bulk>
  std::size_t most_log_bytes() const {
    return std::min(cap_bytes_, Bulk::most_log_bytes(table_));
  }

  Table take() { return std::exchange(caught_up(), table_.as_made()); }

  template <typename Bulk>
  [[gnu::always_inline]] static bool can_wait(const auto& update) {
    if constexpr (requires { update.erases; }) {
      if (update.erases != 0) return false;
    }
    return Bulk::accepts(update.argument);
  }

  /// Waiting pays only if many more come. So first there must have been some, since the phase began
  /// or the table was last read. Far fewer do if the last log got many.
  template <typename Bulk>
  bool start_log(const Bulk& bulk, std::size_t arrivals) {
    const std::size_t least = Bulk::least_arrivals(table_);
    const bool has_paid = last_log_bytes_ / Bulk::record_bytes >= least;
    if (most_log_bytes<Bulk>() < least_log_bytes || arrivals < (has_paid ? least / 16 : least))
      return false;
    apply_lane_ = [this, bulk = bulk](std::size_t lane) mutable {
      bulk.apply_lane(table_, *log_, lane);
    };
    record_bytes_ = Bulk::record_bytes;
    runs_programs_code_ = Bulk::runs_programs_code;
    log_.emplace(Bulk::record_bytes);
    debts_.fetch_or(logged, std::memory_order_relaxed);
    return true;
  }

  void end_log() const {
    bytes_.out += last_log_bytes_ = log_->popped_bytes();
    log_.reset();
    arrivals_ = {};
    end_debt(logged);
  }

  /// Stops at an update that can't wait or whose lane has no room, and returns its index.
  /// A store that misses the cache holds up all later ones, and a prefetch does not. So some
  /// updates first get their places, and are stored when those have been fetched.
  template <typename Bulk>
  [[gnu::noinline]] std::size_t append(const auto& arrivals, std::size_t first) {
    // A copy, which the stores below can't alias.
    const auto batch = arrivals;
    const auto lane_of = Bulk::lanes_in(table_);
    std::byte** const ends = log_->ends();
    std::array<std::byte*, 128> places;
    while (first < batch.size()) {
      const std::size_t most = std::min(places.size(), batch.size() - first);
      std::size_t count = 0;
      for (; count < most; ++count) {
        const auto update = batch[first + count].item;
        std::byte*& end = ends[lane_of(update.local_key)];
        std::byte* const place = end;
        if (!can_wait<Bulk>(update) || !KeyLog::has_room(place)) [[unlikely]]
          break;
        __builtin_prefetch(place, /*for writing*/ 1);
        end = place + Bulk::record_bytes;
        places[count] = place;
      }
#pragma GCC unroll 4
      for (std::size_t index = 0; index < count; ++index) {
        const auto update = batch[first + index].item;
        Bulk::write(places[index], update.local_key, update.argument);
        __builtin_prefetch(places[index] + Bulk::record_bytes, /*for writing*/ 0, 2);
      }
      first += count;
      if (count < most) break;
    }
    return first;
  }

  template <typename Bulk>
  bool make_room_in(std::size_t lane) {
    while (!log_->extend(lane, most_log_bytes<Bulk>())) {
      if (log_->empty()) return false;
      apply_next_lane();
    }
    peak_log_bytes_ = std::max(peak_log_bytes_, log_->pool_bytes());
    return true;
  }

  [[gnu::noinline]] void apply_next_lane() const {
    std::optional<WalkGuard::Applying> applying;
    if (guard_ != nullptr) applying.emplace(*guard_);
    is_applying_ = true;
    try {
      apply_lane_(log_->next_turn());
    } catch (...) {
      is_applying_ = false;
      throw;
    }
    is_applying_ = false;
  }

  /// This makes a read a write, so it fails the phase if another thread is in a call.
  [[gnu::noinline]] void settle() const {
    if (!is_pending() && (guard_ == nullptr || guard_->is_walked())) return;
    const std::scoped_lock lock{readers_};
    if (has_debt(held_back) && !guard_->is_in_use()) {
      chute_->apply_held_back();
      end_debt(held_back);
    }
    if (!is_pending()) return;
    if (chute_ == nullptr) return apply_log();
    const ThreadGuard::Entry entry{chute_->thread_guard()};
    if (!entry || is_applying_) return;
    chute_->await_appliers();
    if (!runs_programs_code_) return apply_log();
    chute_->run_as_operation([this] { apply_log(); });
  }

  void apply_log() const {
    const OwnWork own;
    while (!log_->empty()) apply_next_lane();
    end_log();
  }

  mutable Table table_;
  mutable std::optional<KeyLog> log_;
  /// The bits of each Debt, for readers without the lock.
  mutable std::atomic<std::uint8_t> debts_ = 0;
  /// An operation may read its own part.
  mutable std::recursive_mutex readers_;
  mutable bool is_applying_ = false;
  // Of the log's kind.
  std::function<void(std::size_t lane)> apply_lane_;
  std::size_t record_bytes_ = 0;
  bool runs_programs_code_ = false;
  /// Of updates that a log would hold as bare keys, and of the others.
  mutable std::array<std::size_t, 2> arrivals_{};
  /// What went into logs, and what came out of those that have ended.
  mutable Count bytes_;
  mutable std::size_t last_log_bytes_ = 0;
  std::array<std::size_t, 2> arrivals_at_last_turn_{};
  std::size_t cap_bytes_ = 0;
  std::size_t peak_log_bytes_ = 0;
  std::size_t peak_held_bytes_ = 0;
  Chute* chute_ = nullptr;
  WalkGuard* guard_ = nullptr;
};

}  // namespace relay::detail
