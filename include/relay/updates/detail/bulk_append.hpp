// Appends many elements to lists that lie close together. It counts them first, so that a list gets
// its memory once, and not each time that it doubles. See journal/145-lists-grow-once.md.
#pragma once

#include <algorithm>
#include <bit>
#include <bitset>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <type_traits>
#include <utility>
#include <vector>

#include "relay/updates/detail/key_log.hpp"
#include "relay/updates/detail/list_table.hpp"
#include "relay/updates/detail/update_record.hpp"

namespace relay::detail {

/// `Table` is an ArrayTable or a ListTable.
template <typename Table, typename Key, typename List>
class BulkAppend {
  using Element = typename List::value_type;
  using Blocks = KeyLog::Blocks;

  static constexpr bool is_array = requires(Table table) { table.values(); };
  /// The lane has the upper bits of an index.
  using LoggedKey = std::conditional_t<is_array, std::uint32_t, Key>;

 public:
  // What a BufferedTable asks for.
  static constexpr std::size_t record_bytes = sizeof(LoggedKey) + sizeof(Element);
  static constexpr bool runs_programs_code = false;
  static std::size_t most_log_bytes(const Table& table) {
    std::size_t bytes = 2 * table.memory_bytes();
    if constexpr (!is_array) {
      bytes = std::max(bytes, table.levelled_bytes());
      if (table.is_packed()) bytes = std::max({bytes, 2 * table.run_bytes(), 4 * huge_page_bytes});
    }
    return bytes;
  }
  /// These cost more than starting a log does.
  static std::size_t least_arrivals(const Table& /*table*/) { return 16384; }
  static bool accepts(const Element& /*any*/) { return true; }

  static auto lanes_in(const Table& table) {
    if constexpr (is_array) {
      return [bits = bits_within_a_lane(table)](Key index) { return index >> bits; };
    } else {
      return
          [prefix_of = table.prefixes()](const Key& key) { return prefix_of(key) % KeyLog::lanes; };
    }
  }

  [[gnu::always_inline]] static void write(std::byte* record, const Key& key,
                                           const Element& element) {
    std::memcpy(record, &key, sizeof(LoggedKey));
    std::memcpy(record + sizeof(LoggedKey), &element, sizeof element);
  }

  /// If there is no memory, the log keeps just the elements that were not appended.
  static void apply_lane(Table& table, KeyLog& log, std::size_t lane) {
    if constexpr (!is_array) {
      if (table.may_pack()) return table.pack_lane(log, lane);
    }
    while (log.has_keys_in(lane)) {
      const Blocks blocks = log.blocks_of(lane, most_blocks);
      std::size_t appended = 0;
      try {
        append(blocks, find_lists(table, lane, blocks), appended);
      } catch (...) {
        pop(log, lane, appended);
        throw;
      }
      pop(log, lane, appended);
    }
  }

 private:
  /// They are read twice, so they should stay in the cache.
  static constexpr std::size_t most_blocks = 128;

  static int bits_within_a_lane(const Table& table) {
    return std::bit_width((table.values().size() - 1) / KeyLog::lanes);
  }

  /// A lane is a fair sample of the distinct keys, so it tells how far the table must grow. Its
  /// segment then splits before it has the new lists, and the log may grow in step.
  static void make_room(Table& table, const Blocks& blocks) {
    // Keys that share a bit count once, so the estimate errs on the low side.
    std::bitset<1 << 16> seen;
    for_each_record<record_bytes>(
        blocks, [&, prefix_of = table.prefixes()](const std::byte* record) {
          seen[prefix_of(read_unaligned<Key>(record)) / KeyLog::lanes % seen.size()] = true;
        });
    table.reserve_around(read_unaligned<Key>(blocks.front().data()), seen.count() * KeyLog::lanes);
  }

  /// That of each record.
  static std::vector<List*> find_lists(Table& table, std::size_t lane, const Blocks& blocks) {
    std::vector<List*> lists(blocks.size() * (KeyLog::block_bytes / record_bytes));
    List** next = lists.data();
    if constexpr (is_array) {
      const std::uint64_t upper_half = lane << bits_within_a_lane(table) >> 32 << 32;
      for_each_record<record_bytes>(
          blocks, [&, first = &table.values()[upper_half]](const std::byte* record) {
            *next = first + read_unaligned<LoggedKey>(record);
            __builtin_prefetch(*next++, /*for writing*/ 1, 2);
          });
    } else {
      make_room(table, blocks);
      // A split moves lists. The second time round, none is new.
      for (std::size_t segments = 0; segments != table.segment_count();) {
        segments = table.segment_count();
        next = lists.data();
        for_each_record<record_bytes>(blocks, [&](const std::byte* record) {
          *next++ = &table.find_or_insert(read_unaligned<Key>(record));
        });
      }
    }
    lists.resize(next - lists.data());
    return lists;
  }

  static void append(const Blocks& blocks, const std::vector<List*>& lists, std::size_t& appended) {
    // By address. If two lists share a count, one gets too much room and the other grows as usual.
    std::vector<std::uint32_t> counts(2 * std::bit_ceil(lists.size()));
    const auto count_of = [counts = counts.data(),
                           mask = counts.size() - 1](const List* list) -> std::uint32_t& {
      constexpr std::size_t step = is_array ? sizeof(List) : sizeof(Key) + sizeof(List);
      return counts[reinterpret_cast<std::uintptr_t>(list) / step & mask];
    };
    for (const List* const list : lists) ++count_of(list);
    for_each_record<record_bytes>(blocks, [&](const std::byte* record) {
      List& list = *lists[appended];
      const std::size_t needed = list.size() + std::exchange(count_of(&list), 0);
      if (needed > list.capacity()) list.reserve(std::max(needed, 2 * list.capacity()));
      list.push_back(read_unaligned<Element>(record + sizeof(LoggedKey)));
      ++appended;
    });
  }

  static void pop(KeyLog& log, std::size_t lane, std::size_t records) {
    for (std::size_t left = records * record_bytes; left > 0;) {
      const std::size_t bytes = std::min(left, log.front(lane).size());
      log.pop(lane, bytes);
      left -= bytes;
    }
  }
};

/// Copying a longer element twice costs more than waiting saves.
template <typename Key, typename Value>
concept ShortListItems = ListOfItems<Value> && sizeof(typename Value::value_type) <= 64 &&
                         sizeof(Key) <= 32;

}  // namespace relay::detail
