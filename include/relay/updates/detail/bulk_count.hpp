// Adds 1 to many keys of a large table that fall in few segments. Those are in the cache, so what
// costs is branches and waiting for addresses. A key takes the same path whether it is new or not,
// in three short loops, none of which has to work out where it stores.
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

namespace relay::detail {

/// Signed counts wrap too.
template <typename Value>
[[gnu::always_inline]] inline void add_one(Value& value) {
  value = static_cast<Value>(static_cast<std::make_unsigned_t<Value>>(value) + 1U);
}

template <KeyType Key, typename Value>
class BulkCount {
 public:
  using Table = HashTable<Key, Value>;

  explicit BulkCount(Table& table) : table_(table) {}

  /// Returns a function of a key, whose lowest bits choose the key's segment.
  static auto prefixes_in(const Table& table) {
    return [multiplier = table.multiplier_](const Key& key) {
      return hash_key_secretly(key, multiplier) >> 32;
    };
  }

  /// Counts the first of these keys and returns their size, or splits a segment and returns 0.
  /// If it throws, it has counted none. `upcoming` is null, or where a later call's keys start.
  std::size_t add(std::span<const std::byte> keys, const std::byte* upcoming) {
    std::size_t done = 0;
    while (done < keys.size()) {
      const auto chunk = keys.subspan(done, std::min(keys.size() - done, chunk_keys * sizeof(Key)));
      const std::size_t count =
          find_buckets(chunk, upcoming == nullptr ? chunk.data() : upcoming + done);
      if (count == 0) break;
      narrow_down(chunk, count);
      count_at_slots(chunk, count);
      done += count * sizeof(Key);
    }
    if (done == 0) table_.split(table_.segment_of(table_.hash_of(key_at(keys, 0))));
    return done;
  }

 private:
  using Slot = typename Table::Slot;
  using Segment = typename Table::Segment;

  /// A segment may get this many entries more than its limit, and still has free slots.
  static constexpr std::size_t chunk_keys = 128;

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

  /// Stops at a key whose segment must split first, and returns its index.
  [[gnu::noinline]] std::size_t find_buckets(std::span<const std::byte> keys,
                                             const std::byte* upcoming) {
    const std::uint64_t multiplier = table_.multiplier_;
    const std::uint32_t* const directory = table_.directory_.data();
    const std::size_t mask = table_.directory_mask_;
    Segment* const segments = table_.segments_.data();
    const std::size_t count = keys.size() / sizeof(Key);
    for (std::size_t index = 0; index < count; ++index) {
      const Key key = key_at(keys, index);
      const auto hash = hash_key_secretly(key, multiplier);
      Segment* segment = segments + directory[(hash >> 32) & mask];
      if (segment->used > segment->limit) [[unlikely]]
        return index;
      Slot* bucket = segment->slots + Table::first_slot_among(Table::most_slots, hash);
      if (Table::is_free(key)) [[unlikely]] {
        count_free_key();
        bucket = idle_bucket_.data();
        segment = &idle_segment_;
      }
      Table::prefetch(bucket);
      __builtin_prefetch(upcoming + index * sizeof(Key));
      slots_[index] = bucket;
      segments_[index] = segment;
    }
    return count;
  }

  void count_free_key() {
    auto& value = table_.value_of_free_key_;
    add_one(value ? *value : value.emplace());
  }

  /// To the key's slot, the first free one, or else the start of the next bucket.
  [[gnu::noinline]] void narrow_down(std::span<const std::byte> keys, std::size_t count) {
    for (std::size_t index = 0; index < count; ++index) {
      const unsigned places = places_for(key_at(keys, index), slots_[index]);
      slots_[index] += std::countr_zero(places | 1U << Table::bucket_slots);
      __builtin_prefetch(slots_[index], /*for writing*/ 1);
    }
  }

  [[gnu::noinline]] void count_at_slots(std::span<const std::byte> keys, std::size_t count) {
    for (std::size_t index = 0; index < count; ++index) {
      const Key key = key_at(keys, index);
      Slot* slot = slots_[index];
      Segment& segment = *segments_[index];
      // Another key may have taken the slot since.
      while (is_taken_by_another(*slot, key)) [[unlikely]] {
          if (++slot == segment.slots + Table::most_slots) slot = segment.slots;
        }
      segment.used += Table::is_free(slot->key) ? 1 : 0;
      slot->key = key;
      add_one(slot->value);
    }
  }

  /// By arithmetic, so that it is one branch and not two.
  [[gnu::always_inline]] static bool is_taken_by_another(const Slot& slot, const Key& key) {
    return std::min(difference_of(slot.key, key), difference_of(slot.key, Table::free_key())) != 0;
  }

  Table& table_;
  std::array<Slot*, chunk_keys> slots_;
  std::array<Segment*, chunk_keys> segments_;
  /// The key of zero bytes has no slot, and goes through the motions here.
  std::array<Slot, Table::bucket_slots> idle_bucket_{};
  Segment idle_segment_{};
};

}  // namespace relay::detail
