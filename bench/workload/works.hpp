// What a target does with an update. Each kind of work files a value under a position that follows
// from the key, and can take a checksum of what it holds: the sum of every value, weighted by its
// position. A sender can work out its part of that sum without holding anything.
#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

#include "workload/stream.hpp"

namespace bench {

/// The weight is odd, so that no change to one value leaves the sum as it was.
constexpr std::uint64_t weigh(std::uint64_t position, std::uint64_t value) {
  return (scramble(position + 1) | 1) * value;
}

enum class WorkKind : std::uint8_t { table, count, append };

/// Adds the value to an entry of a plain array.
class TableWork {
 public:
  static constexpr std::size_t position_of(std::uint64_t key) { return key % entry_count; }

  void apply(std::uint64_t key, std::uint64_t value) { entries_[position_of(key)] += value; }

  std::uint64_t checksum() const {
    std::uint64_t sum = 0;
    for (std::size_t entry = 0; entry < entry_count; ++entry) sum += weigh(entry, entries_[entry]);
    return sum;
  }

 private:
  static constexpr std::size_t entry_count = 65536;

  std::vector<std::uint64_t> entries_ = std::vector<std::uint64_t>(entry_count);
};

/// Adds the value to a counter in a hash table with linear probing, which grows as keys arrive.
/// A target meets up to 2^20 distinct keys, so that they repeat as k-mers do; that is 32 MiB.
class CountWork {
 public:
  /// Never zero, which marks a free slot.
  static constexpr std::uint64_t position_of(std::uint64_t key) { return key % distinct_keys + 1; }

  void apply(std::uint64_t key, std::uint64_t value) {
    const std::uint64_t position = position_of(key);
    Slot& slot = find(position);
    slot.counter += value;
    if (slot.position == 0) {
      slot.position = position;
      if (++used_ * 2 > slots_.size()) grow();
    }
  }

  std::uint64_t checksum() const {
    std::uint64_t sum = 0;
    for (const Slot& slot : slots_) sum += weigh(slot.position, slot.counter);
    return sum;
  }

 private:
  static constexpr std::uint64_t distinct_keys = 1 << 20;

  struct Slot {
    std::uint64_t position = 0;
    std::uint64_t counter = 0;
  };

  /// The slot that holds the position, or the free one where it belongs.
  Slot& find(std::uint64_t position) {
    const std::size_t mask = slots_.size() - 1;
    std::size_t index = scramble(position) & mask;
    while (slots_[index].position != position && slots_[index].position != 0) {
      index = (index + 1) & mask;
    }
    return slots_[index];
  }

  [[gnu::noinline]] void grow() {
    const std::vector<Slot> old = std::exchange(slots_, std::vector<Slot>(2 * slots_.size()));
    for (const Slot& slot : old) {
      if (slot.position != 0) find(slot.position) = slot;
    }
  }

  std::vector<Slot> slots_ = std::vector<Slot>(1024);
  std::size_t used_ = 0;
};

/// Appends the value to one of many lists, which keep 8 bytes an update to the end of the run.
class AppendWork {
 public:
  static constexpr std::size_t position_of(std::uint64_t key) { return key % list_count; }

  void apply(std::uint64_t key, std::uint64_t value) { lists_[position_of(key)].push_back(value); }

  std::uint64_t checksum() const {
    std::uint64_t sum = 0;
    for (std::size_t list = 0; list < list_count; ++list) {
      for (const std::uint64_t value : lists_[list]) sum += weigh(list, value);
    }
    return sum;
  }

 private:
  static constexpr std::size_t list_count = 4096;

  std::vector<std::vector<std::uint64_t>> lists_{list_count};
};

}  // namespace bench
