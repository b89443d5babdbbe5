// Adds 1 to many keys of a large table that fall in few segments. Those are in the cache, so what
// costs is branches: here a key takes the same path whether it is new or not.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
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

  /// The lowest bits of this choose the key's segment.
  [[gnu::always_inline]] static std::size_t prefix_of(const Key& key, std::uint64_t multiplier) {
    return hash_key_secretly(key, multiplier) >> 32;
  }
  static std::uint64_t multiplier_of(const Table& table) { return table.multiplier_; }

  /// Has the calls of add() for `bytes` of keys also fetch the segment with this prefix, in order.
  void fetch_meanwhile(std::size_t prefix, std::size_t bytes) {
    const auto slots = std::as_bytes(table_.slots_of(table_.segments_[table_.segment_of(prefix << 32)]));
    // With fewer keys than lines, many would be fetched in vain.
    if (bytes / sizeof(Key) >= slots.size() / Table::line_bytes) unfetched_ = slots;
    keys_a_line_ = bytes / sizeof(Key) / (slots.size() / Table::line_bytes);
  }

  /// Counts the first of these keys, at least one, and returns their size. If it throws, it has
  /// counted none. `upcoming` is null, or the start of as many keys for a later call.
  std::size_t add(std::span<const std::byte> keys, const std::byte* upcoming) {
    if (const std::size_t added = add_without_growth(keys, upcoming); added > 0) {
      return added * sizeof(Key);
    }
    table_.split(table_.segment_of(table_.hash_of(key_at(keys, 0))));
    return 0;
  }

 private:
  using Slot = typename Table::Slot;
  using Segment = typename Table::Segment;

  static constexpr std::size_t most_keys = 512;
  static constexpr std::size_t lead_keys = 16;

  struct Start {
    Slot* bucket;
    Segment* segment;
  };

  [[gnu::always_inline]] static Key key_at(std::span<const std::byte> keys, std::size_t index) {
    std::array<std::byte, sizeof(Key)> bytes;
    std::memcpy(bytes.data(), keys.data() + index * sizeof(Key), sizeof(Key));
    return std::bit_cast<Key>(bytes);
  }

  /// A bit for each slot of the bucket that has the key or is free.
  template <bool Sse>
  [[gnu::always_inline]] static unsigned places_for(const Key& key, const Slot* bucket) {
#if defined(__SSE2__)
    if constexpr (Sse && sizeof(Key) == 8 && sizeof(Slot) == 16) {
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

  std::size_t add_without_growth(std::span<const std::byte> keys, const std::byte* upcoming) {
    return knob_sse ? add_without_growth<true>(keys, upcoming) : add_without_growth<false>(keys, upcoming);
  }

  /// Stops at a key that the table must see for itself, and returns its index.
  template <bool Sse>
  [[gnu::noinline]] std::size_t add_without_growth(std::span<const std::byte> keys, const std::byte* upcoming) {
    const std::size_t most = std::min(keys.size() / sizeof(Key), most_keys);
    std::array<Start, most_keys + lead_keys> starts;
    std::size_t count = 0;
    for (; count < most; ++count) {
      const Key key = key_at(keys, count);
      const auto hash = table_.hash_of(key);
      Segment& segment = table_.segments_[table_.segment_of(hash)];
      if (segment.used > segment.limit) [[unlikely]] break;
      starts[count] = {segment.slots + table_.first_slot_of(hash), &segment};
      if (Table::is_free(key)) [[unlikely]] {
        add_one(table_.find_or_insert(key));
        starts[count] = {idle_bucket_.data(), &idle_segment_};
      }
    }
    std::fill_n(&starts[count], lead_keys, Start{});

    const std::size_t segment_slots = table_.segment_slots_;
    const std::size_t lines = unfetched_.empty() ? 0 : std::min(unfetched_.size() / 64, count / keys_a_line_ + 1);
    const std::byte* sweep = unfetched_.data();
    const std::size_t stride = count == 0 ? 0 : lines * 64 / count;
    unfetched_ = unfetched_.subspan(stride * count);
    for (std::size_t index = 0; index < std::min(count, lead_keys); ++index) {
      Table::prefetch(starts[index].bucket);
    }
    if (upcoming == nullptr) upcoming = keys.data();
    for (std::size_t index = 0; index < count; ++index) {
      Table::prefetch(starts[index + lead_keys].bucket);
      __builtin_prefetch(upcoming + index * sizeof(Key));
      if (stride > 0) __builtin_prefetch(sweep += stride, 0, 2);
      const Key key = key_at(keys, index);
      auto [bucket, segment] = starts[index];
      unsigned places = places_for<Sse>(key, bucket);
      while (places == 0) [[unlikely]] {
        bucket += Table::bucket_slots;
        if (bucket == segment->slots + segment_slots) bucket = segment->slots;
        places = places_for<Sse>(key, bucket);
      }
      Slot& slot = bucket[std::countr_zero(places)];
      segment->used += Table::is_free(slot.key) ? 1 : 0;
      slot.key = key;
      add_one(slot.value);
    }
    return count;
  }

  Table& table_;
  /// The key of zero bytes has no slot, and goes through the motions here.
  std::array<Slot, Table::bucket_slots> idle_bucket_{};
  Segment idle_segment_{};
  std::span<const std::byte> unfetched_;
  std::size_t keys_a_line_ = 0;
};

}  // namespace relay::detail
