// Puts saved entries into a hash table. Nearly all their keys are new, which is the slow case of
// its own insertion. See journal/356-loading-a-hash-map.md.
#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <string_view>
#include <utility>

#include "relay/updates/detail/encoding.hpp"
#include "relay/updates/detail/hash_table.hpp"

namespace relay::detail {

template <KeyType Key, typename Value>
class BulkLoad {
 public:
  using Table = HashTable<Key, Value>;

  explicit BulkLoad(Table& table) : table_(table) {}

  /// An entry is a key and its value, encoded. Its bytes must last until finish().
  void add(std::string_view entry) {
    entries_[count_++] = entry;
    if (count_ == batch_entries) finish();
  }

  [[gnu::noinline, gnu::flatten]] void finish() {
    const std::size_t count = std::exchange(count_, 0);
    for (std::size_t index = 0; index < count; ++index) {
      hashes_[index] = table_.hash_of(decode<Key>(entries_[index]));
      Table::prefetch(segment_of(hashes_[index]).slots + table_.first_slot_of(hashes_[index]));
    }
    for (std::size_t index = 0; index < count; ++index) {
      Reader entry{entries_[index]};
      const auto key = entry.take<Key>();
      entry.take_into(value_of(key, hashes_[index]));
    }
  }

 private:
  using Slot = typename Table::Slot;
  using Segment = typename Table::Segment;

  /// Their slots are all fetched first, and stay in the nearest cache.
  static constexpr std::size_t batch_entries = 64;

  Segment& segment_of(std::uint64_t hash) { return table_.segments_[table_.segment_of(hash)]; }

  /// The first slot of the bucket that is free or has the key, or else the one after the bucket.
  /// Without branches, since how full it is can't be predicted.
  static Slot& first_stop(Slot* bucket, const Key& key) {
    unsigned stops = 1U << Table::bucket_slots;
#pragma GCC unroll 4
    for (std::size_t index = 0; index < Table::bucket_slots; ++index) {
      const Key& held = bucket[index].key;
      stops |= (unsigned{Table::is_free(held)} | unsigned{is_same_key(held, key)}) << index;
    }
    return bucket[std::countr_zero(stops)];
  }

  Value& value_of(const Key& key, std::uint64_t hash) {
    Segment& segment = segment_of(hash);
    Slot& slot = first_stop(segment.slots + table_.first_slot_of(hash), key);
    if (!Table::is_free(slot.key) || Table::is_free(key) || segment.used >= segment.limit) {
      return table_.find_or_insert(key, Whereabouts{&slot, hash});
    }
    ++segment.used;
    slot.key = key;
    return slot.value;
  }

  Table& table_;
  std::array<std::string_view, batch_entries> entries_{};
  std::array<std::uint64_t, batch_entries> hashes_{};
  std::size_t count_ = 0;
};

}  // namespace relay::detail
