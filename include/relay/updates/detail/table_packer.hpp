// Turns a HashTable's entries into the shards of a whole piece.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstring>
#include <span>

#include "relay/updates/detail/hash_table.hpp"
#include "relay/updates/detail/sections.hpp"

namespace relay::detail {

template <KeyType Key, typename Value>
class TablePacker {
  using Table = HashTable<Key, Value>;

 public:
  static std::uint64_t plain_bytes(const Table& table) {
    if constexpr (Item<Value>) return table.size() * entry_bytes;
    std::uint64_t bytes = 0;
    table.for_each(
        [&](const Key& key, const Value& value) { bytes += sizeof key + encoded_size(value); });
    return bytes;
  }

  /// The keys and values, in turn, of one of several equal runs of slots.
  static void pack(const Table& table, std::size_t run, std::size_t runs, ShardWriter& writer) {
    if (run == 0 && table.value_of_free_key_)
      pack_entry(Table::lasting_free_key(), *table.value_of_free_key_, writer);
    const std::size_t end = table.segments_.size() * table.segment_slots_ * (run + 1) / runs;
    std::size_t next = table.segments_.size() * table.segment_slots_ * run / runs;
    for (std::size_t count = 0; next < end; next += count) {
      const std::size_t first = next % table.segment_slots_;
      count = std::min(end - next, table.segment_slots_ - first);
      const Segment& segment = table.segments_[next / table.segment_slots_];
      pack_slots(table.slots_of(segment).subspan(first, count), writer);
    }
  }

 private:
  using Slot = typename Table::Slot;
  using Segment = typename Table::Segment;

  static constexpr std::size_t entry_bytes = sizeof(Key) + sizeof(Value);

  static void pack_entry(const Key& key, const Value& value, ShardWriter& writer) {
    if constexpr (Item<Value>) {
      put_all(writer.records(Section::entries), key, value);
    } else {
      writer.add_list(Section::entries, key, std::span{value});
    }
  }

  static void pack_slots(std::span<const Slot> slots, ShardWriter& writer) {
    if constexpr (Item<Value> && entry_bytes <= Table::line_bytes) {
      // Which slots are free can't be predicted. So each is copied, and a free one is overwritten.
      constexpr std::size_t batch_slots = 256;
      std::array<char, batch_slots * entry_bytes> batch;
      for (std::size_t first = 0; first < slots.size(); first += batch_slots) {
        std::size_t bytes = 0;
        for (const Slot& slot : slots.subspan(first, std::min(batch_slots, slots.size() - first))) {
          std::memcpy(&batch[bytes], &slot.key, sizeof(Key));
          std::memcpy(&batch[bytes + sizeof(Key)], &slot.value, sizeof(Value));
          bytes += entry_bytes * !Table::is_free(slot.key);
        }
        writer.records(Section::entries).append(batch.data(), bytes);
      }
    } else {
      for (const Slot& slot : slots) {
        if (!Table::is_free(slot.key)) pack_entry(slot.key, slot.value, writer);
      }
    }
  }
};

}  // namespace relay::detail
