// Applies any operation to many keys of a large hash table that fall in few segments. Those are in
// the cache, so what costs is instructions and branches. The updates of each key keep their order.
// See journal/1851-one-path-for-updates.md.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <type_traits>
#include <vector>

#include "relay/updates/detail/hash_table.hpp"
#include "relay/updates/detail/key_log.hpp"
#include "relay/updates/detail/word_search.hpp"
#include "relay/updates/operations.hpp"

namespace relay::detail {

/// Longer records take more room in the log than waiting saves, and the segments of larger slots
/// don't fit the cache.
template <typename Key, typename Value, typename Argument>
inline constexpr bool is_worth_logging = sizeof(Key) + sizeof(Argument) <= 40 &&
                                         sizeof(typename BucketLayout<Key, Value>::Slot) <= 64;

/// With `AddsOne`, the operation adds integers, and a record is a bare key that gets 1.
template <KeyType Key, typename Value, typename Operation, typename Argument, bool AddsOne = false>
class BulkApply {
  static constexpr bool logs_argument = !AddsOne && !std::is_empty_v<Argument>;

 public:
  using Table = HashTable<Key, Value>;

  /// The first two must outlive this.
  BulkApply(Operation& operation, const InitialValue<Value>& initial,
            Vectors widest = Vectors::avx512)
      : operation_(operation),
        initial_(initial),
        search_(has_word_keys ? word_search(widest) : nullptr) {}

  // What a BufferedTable asks for.
  static constexpr std::size_t record_bytes = sizeof(Key) + (logs_argument ? sizeof(Argument) : 0);
  static constexpr bool runs_programs_code = !is_built_in<Plain<Operation>>;
  static std::size_t most_log_bytes(const Table& table) { return table.memory_bytes() / 2; }
  /// One for every other line of the table. A smaller table is too near the cache to gain.
  static std::size_t least_arrivals(const Table& table) {
    constexpr std::size_t least_table_bytes = std::size_t{24} << 20;
    return table.memory_bytes() < least_table_bytes ? SIZE_MAX : table.memory_bytes() / 128;
  }
  [[gnu::always_inline]] static bool accepts([[maybe_unused]] const Argument& argument) {
    if constexpr (AddsOne) return argument == 1;
    return true;
  }
  static auto lanes_in(const Table& table) {
    return
        [prefix_of = table.prefixes()](const Key& key) { return prefix_of(key) % KeyLog::lanes; };
  }
  [[gnu::always_inline]] static void write(std::byte* record, const Key& key,
                                           [[maybe_unused]] const Argument& argument) {
    std::memcpy(record, &key, sizeof key);
    if constexpr (logs_argument) std::memcpy(record + sizeof key, &argument, sizeof argument);
  }

  /// If the table gets no memory, the log keeps just the updates that were not applied.
  void apply_lane(Table& table, KeyLog& log, std::size_t lane) {
    list_segments(table, lane);
    look_past(table, lane);
    while (log.has_keys_in(lane)) {
      split_full_segments(table, lane);
      const std::span<const std::byte> records = log.front(lane);
      const std::byte* const upcoming = log.second_block(lane);
      Batch batch{records, upcoming != nullptr ? upcoming : records.data()};
      batch.upcoming_slots = take_upcoming_slots(table, records);
      // First, so that none is applied twice if the operation throws. They stay where they are.
      log.pop(lane, batch.count * record_bytes);
      find_homes(table, batch);
      apply(table, batch);
    }
  }

 private:
  using Slot = typename Table::Slot;
  using Segment = typename Table::Segment;

  /// A segment may get this many entries more than its limit, and still has free slots.
  static constexpr std::size_t most_records = WordBatch::most_records;
  static constexpr std::size_t lead = WordBatch::lead;
  static constexpr bool may_drop = OperationReturns<Operation, Fate, Key, Value, Argument>;
  static constexpr bool has_word_keys = sizeof(Key) == sizeof(std::uint64_t);
  /// More than that many segments, and as many after them, don't fit a core's cache.
  static constexpr std::size_t most_segments_ahead = 4;
  static_assert(std::size_t{1} << (WordLane::first_bit - 32) == KeyLog::lanes);

  /// Its arrays are left unset. NOLINTNEXTLINE(*-member-init)
  struct Batch : WordBatch {
    Batch(std::span<const std::byte> bytes, const std::byte* upcoming)
        : WordBatch{bytes.data(),
                    BulkApply::record_bytes,
                    std::min(most_records, bytes.size() / BulkApply::record_bytes),
                    nullptr,
                    upcoming,
                    nullptr} {
      places = room.data();
      nowhere.fill(UINT64_MAX);
    }

    [[gnu::always_inline]] const std::byte* record(std::size_t index) const {
      return records + index * BulkApply::record_bytes;
    }

    std::array<void*, most_records + lead> room;
    /// Slots that are not free.
    std::array<std::uint64_t, 4 * sizeof(Slot) / sizeof(std::uint64_t) + 1> nowhere;
  };

  void list_segments(Table& table, std::size_t lane) {
    segments_.clear();
    first_slots_.clear();
    for (std::size_t entry = lane & table.directory_mask_; entry < table.directory_.size();
         entry += KeyLog::lanes) {
      segments_.push_back(&table.segments_[table.directory_[entry]]);
      first_slots_.push_back(segments_.back()->slots);
    }
  }

  [[gnu::always_inline]] std::size_t index_of(std::uint64_t hash) const {
    return hash >> WordLane::first_bit & (segments_.size() - 1);
  }

  [[gnu::always_inline]] Segment& segment_of(const Table& table, const Key& key) const {
    return *segments_[index_of(table.hash_of(key))];
  }

  void split_full_segments(Table& table, std::size_t lane) {
    const auto is_full = [](const Segment* segment) { return segment->used > segment->limit; };
    for (auto full = std::ranges::find_if(segments_, is_full); full != segments_.end();
         full = std::ranges::find_if(segments_, is_full)) {
      table.split(*full - table.segments_.data());
      list_segments(table, lane);
    }
  }

  /// While one lane's segments are worked on, the next ones are fetched in order.
  void look_past(const Table& table, std::size_t lane) {
    const std::size_t current = segments_.front() - table.segments_.data();
    if (std::exchange(current_segment_, current) == current) return;
    const std::size_t lanes = std::min(std::size_t{1} << segments_.front()->depth, KeyLog::lanes);
    upcoming_slots_ = {};
    upcoming_entry_ = segments_.size() > most_segments_ahead
                          ? SIZE_MAX
                          : KeyLog::lane_after(lane % lanes, lanes) & table.directory_mask_;
  }

  /// As many bytes as the records have.
  const std::byte* take_upcoming_slots(const Table& table, std::span<const std::byte> records) {
    for (; upcoming_slots_.size() < records.size(); upcoming_entry_ += KeyLog::lanes) {
      if (upcoming_entry_ >= table.directory_.size()) return records.data();
      const Segment& segment = table.segments_[table.directory_[upcoming_entry_]];
      const bool is_repeated =
          upcoming_entry_ >= KeyLog::lanes && segment.prefix != upcoming_entry_;
      if (!is_repeated) upcoming_slots_ = std::as_bytes(table.slots_of(segment));
    }
    return std::exchange(upcoming_slots_, upcoming_slots_.subspan(records.size())).data();
  }

  void find_homes(const Table& table, Batch& batch) const {
    if (search_ != nullptr) {
      return search_->find_homes(
          batch, {table.multiplier_, first_slots_, Table::most_slots / Table::bucket_slots - 1,
                  Table::bucket_slots * sizeof(Slot), batch.nowhere.data()});
    }
    for (std::size_t index = 0, count = batch.count; index < count; ++index) {
      __builtin_prefetch(batch.upcoming_records + index * record_bytes, /*for writing*/ 0, 2);
      const std::uint64_t hash = table.hash_of(read_unaligned<Key>(batch.record(index)));
      batch.room[index] = static_cast<Slot*>(first_slots_[index_of(hash)]) +
                          Table::first_slot_among(Table::most_slots, hash);
    }
  }

  [[gnu::noinline]] void apply(Table& table, Batch& batch) {
    std::fill_n(&batch.room[batch.count], lead, batch.room.front());
    for (std::size_t index = 0; index < lead; ++index) Table::prefetch(batch.room[index]);
    // An erasure would move the entries that a search has found.
    if constexpr (has_word_keys && !may_drop) {
      if (search_ != nullptr) return apply_in_passes(table, batch);
    }
    apply_one_by_one(table, batch);
  }

  void apply_one_by_one(Table& table, const Batch& batch) const {
    const WordBatch words = batch;
    for (std::size_t index = 0; index < words.count; ++index) {
      Table::prefetch(words.places[index + lead]);
      __builtin_prefetch(words.upcoming_slots + index * record_bytes, /*for writing*/ 0, 2);
      const std::byte* const record = words.records + index * record_bytes;
      const auto key = read_unaligned<Key>(record);
      Value& value = claim(table, words.places[index], key);
      if constexpr (may_drop) {
        if (operate_on(value, record) == Fate::drop) table.erase(key);
      } else {
        operate_on(value, record);
      }
    }
  }

  /// The search leaves over only the keys that lie far from home.
  void apply_in_passes(Table& table, Batch& batch) {
    constexpr bool search_adds = AddsOne && sizeof(Slot) == 2 * sizeof(std::uint64_t);
    // A home is never in a segment's last bucket.
    constexpr std::size_t slots_in_reach = std::min<std::size_t>(2 * Table::bucket_slots, 4);
    batch.has_many_new_keys = had_many_new_keys_;
    const Claims claims = search_adds ? search_->add_ones(batch)
                                      : search_->claim_slots(batch, sizeof(Slot), slots_in_reach);
    had_many_new_keys_ = 4 * claims.inserted.size() > batch.count;
    note_insertions<search_adds>(table, batch, claims.inserted);
    claims.missed.for_each([&](std::size_t index) {
      Table::prefetch(static_cast<Slot*>(batch.room[index]) + slots_in_reach);
    });
    claims.missed.for_each([&](std::size_t index) {
      Value& value = claim(table, batch.room[index], read_unaligned<Key>(batch.record(index)));
      if constexpr (search_adds) operate_on(value, batch.record(index));
    });
    if constexpr (!search_adds) {
      // Two loops, since the usual batch has no free key.
      if (table.value_of_free_key_) {
        return operate_on_all(batch, [&table, &batch](void* place) -> Value& {
          if (place == batch.nowhere.data()) return *table.value_of_free_key_;
          return static_cast<Slot*>(place)->value;
        });
      }
      operate_on_all(batch, [](void* place) -> Value& { return static_cast<Slot*>(place)->value; });
    }
  }

  [[gnu::always_inline]] void operate_on_all(const WordBatch words, auto value_at) const {
    // So many records take no more than a line, and share a prefetch.
    constexpr std::size_t group = record_bytes <= 16 ? 4 : 1;
    const auto operate_at = [&](std::size_t index) __attribute__((always_inline)) {
      operate_on(value_at(words.places[index]), words.records + index * record_bytes);
    };
    std::size_t first = 0;
    for (; first + group <= words.count; first += group) {
      __builtin_prefetch(words.upcoming_slots + first * record_bytes, /*for writing*/ 0, 2);
#pragma GCC unroll 4
      for (std::size_t step = 0; step < group; ++step) operate_at(first + step);
    }
    for (; first < words.count; ++first) operate_at(first);
  }

  template <bool HaveBeenAddedTo>
  void note_insertions(Table& table, const Batch& batch, const RecordSet& inserted) const {
    table.counts_.front().entries += inserted.size();
    if (segments_.size() == 1) {
      segments_.front()->used += inserted.size();
    } else {
      inserted.for_each([&](std::size_t index) {
        ++segment_of(table, read_unaligned<Key>(batch.record(index))).used;
      });
    }
    if (!initial_.is_given()) return;
    inserted.for_each([&](std::size_t index) {
      if constexpr (HaveBeenAddedTo) {
        Add{}(table.find_or_insert(read_unaligned<Key>(batch.record(index))), initial_.given());
      } else {
        initial_.start(static_cast<Slot*>(batch.room[index])->value);
      }
    });
  }

  /// Finds or inserts the key, on the same path, and moves its place on from its home to its slot.
  [[gnu::always_inline]] Value& claim(Table& table, void*& place, const Key& key) const {
    if (Table::is_free(key)) [[unlikely]] {
      if (!table.value_of_free_key_) initial_.start(table.value_of_free_key_.emplace());
      return *table.value_of_free_key_;
    }
    Segment& segment = segments_.size() == 1 ? *segments_.front() : segment_of(table, key);
    auto* bucket = static_cast<Slot*>(place);
    unsigned places = Table::places_for(key, bucket);
    while (places == 0) {
      bucket += Table::bucket_slots;
      if (bucket == segment.slots + Table::most_slots) bucket = segment.slots;
      places = Table::places_for(key, bucket);
    }
    Slot& slot = bucket[static_cast<unsigned>(std::countr_zero(places))];
    const bool is_new = Table::is_free(slot.key);
    segment.used += is_new ? 1 : 0;
    table.counts_.front().entries += is_new ? 1 : 0;
    slot.key = key;
    if (initial_.is_given() && is_new) initial_.start(slot.value);
    place = &slot;
    return slot.value;
  }

  [[gnu::always_inline]] auto operate_on(Value& value, const std::byte* record) const {
    Argument argument{};
    if constexpr (AddsOne) argument = 1;
    if constexpr (logs_argument) std::memcpy(&argument, record + sizeof(Key), sizeof argument);
    return operate(operation_, read_unaligned<Key>(record), value, argument);
  }

  Operation& operation_;
  const InitialValue<Value>& initial_;
  /// Null unless the keys are words, and the processor has vectors.
  const WordSearch* search_;
  bool had_many_new_keys_ = false;
  /// The directory's entries for the lane, and the same as a WordLane has them.
  std::vector<Segment*> segments_;
  std::vector<void*> first_slots_;
  std::size_t current_segment_ = SIZE_MAX;
  /// What is left to fetch: the rest of one segment, and those from an entry of the directory on.
  std::size_t upcoming_entry_ = SIZE_MAX;
  std::span<const std::byte> upcoming_slots_;
};

}  // namespace relay::detail
