// A hash map's table, and the counts that it still owes.
//
// Adding 1 in a table far larger than the cache costs a line read and a line written, for 8 bytes
// of use. So such keys wait in a log, sorted by segment, and a segment then gets several for each
// of its lines at once. Every read sees them applied. See
// journal/142-counts-wait-for-their-segment.md.
#pragma once

#include <algorithm>
#include <atomic>
#include <bit>
#include <concepts>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <mutex>
#include <optional>
#include <utility>

#include "relay/updates/detail/bulk_count.hpp"
#include "relay/updates/detail/deferred_work.hpp"
#include "relay/updates/detail/hash_table.hpp"
#include "relay/updates/detail/key_log.hpp"
#include "relay/updates/detail/work_flag.hpp"

namespace relay::detail {

/// A longer key takes more room in the log than waiting saves.
template <typename Key, typename Value>
inline constexpr bool is_countable =
    std::integral<Value> && !std::same_as<Value, bool> && sizeof(Value) <= 8 && sizeof(Key) <= 32;

template <KeyType Key, typename Value>
class CountingTable final : public DeferredWork {
 public:
  using Table = HashTable<Key, Value>;

  // Only the entries are copied or moved. A table that is moved from is left empty, which takes
  // memory. NOLINTBEGIN(performance-noexcept-move-constructor)
  CountingTable() = default;
  CountingTable(const CountingTable& other) : table_(other.settled()) {}
  CountingTable(CountingTable&& other) : table_(std::exchange(other.settled(), {})) {}
  CountingTable& operator=(const CountingTable& other) {
    if (this != &other) settled() = other.settled();
    return *this;
  }
  CountingTable& operator=(CountingTable&& other) {
    settled() = std::exchange(other.settled(), {});
    return *this;
  }
  // NOLINTEND(performance-noexcept-move-constructor)
  ~CountingTable() = default;

  /// With all counts applied. Several threads may call this at once.
  const Table& settled() const {
    if constexpr (is_countable<Key, Value>) {
      if (is_pending()) [[unlikely]]
        settle();
    }
    return table_;
  }
  Table& settled() {
    std::as_const(*this).settled();
    return table_;
  }
  /// For an addition, which need not wait for the others.
  Table& unsettled() { return table_; }
  const Table& unsettled() const { return table_; }

  void allow_log(std::size_t cap_bytes, WorkFlag flag) {
    cap_bytes_ = cap_bytes;
    flag_ = flag;
  }
  std::size_t peak_log_bytes() const { return peak_log_bytes_; }

  /// Takes as many of the first updates as add 1 and are worth the wait, and returns how many.
  /// The batch is not empty.
  [[gnu::noinline]] std::size_t defer(const auto& batch) {
    if (batch[0].item.argument != 1) return 0;
    arrivals_ += batch.size();
    if (!log_ && !start_log()) return 0;
    const auto prefix_of = BulkCount<Key, Value>::prefixes_in(table_);
    for (std::size_t taken = 0;;) {
      taken = append(batch, taken);
      if (taken == batch.size() || batch[taken].item.argument != 1) return taken;
      if (!make_room_in(prefix_of(batch[taken].item.local_key) % KeyLog::lanes)) return taken;
    }
  }

  void begin_phase() override { arrivals_ = 0; }
  bool is_pending() const override { return is_pending_.load(std::memory_order_acquire); }

  void catch_up() override {
    if constexpr (is_countable<Key, Value>) {
      // While others still send, it pays to go on waiting.
      if (std::exchange(arrivals_at_last_turn_, arrivals_) != arrivals_) return;
      if (!log_->empty()) apply_next_lane();
      if (log_->empty()) end_log();
    }
  }

 private:
  /// The lanes' part-filled blocks take this much. So a table of less than twice that has no log.
  static constexpr std::size_t least_log_bytes = KeyLog::lanes * KeyLog::block_bytes;

  std::size_t most_log_bytes() const { return std::min(cap_bytes_, table_.memory_bytes() / 2); }

  /// Waiting pays only if many more come. So first there must have been one for every other line of
  /// the table, since the phase began or the table was last read.
  bool start_log() {
    if (most_log_bytes() < least_log_bytes || arrivals_ < table_.memory_bytes() / 128) return false;
    log_.emplace(sizeof(Key));
    is_pending_.store(true, std::memory_order_relaxed);
    return true;
  }

  void end_log() const {
    log_.reset();
    arrivals_ = 0;
    // Its partner is the load in is_pending().
    is_pending_.store(false, std::memory_order_release);
  }

  /// Stops at an update that adds another amount or whose lane has no room, and returns its index.
  [[gnu::noinline]] std::size_t append(const auto& arrivals, std::size_t index) {
    // A copy, which the stores below can't alias.
    const auto batch = arrivals;
    const auto prefix_of = BulkCount<Key, Value>::prefixes_in(table_);
    std::byte** const ends = log_->ends();
    for (; index < batch.size(); ++index) {
      const auto update = batch[index].item;
      std::byte*& end = ends[prefix_of(update.local_key) % KeyLog::lanes];
      std::byte* const place = end;
      if (update.argument != 1 || !KeyLog::has_room(place)) [[unlikely]]
        break;
      end = place + sizeof(Key);
      std::memcpy(place, &update.local_key, sizeof(Key));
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

  /// If the table gets no memory, the log keeps just the keys that were not counted.
  [[gnu::noinline]] void apply_next_lane() const {
    const std::size_t lane = log_->next_turn();
    BulkCount<Key, Value> count{table_, std::countr_zero(KeyLog::lanes)};
    while (log_->has_keys_in(lane)) {
      log_->pop(lane, count.add(log_->front(lane), log_->second_block(lane)));
      flag_.raise();
    }
  }

  [[gnu::noinline]] void settle() const {
    const std::scoped_lock lock{readers_};
    if (!is_pending()) return;
    while (!log_->empty()) apply_next_lane();
    end_log();
  }

  mutable Table table_;
  mutable std::optional<KeyLog> log_;
  /// Whether there is a log, for readers without the lock.
  mutable std::atomic<bool> is_pending_ = false;
  mutable std::mutex readers_;
  mutable std::size_t arrivals_ = 0;
  std::size_t arrivals_at_last_turn_ = 0;
  std::size_t cap_bytes_ = 0;
  std::size_t peak_log_bytes_ = 0;
  WorkFlag flag_{nullptr};
};

}  // namespace relay::detail
