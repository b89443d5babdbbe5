// A part's table, and the updates that it still owes.
//
// An update of a table far larger than the cache costs a line read and a line written, for a few
// bytes of use. So updates wait in a log, sorted by their place in the table, and a piece of that
// then gets many at once. Every read sees them applied. See
// journal/142-counts-wait-for-their-segment.md and journal/145-lists-grow-once.md.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <mutex>
#include <optional>
#include <type_traits>
#include <utility>

#include "relay/updates/detail/chute.hpp"
#include "relay/updates/detail/holder.hpp"
#include "relay/updates/detail/key_log.hpp"
#include "relay/updates/detail/work_flag.hpp"

namespace relay::detail {

/// `Bulk` says which updates can wait and applies them: BulkCount, BulkAppend, or void for none.
template <typename Table, typename Bulk>
class BufferedTable final : public Holder {
 public:
  static constexpr bool has_log = !std::is_void_v<Bulk>;

  // Only the entries are copied or moved. A table that is moved from is left as it was made, which
  // takes memory. NOLINTBEGIN(performance-noexcept-move-constructor)
  BufferedTable() = default;
  explicit BufferedTable(std::in_place_t /*tag*/, const auto&... arguments)
      : table_(arguments...) {}
  BufferedTable(const BufferedTable& other) : table_(other.settled()) {}
  BufferedTable(BufferedTable&& other) : table_(other.take()) {}
  BufferedTable& operator=(const BufferedTable& other) {
    if (this != &other) settled() = other.settled();
    return *this;
  }
  BufferedTable& operator=(BufferedTable&& other) {
    settled() = other.take();
    return *this;
  }
  // NOLINTEND(performance-noexcept-move-constructor)
  ~BufferedTable() = default;

  /// With all counts applied. Several threads may call this at once.
  const Table& settled() const {
    if constexpr (has_log) {
      if (is_pending()) [[unlikely]]
        settle();
    }
    return table_;
  }
  Table& settled() {
    std::as_const(*this).settled();
    return table_;
  }
  /// For an update that need not wait for the others.
  Table& unsettled() { return table_; }
  const Table& unsettled() const { return table_; }

  /// `chute` is that of the container, if the table has one.
  void allow_log(std::size_t cap_bytes, WorkFlag flag, const Chute* chute = nullptr) {
    chute_ = chute;
    cap_bytes_ = cap_bytes;
    flag_ = flag;
  }
  std::size_t peak_log_bytes() const { return peak_log_bytes_ + peak_held_bytes_; }
  /// Of sums that this process holds for other owners.
  void note_held_bytes(std::size_t bytes) { peak_held_bytes_ = std::max(peak_held_bytes_, bytes); }

  /// Takes as many of the first updates as can wait and are worth the wait, and returns how many.
  /// The batch is not empty.
  [[gnu::noinline]] std::size_t defer(const auto& batch) {
    if (!can_wait(batch[0].item)) return 0;
    arrivals_ += batch.size();
    if (!log_ && !start_log()) return 0;
    const auto lane_of = Bulk::lanes_in(table_);
    for (std::size_t taken = 0;;) {
      const std::size_t first = std::exchange(taken, append(batch, taken));
      bytes_.in += (taken - first) * Bulk::record_bytes;
      if (taken == batch.size() || !can_wait(batch[taken].item)) return taken;
      if (!make_room_in(lane_of(batch[taken].item.local_key))) return taken;
    }
  }

  void begin_phase() override { arrivals_ = 0; }
  bool is_pending() const override { return is_pending_.load(std::memory_order_acquire); }
  const char* name() const override { return "the buffer of a table"; }
  Count count() const override { return bytes_; }
  bool take_turn(bool is_ending) override {
    if (!is_ending || !is_pending()) return false;
    catch_up();
    return true;
  }

  /// Takes a short step, unless more has arrived since the last call.
  void catch_up() {
    if constexpr (has_log) {
      // While others still send, it pays to go on waiting.
      if (std::exchange(arrivals_at_last_turn_, arrivals_) != arrivals_) return;
      if (!log_->empty()) apply_next_lane();
      if (log_->empty()) end_log();
    }
  }

 private:
  /// The lanes' part-filled blocks take this much.
  static constexpr std::size_t least_log_bytes = KeyLog::lanes * KeyLog::block_bytes;

  std::size_t most_log_bytes() const { return std::min(cap_bytes_, Bulk::most_log_bytes(table_)); }

  Table take() { return std::exchange(settled(), table_.as_made()); }

  [[gnu::always_inline]] static bool can_wait(const auto& update) {
    if constexpr (requires { update.erases; }) {
      if (update.erases != 0) return false;
    }
    return Bulk::accepts(update.argument);
  }

  /// Waiting pays only if many more come. So first there must have been some, since the phase began
  /// or the table was last read.
  bool start_log() {
    if (most_log_bytes() < least_log_bytes || arrivals_ < Bulk::least_arrivals(table_))
      return false;
    log_.emplace(Bulk::record_bytes);
    is_pending_.store(true, std::memory_order_relaxed);
    return true;
  }

  void end_log() const {
    bytes_.out += log_->popped_bytes();
    log_.reset();
    arrivals_ = 0;
    // Its partner is the load in is_pending().
    is_pending_.store(false, std::memory_order_release);
  }

  /// Stops at an update that can't wait or whose lane has no room, and returns its index.
  [[gnu::noinline]] std::size_t append(const auto& arrivals, std::size_t index) {
    // A copy, which the stores below can't alias.
    const auto batch = arrivals;
    const auto lane_of = Bulk::lanes_in(table_);
    std::byte** const ends = log_->ends();
    for (; index < batch.size(); ++index) {
      const auto update = batch[index].item;
      std::byte*& end = ends[lane_of(update.local_key)];
      std::byte* const place = end;
      if (!can_wait(update) || !KeyLog::has_room(place)) [[unlikely]]
        break;
      end = place + Bulk::record_bytes;
      Bulk::write(place, update.local_key, update.argument);
      __builtin_prefetch(place + 64, /*for writing*/ 1, 2);
    }
    return index;
  }

  bool make_room_in(std::size_t lane) {
    while (!log_->extend(lane, most_log_bytes())) {
      if (log_->empty()) return false;
      apply_next_lane();
    }
    peak_log_bytes_ = std::max(peak_log_bytes_, log_->pool_bytes());
    return true;
  }

  [[gnu::noinline]] void apply_next_lane() const {
    Bulk::apply_lane(table_, *log_, log_->next_turn(), flag_);
  }

  /// This makes a read a write, so it fails the phase if another thread is in a call.
  [[gnu::noinline]] void settle() const {
    const std::scoped_lock lock{readers_};
    if (!is_pending()) return;
    if (chute_ == nullptr) return apply_log();
    if (const ThreadGuard::Entry entry{chute_->thread_guard()}) {
      chute_->await_appliers();
      apply_log();
    }
  }

  void apply_log() const {
    while (!log_->empty()) apply_next_lane();
    end_log();
  }

  mutable Table table_;
  mutable std::optional<KeyLog> log_;
  /// Whether there is a log, for readers without the lock.
  mutable std::atomic<bool> is_pending_ = false;
  mutable std::mutex readers_;
  mutable std::size_t arrivals_ = 0;
  /// What went into logs, and what came out of those that have ended.
  mutable Count bytes_;
  std::size_t arrivals_at_last_turn_ = 0;
  std::size_t cap_bytes_ = 0;
  std::size_t peak_log_bytes_ = 0;
  std::size_t peak_held_bytes_ = 0;
  WorkFlag flag_{nullptr};
  const Chute* chute_ = nullptr;
};

}  // namespace relay::detail
