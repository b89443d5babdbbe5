// Turns a HashTable's entries into the bytes that a State saves.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstring>
#include <span>

#include "relay/updates/detail/encoding.hpp"
#include "relay/updates/detail/hash_table.hpp"

namespace relay::detail {

template <KeyType Key, typename Value>
class TablePacker {
  using Table = HashTable<Key, Value>;

 public:
  /// The keys and values, in turn, of one of several equal runs of slots.
  static Bytes pack(const Table& table, std::size_t run, std::size_t runs,
                    const Allocate& allocate) {
    const std::size_t first = table.segments_.size() * table.segment_slots_ * run / runs;
    const std::size_t end = table.segments_.size() * table.segment_slots_ * (run + 1) / runs;
    const auto for_each_piece = [&](auto visit) {
      for (std::size_t next = first, count = 0; next < end; next += count) {
        const Segment& segment = table.segments_[next / table.segment_slots_];
        count = std::min(end - next, table.segment_slots_ - next % table.segment_slots_);
        visit(segment, table.slots_of(segment).subspan(next % table.segment_slots_, count));
      }
    };
    const bool has_free_key = run == 0 && table.value_of_free_key_;
    std::size_t bytes = has_free_key ? sizeof(Key) + encoded_size(*table.value_of_free_key_) : 0;
    for_each_piece(
        [&](const Segment& segment, auto slots) { bytes += packed_size(table, segment, slots); });

    Bytes packed = allocate(bytes);
    if (has_free_key) {
      put(packed, Table::lasting_free_key());
      put(packed, *table.value_of_free_key_);
    }
    for_each_piece([&](const Segment& /*segment*/, auto slots) { pack_slots(slots, packed); });
    return packed;
  }

 private:
  using Slot = typename Table::Slot;
  using Segment = typename Table::Segment;

  /// An estimate, if the values are plain and the slots are only some of the segment's.
  static std::size_t packed_size(const Table& table, const Segment& segment,
                                 std::span<const Slot> slots) {
    if constexpr (Item<Value>) {
      return segment.used * slots.size() / table.segment_slots_ * (sizeof(Key) + sizeof(Value));
    }
    std::size_t bytes = 0;
    for (const Slot& slot : slots) {
      if (!Table::is_free(slot.key)) bytes += sizeof(Key) + encoded_size(slot.value);
    }
    return bytes;
  }

  static void pack_slots(std::span<const Slot> slots, Bytes& packed) {
    constexpr std::size_t entry_bytes = sizeof(Key) + sizeof(Value);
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
        packed.append(batch.data(), bytes);
      }
    } else {
      for (const Slot& slot : slots) {
        if (Table::is_free(slot.key)) continue;
        put(packed, slot.key);
        put(packed, slot.value);
      }
    }
  }
};

}  // namespace relay::detail
