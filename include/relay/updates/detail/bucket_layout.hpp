// How entries lie in one segment of a HashTable: slots, and buckets of them that fit a cache line.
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

#include "relay/conveyor.hpp"
#include "relay/updates/detail/lookahead.hpp"
#include "relay/updates/key.hpp"

namespace relay::detail {

template <KeyType Key, typename Value>
struct BucketLayout {
  using Hash = std::uint64_t;

  struct SlotWithValue {
    Key key = free_key();
    Value value{};
  };
  struct SlotOfASet {
    Key key = free_key();
    static inline Value value{};
  };
  using Slot = std::conditional_t<std::is_empty_v<Value> && Item<Value>, SlotOfASet, SlotWithValue>;

  static constexpr std::size_t line_bytes = 64;
  /// Searches start only at the first slot of a bucket, so most end within one line of the cache.
  static constexpr std::size_t bucket_slots =
      std::clamp<std::size_t>(std::bit_floor(line_bytes / sizeof(Slot)), 1, 4);
  static constexpr bool has_plain_slots =
      std::is_trivially_copyable_v<Slot> && sizeof(Slot) <= line_bytes;

  /// Zero bytes mark a free slot, so that key's own value is kept aside. Key{} would not do: a
  /// constructor may leave the bytes unset, or set them differently each time.
  static Key free_key() { return std::bit_cast<Key>(std::array<std::byte, sizeof(Key)>{}); }
  static const Key& lasting_free_key() {
    static const Key key = free_key();
    return key;
  }
  static bool is_free(const Key& key) { return is_same_key(key, free_key()); }

  /// Never in the last bucket, so that every search has a next one to look at.
  static std::size_t first_slot_among(std::size_t slots, Hash hash) {
    return ((hash & 0xffffffff) * (slots / bucket_slots - 1) >> 32) * bucket_slots;
  }

  [[gnu::always_inline]] static void prefetch(const void* bucket) {
    __builtin_prefetch(bucket, /*for writing*/ 1);
    if constexpr (line_bytes % (bucket_slots * sizeof(Slot)) != 0) {
      constexpr std::size_t last_byte = std::min(bucket_slots * sizeof(Slot), line_bytes) - 1;
      __builtin_prefetch(static_cast<const std::byte*>(bucket) + last_byte, 1);
    }
  }

  /// Moves on from the bucket to the key's slot. If the bucket is full of others, that is the start
  /// of the next one. Without branches, since none of this can be predicted.
  [[gnu::always_inline]] static void narrow_down(const Key& key, Whereabouts& whereabouts) {
    const auto* const bucket = static_cast<const Slot*>(whereabouts.address);
    unsigned stops = (2U + is_free(bucket[bucket_slots - 1].key)) << (bucket_slots - 1);
#pragma GCC unroll 4
    for (std::size_t index = 0; index < bucket_slots; ++index) {
      stops |= static_cast<unsigned>(is_same_key(bucket[index].key, key)) << index;
    }
    whereabouts.address = bucket + std::countr_zero(stops);
    __builtin_prefetch(whereabouts.address, /*for writing*/ 1);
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
    for (std::size_t index = 0; index < bucket_slots; ++index) {
      const Key& held = bucket[index].key;
      places |= (unsigned{is_same_key(held, key)} | unsigned{is_free(held)}) << index;
    }
    return places;
  }

  /// For deal_out().
  static std::size_t scratch_bytes_for(std::size_t slots, std::size_t entries) {
    if (!has_plain_slots || entries == 0) return 0;
    return 2 * slots / bucket_slots + (entries + 1) * sizeof(Slot);
  }

  /// Places the entries of `old` afresh, and returns how many went to `added`: those with `new_bit`
  /// in the upper half of their hash. It has no branch on which slots are free, which half an entry
  /// goes to, or how full its bucket is, since none of that can be predicted.
  static std::uint32_t deal_out(std::span<Slot> old, Slot* added, std::size_t new_bit,
                                std::byte* scratch, auto hash_of) {
    const std::size_t buckets = old.size() / bucket_slots;
    auto* const taken = reinterpret_cast<std::uint8_t*>(scratch);
    std::byte* const entries = scratch + 2 * buckets;
    std::fill_n(taken, 2 * buckets, 0);
    std::byte* end = entries;
    for (Slot& slot : old) {
      std::memcpy(end, &slot, sizeof slot);
      end += sizeof slot * !is_free(slot.key);
      slot = Slot{};
    }
    const std::array<Slot*, 2> halves{old.data(), added};
    std::uint32_t moved = 0;
    for (const std::byte* next = entries; next != end; next += sizeof(Slot)) {
      // Through a Slot with padding, the copy's loads would straddle its stores, and wait for them.
      std::array<std::byte, sizeof(Key)> key;
      std::memcpy(key.data(), next, sizeof key);
      const Hash hash = hash_of(std::bit_cast<Key>(key));
      const bool moves = ((hash >> 32) & new_bit) != 0;
      std::size_t bucket = first_slot_among(old.size(), hash) / bucket_slots;
      while (taken[2 * bucket + moves] == bucket_slots) {
        bucket = bucket + 1 == buckets ? 0 : bucket + 1;
      }
      std::memcpy(&halves[moves][bucket * bucket_slots + taken[2 * bucket + moves]++], next,
                  sizeof(Slot));
      moved += moves;
    }
    return moved;
  }
};

}  // namespace relay::detail
