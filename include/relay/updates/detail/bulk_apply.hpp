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

#include "relay/updates/detail/hash_table.hpp"
#include "relay/updates/detail/key_log.hpp"
#include "relay/updates/detail/word_search.hpp"
#include "relay/updates/detail/work_flag.hpp"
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
      : operation_(operation), initial_(initial), widest_(widest) {}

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
  void apply_lane(Table& table, KeyLog& log, std::size_t lane, WorkFlag flag) {
    look_past(table, lane);
    while (log.has_keys_in(lane)) {
      Segment& segment = table.segments_[table.directory_[lane & table.directory_mask_]];
      const std::span<const std::byte> records = log.front(lane);
      const std::byte* const upcoming = log.second_block(lane);
      Batch batch{records, upcoming != nullptr ? upcoming : records.data(), flag};
      batch.upcoming_slots = take_upcoming_slots(records);
      const bool is_one_segment = std::size_t{1} << segment.depth <= KeyLog::lanes;
      is_one_segment ? find_homes(table, segment, batch) : find_homes(table, batch);
      if (batch.count == 0) continue;
      // First, so that none is applied twice if the operation throws. They stay where they are.
      log.pop(lane, batch.count * record_bytes);
      if (is_one_segment) {
        apply(table, batch, [&](std::size_t /*index*/) -> Segment& { return segment; });
      } else {
        apply(table, batch, [&](std::size_t index) -> Segment& { return *batch.segments[index]; });
      }
      flag.raise();
    }
  }

 private:
  using Slot = typename Table::Slot;
  using Segment = typename Table::Segment;

  /// A segment may get this many entries more than its limit, and still has free slots.
  static constexpr std::size_t most_records = WordBatch::most_records;
  static constexpr std::size_t lead = WordBatch::lead;
  static constexpr bool may_drop = OperationReturns<Operation, Fate, Key, Value, Argument>;
  /// An erasure would move the entries that a search has found.
  static constexpr bool can_search = sizeof(Key) == sizeof(std::uint64_t) && !may_drop;

  /// Its arrays are left unset. NOLINTNEXTLINE(*-member-init)
  struct Batch : WordBatch {
    Batch(std::span<const std::byte> bytes, const std::byte* upcoming, WorkFlag work_flag)
        : WordBatch{bytes.data(),
                    BulkApply::record_bytes,
                    std::min(most_records, bytes.size() / BulkApply::record_bytes),
                    nullptr,
                    upcoming,
                    nullptr},
          flag(work_flag) {
      places = room.data();
      nowhere.fill(UINT64_MAX);
    }

    [[gnu::always_inline]] const std::byte* record(std::size_t index) const {
      return records + index * BulkApply::record_bytes;
    }

    WorkFlag flag;
    std::array<void*, most_records + lead> room;
    /// Only if they differ.
    std::array<Segment*, most_records> segments;
    /// Slots that are not free.
    std::array<std::uint64_t, 4 * sizeof(Slot) / sizeof(std::uint64_t) + 1> nowhere;
  };

  /// While one segment is worked on, that of the lanes which follow it is fetched in order.
  void look_past(const Table& table, std::size_t lane) {
    const std::size_t current = table.directory_[lane & table.directory_mask_];
    if (std::exchange(current_segment_, current) == current) return;
    const std::size_t prefixes = std::size_t{1} << table.segments_[current].depth;
    upcoming_slots_ = {};
    if (prefixes > KeyLog::lanes) return;
    const std::size_t next = KeyLog::lane_after(lane % prefixes, prefixes) & table.directory_mask_;
    upcoming_slots_ = std::as_bytes(table.slots_of(table.segments_[table.directory_[next]]));
  }

  const std::byte* take_upcoming_slots(std::span<const std::byte> records) {
    if (upcoming_slots_.size() < records.size()) return records.data();
    return std::exchange(upcoming_slots_, upcoming_slots_.subspan(records.size())).data();
  }

  /// For keys of one segment. If that is full, it is split instead, and the batch is empty.
  void find_homes(Table& table, Segment& segment, Batch& batch) const {
    if (segment.used > segment.limit) {
      batch.count = 0;
      return table.split(&segment - table.segments_.data());
    }
    if (const WordSearch* const search = can_search ? word_search(widest_) : nullptr) {
      return search->find_homes(
          batch, {table.multiplier_, reinterpret_cast<std::byte*>(segment.slots),
                  Table::most_slots / Table::bucket_slots - 1, Table::bucket_slots * sizeof(Slot),
                  batch.nowhere.data()});
    }
    Slot* const slots = segment.slots;
    for (std::size_t index = 0, count = batch.count; index < count; ++index) {
      const auto hash = table.hash_of(read_unaligned<Key>(batch.record(index)));
      batch.room[index] = slots + Table::first_slot_among(Table::most_slots, hash);
    }
  }

  /// The batch ends before the first key whose segment is full. If it is then empty, that is split.
  static void find_homes(Table& table, Batch& batch) {
    for (std::size_t index = 0; index < batch.count; ++index) {
      const auto key = read_unaligned<Key>(batch.record(index));
      const auto hash = table.hash_of(key);
      Segment& segment = table.segments_[table.segment_of(hash)];
      if (segment.used > segment.limit) [[unlikely]] {
        batch.count = index;
        if (index == 0) table.split(table.segment_of(hash));
        return;
      }
      batch.segments[index] = &segment;
      void* const home = segment.slots + Table::first_slot_among(Table::most_slots, hash);
      batch.room[index] = Table::is_free(key) ? batch.nowhere.data() : home;
    }
  }

  [[gnu::noinline]] void apply(Table& table, Batch& batch, auto segment_of) {
    std::fill_n(&batch.room[batch.count], lead, batch.room.front());
    for (std::size_t index = 0; index < lead; ++index) Table::prefetch(batch.room[index]);
    const WordSearch* const search = can_search && !is_mostly_new_ ? word_search(widest_) : nullptr;
    const std::size_t inserted = search != nullptr
                                     ? apply_in_passes(*search, table, batch, segment_of)
                                     : apply_one_by_one(table, batch, segment_of);
    is_mostly_new_ = 3 * inserted > batch.count;
  }

  /// A key takes the same path whether it is new or not. Returns how many were.
  std::size_t apply_one_by_one(Table& table, const Batch& batch, auto segment_of) {
    const WordBatch words = batch;
    std::size_t inserted = 0;
    for (std::size_t index = 0; index < words.count; ++index) {
      Table::prefetch(words.places[index + lead]);
      __builtin_prefetch(words.upcoming_records + index * record_bytes, /*for writing*/ 0, 2);
      __builtin_prefetch(words.upcoming_slots + index * record_bytes, /*for writing*/ 0, 2);
      const std::byte* const record = words.records + index * record_bytes;
      const auto key = read_unaligned<Key>(record);
      Value& value = claim(table, segment_of(index), words.places[index], key, inserted);
      if constexpr (may_drop) {
        if (operate_on(value, record, batch.flag) == Fate::drop) table.erase(key);
      } else {
        operate_on(value, record, batch.flag);
      }
    }
    return inserted;
  }

  /// The search leaves over only the keys that are new, or far from home.
  std::size_t apply_in_passes(const WordSearch& search, Table& table, Batch& batch,
                              auto segment_of) {
    constexpr bool search_adds = AddsOne && sizeof(Slot) == 2 * sizeof(std::uint64_t);
    // A home is never in a segment's last bucket.
    constexpr std::size_t slots_in_reach = std::min<std::size_t>(2 * Table::bucket_slots, 4);
    std::array<std::uint32_t, most_records + lead> misses;
    const std::size_t missed =
        search_adds ? search.add_ones(batch, misses.data())
                    : search.find_slots(batch, sizeof(Slot), slots_in_reach, misses.data());
    std::size_t inserted = 0;
    for (const std::uint32_t index : std::span{misses}.first(missed)) {
      const auto key = read_unaligned<Key>(batch.record(index));
      Value& value = claim(table, segment_of(index), batch.room[index], key, inserted);
      if constexpr (search_adds) operate_on(value, batch.record(index), batch.flag);
    }
    if constexpr (!search_adds) {
      const WordBatch words = batch;
      const WorkFlag flag = batch.flag;
      for (std::size_t index = 0; index < words.count; ++index) {
        const bool is_aside = words.places[index] == batch.nowhere.data();
        operate_on(
            is_aside ? *table.value_of_free_key_ : static_cast<Slot*>(words.places[index])->value,
            words.records + index * record_bytes, flag);
      }
    }
    return inserted;
  }

  /// Finds or inserts the key, and moves its place on from its home to its slot.
  [[gnu::always_inline]] Value& claim(Table& table, Segment& segment, void*& place, const Key& key,
                                      std::size_t& inserted) const {
    if (Table::is_free(key)) [[unlikely]] {
      if (!table.value_of_free_key_) initial_.start(table.value_of_free_key_.emplace());
      return *table.value_of_free_key_;
    }
    auto* bucket = static_cast<Slot*>(place);
    unsigned places = Table::places_for(key, bucket);
    while (places == 0) [[unlikely]] {
        bucket += Table::bucket_slots;
        if (bucket == segment.slots + Table::most_slots) bucket = segment.slots;
        places = Table::places_for(key, bucket);
      }
    Slot& slot = bucket[static_cast<unsigned>(std::countr_zero(places))];
    const bool is_new = Table::is_free(slot.key);
    segment.used += is_new ? 1 : 0;
    inserted += is_new ? 1 : 0;
    slot.key = key;
    if (initial_.is_given() && is_new) initial_.start(slot.value);
    place = &slot;
    return slot.value;
  }

  [[gnu::always_inline]] auto operate_on(Value& value, const std::byte* record,
                                         [[maybe_unused]] WorkFlag flag) const {
    // A batch of slow operations may take longer than the pause limit.
    if constexpr (runs_programs_code) flag.raise();
    Argument argument{};
    if constexpr (AddsOne) argument = 1;
    if constexpr (logs_argument) std::memcpy(&argument, record + sizeof(Key), sizeof argument);
    return operate(operation_, read_unaligned<Key>(record), value, argument);
  }

  Operation& operation_;
  const InitialValue<Value>& initial_;
  Vectors widest_;
  /// Then a search would find too few to pay.
  bool is_mostly_new_ = false;
  std::size_t current_segment_ = SIZE_MAX;
  /// What is left to fetch.
  std::span<const std::byte> upcoming_slots_;
};

}  // namespace relay::detail
