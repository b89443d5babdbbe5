// Adds up counts in an open-addressed hash table that grows as needed, and can be used again.
//
// The slots hold only the numbers of entries, which lie in a row. So the table can be sparse and
// still fit the cache, and the result needs no gathering.
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <limits>
#include <new>
#include <span>
#include <vector>

#include "dna/hash.hpp"
#include "dna/kmer.hpp"
#include "system/memory_gate.hpp"

namespace kmer {

template <typename Key>
class CountTable {
 public:
  using Entry = CountedKmer<Key>;

  /// Just while both the entries and the slots grow.
  static constexpr std::size_t most_bytes_per_entry() {
    return 5 * sizeof(Entry) / 2 + 3 * slots_per_entry * sizeof(std::uint32_t);
  }

  void add(std::span<const Entry> batch) {
    make_room(size_ + batch.size());
    std::uint32_t* const slots = slots_.data();
    Entry* const entries = entries_.data();
    const std::size_t mask = slot_count_ - 1;
    const int shift = std::countl_zero(mask);
    std::uint32_t next = size_ + 1;
    // Whether a key is new can't be foreseen, so nothing branches on it. Each is first written as
    // the next entry, which a free slot then leads to.
    for (const Entry& addition : batch) {
      const Key key = addition.kmer;
      entries[next] = {key, 0};
      for (std::size_t slot = hash_of(key) >> shift;; slot = (slot + 1) & mask) {
        const std::uint32_t is_free = slots[slot] == 0 ? 1 : 0;
        const std::uint32_t number = slots[slot] | (next & -is_free);
        if (entries[number].kmer == key) [[likely]] {
          slots[slot] = number;
          entries[number].count += addition.count;
          next += is_free;
          break;
        }
      }
    }
    size_ = next - 1;
  }

  std::size_t size() const { return size_; }

  void erase_if(const auto& is_doomed) {
    const auto first = entries_.begin() + 1;
    size_ = static_cast<std::uint32_t>(std::remove_if(first, first + size_, is_doomed) - first);
    rehash(slot_count_);
  }

  /// Empties the table. What it held is valid until the next add().
  std::span<const Entry> take_all() {
    const std::span<const Entry> all{entries_.data() + 1, size_};
    if (size_ > 0) std::fill_n(slots_.begin(), slot_count_, 0);
    // So that small buckets are emptied quickly after a large one has stretched the table.
    if (slot_count_ > least_slots && slot_count_ > 8 * slots_per_entry * size_) slot_count_ /= 2;
    size_ = 0;
    return all;
  }

 private:
  static constexpr std::size_t slots_per_entry = 6;
  static constexpr std::size_t least_slots = 1 << 14;

  void make_room(std::size_t size) {
    if (size >= std::numeric_limits<std::uint32_t>::max()) throw std::bad_alloc{};
    if (size >= entries_.size()) {
      auto larger = gated_vector<Entry>(size + size / 2 + 1);
      std::ranges::copy(entries_, larger.begin());
      entries_.swap(larger);
    }
    if (slots_per_entry * size > slot_count_) rehash(std::bit_ceil(slots_per_entry * size));
  }

  void rehash(std::size_t slot_count) {
    std::fill_n(slots_.begin(), slot_count_, 0);
    if (slot_count > slots_.size()) slots_ = gated_vector<std::uint32_t>(slot_count);
    slot_count_ = slot_count;
    const std::size_t mask = slot_count - 1;
    for (std::uint32_t number = 1; number <= size_; ++number) {
      std::size_t slot = hash_of(entries_[number].kmer) >> std::countl_zero(mask);
      while (slots_[slot] != 0) slot = (slot + 1) & mask;
      slots_[slot] = number;
    }
  }

  /// Zero in a free one. Only the first slot_count_ are in use.
  std::vector<std::uint32_t> slots_ = std::vector<std::uint32_t>(least_slots);
  std::size_t slot_count_ = least_slots;
  /// Numbered from 1.
  std::vector<Entry> entries_ = std::vector<Entry>(1);
  std::uint32_t size_ = 0;
};

}  // namespace kmer
