// Adds 1 to many keys of a large table that fall in few segments. Those are in the cache, so what
// costs is instructions and branches. A key takes the same path whether it is new or not.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <type_traits>

#if defined(__SSE2__)
#include <emmintrin.h>
#endif

#include "relay/updates/detail/hash_table.hpp"
#include "relay/updates/detail/key_log.hpp"
#include "relay/updates/detail/work_flag.hpp"

namespace relay::detail {

/// A longer key takes more room in the log than waiting saves.
template <typename Key, typename Value>
inline constexpr bool is_countable =
    std::integral<Value> && !std::same_as<Value, bool> && sizeof(Value) <= 8 && sizeof(Key) <= 32;

/// Signed counts wrap too.
template <typename Value>
[[gnu::always_inline]] inline void add_one(Value& value) {
  value = static_cast<Value>(static_cast<std::make_unsigned_t<Value>>(value) + 1U);
}

template <KeyType Key, typename Value>
class BulkCount {
 public:
  using Table = HashTable<Key, Value>;

  // What a BufferedTable asks for.
  static constexpr std::size_t record_bytes = sizeof(Key);
  static std::size_t most_log_bytes(const Table& table) { return table.memory_bytes() / 2; }
  /// One for every other line of the table. A smaller table is too near the cache to gain.
  static std::size_t least_arrivals(const Table& table) {
    constexpr std::size_t least_table_bytes = std::size_t{24} << 20;
    return table.memory_bytes() < least_table_bytes ? SIZE_MAX : table.memory_bytes() / 128;
  }
  [[gnu::always_inline]] static bool accepts(Value amount) { return amount == 1; }
  static auto lanes_in(const Table& table) {
    return
        [prefix_of = table.prefixes()](const Key& key) { return prefix_of(key) % KeyLog::lanes; };
  }
  [[gnu::always_inline]] static void write(std::byte* record, const Key& key, Value /*one*/) {
    std::memcpy(record, &key, sizeof key);
  }
  /// If the table gets no memory, the log keeps just the keys that were not counted.
  static void apply_lane(Table& table, KeyLog& log, std::size_t lane, WorkFlag flag) {
    BulkCount count{table, std::countr_zero(KeyLog::lanes)};
    while (log.has_keys_in(lane)) {
      log.pop(lane, count.add(log.front(lane), log.second_block(lane)));
      flag.raise();
    }
  }

  /// For keys whose prefixes are alike in the lowest `common_bits`.
  BulkCount(Table& table, int common_bits) : table_(table), common_bits_(common_bits) {}

  /// Counts the first of these keys and returns their size, or splits a segment and returns 0.
  /// If it throws, it has counted none. `upcoming` is null, or where a later call's keys start.
  std::size_t add(std::span<const std::byte> keys, const std::byte* upcoming) {
    const std::size_t first = table_.segment_of(table_.hash_of(key_at(keys, 0)));
    Segment& segment = table_.segments_[first];
    if (segment.used > segment.limit) {
      table_.split(first);
      return 0;
    }
    keys = keys.first(std::min(keys.size(), most_keys * sizeof(Key)));
    if (upcoming == nullptr) upcoming = keys.data();
    return segment.depth <= common_bits_ ? add_to<true>(segment, keys, upcoming)
                                         : add_to<false>(segment, keys, upcoming);
  }

 private:
  using Slot = typename Table::Slot;
  using Segment = typename Table::Segment;

  /// A segment may get this many entries more than its limit, and still has free slots.
  static constexpr std::size_t most_keys = 512;
  static constexpr std::size_t lead_keys = 16;

  [[gnu::always_inline]] static Key key_at(std::span<const std::byte> keys, std::size_t index) {
    std::array<std::byte, sizeof(Key)> bytes;
    std::memcpy(bytes.data(), keys.data() + index * sizeof(Key), sizeof(Key));
    return std::bit_cast<Key>(bytes);
  }

  /// A bit for each slot of the bucket that has the key or is free.
  [[gnu::always_inline]] static unsigned places_for(const Key& key, const Slot* bucket) {
#if defined(__SSE2__)
    if constexpr (sizeof(Key) == 8 && sizeof(Slot) == 16) {
      const auto slot = [bucket](int index) {
        return _mm_loadu_ps(reinterpret_cast<const float*>(bucket + index));
      };
      const __m128 front = _mm_movelh_ps(slot(0), slot(1));
      const __m128 back = _mm_movelh_ps(slot(2), slot(3));
      const __m128i lows = _mm_castps_si128(_mm_shuffle_ps(front, back, 0x88));
      const __m128i highs = _mm_castps_si128(_mm_shuffle_ps(front, back, 0xdd));
      const __m128i wanted = _mm_cvtsi64_si128(std::bit_cast<long long>(key));
      const __m128i same = _mm_cmpeq_epi32(lows, _mm_shuffle_epi32(wanted, 0x00)) &
                           _mm_cmpeq_epi32(highs, _mm_shuffle_epi32(wanted, 0x55));
      const __m128i free = _mm_cmpeq_epi32(lows | highs, _mm_setzero_si128());
      return _mm_movemask_ps(_mm_castsi128_ps(same | free));
    }
#endif
    unsigned places = 0;
#pragma GCC unroll 4
    for (std::size_t index = 0; index < Table::bucket_slots; ++index) {
      const Key& held = bucket[index].key;
      places |= (unsigned{is_same_key(held, key)} | unsigned{Table::is_free(held)}) << index;
    }
    return places;
  }

  /// Where all keys are of the first one's segment, neither loop has to ask the directory.
  /// Otherwise it stops at a key whose segment must split.
  template <bool IsOneSegment>
  [[gnu::noinline]] std::size_t add_to(Segment& first, std::span<const std::byte> keys,
                                       const std::byte* upcoming) {
    std::array<Slot*, most_keys + lead_keys> buckets;
    std::array<Segment*, IsOneSegment ? 0 : most_keys> segments;
    const std::uint64_t multiplier = table_.multiplier_;
    Segment only = first;
    std::size_t count = 0;
    for (; count < keys.size() / sizeof(Key); ++count) {
      const auto hash = hash_key_secretly(key_at(keys, count), multiplier);
      Segment& segment = IsOneSegment ? only : table_.segments_[table_.segment_of(hash)];
      if constexpr (!IsOneSegment) {
        if (segment.used > segment.limit) break;
        segments[count] = &segment;
      }
      buckets[count] = segment.slots + Table::first_slot_among(Table::most_slots, hash);
      __builtin_prefetch(upcoming + count * sizeof(Key));
    }
    std::fill_n(&buckets[count], lead_keys, buckets.front());
    for (std::size_t index = 0; index < lead_keys; ++index) Table::prefetch(buckets[index]);
    for (std::size_t index = 0; index < count; ++index) {
      Table::prefetch(buckets[index + lead_keys]);
      if constexpr (IsOneSegment) {
        add_from(buckets[index], only, key_at(keys, index));
      } else {
        add_from(buckets[index], *segments[index], key_at(keys, index));
      }
    }
    if constexpr (IsOneSegment) first = only;
    return count * sizeof(Key);
  }

  [[gnu::always_inline]] void add_from(Slot* bucket, Segment& segment, const Key key) {
    if (Table::is_free(key)) [[unlikely]] {
      auto& value = table_.value_of_free_key_;
      return add_one(value ? *value : value.emplace());
    }
    unsigned places = places_for(key, bucket);
    while (places == 0) [[unlikely]] {
        bucket += Table::bucket_slots;
        if (bucket == segment.slots + Table::most_slots) bucket = segment.slots;
        places = places_for(key, bucket);
      }
    Slot& slot = bucket[static_cast<unsigned>(std::countr_zero(places))];
    segment.used += Table::is_free(slot.key) ? 1 : 0;
    slot.key = key;
    add_one(slot.value);
  }

  Table& table_;
  int common_bits_;
};

}  // namespace relay::detail
