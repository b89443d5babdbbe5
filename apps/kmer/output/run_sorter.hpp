// Collects counts and sorts them by their k-mers, a run of limited length at a time.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "dna/kmer.hpp"
#include "system/pages.hpp"

namespace kmer {

template <KmerWord Word>
class RunSorter {
 public:
  using Entry = CountedKmer<Word>;

  /// For each entry that it holds.
  static constexpr std::size_t bytes_per_entry = 2 * sizeof(Entry);

  RunSorter(int length, std::size_t capacity) : length_(length) { reserve(capacity); }

  std::size_t size() const { return size_; }

  void reserve(std::size_t capacity) {
    if (capacity <= capacity_) return;
    const std::span<const Entry> old{pages_.as<Entry>(), size_};
    if (old.empty()) pages_ = {};
    Pages larger{capacity * bytes_per_entry};
    std::ranges::copy(old, larger.as<Entry>());
    pages_ = std::move(larger);
    capacity_ = capacity;
  }

  void add(const Entry& entry) {
    if (size_ == capacity_) [[unlikely]] {
      reserve(capacity_ + capacity_ / 2 + 1);
    }
    pages_.as<Entry>()[size_++] = entry;
  }

  /// Empties it. `take` gets all entries in order, in pieces that are still in the cache.
  template <typename Take>
  void drain(Take take) {
    auto* const entries = pages_.as<Entry>();
    drain_from({entries, std::exchange(size_, 0)}, entries + capacity_, 2 * length_, take);
  }

 private:
  static constexpr int index_bits = 13;
  static constexpr std::size_t most_piece_entries = 1 << index_bits;

  /// Copies the items to `room` in the order of their digits, and notes where each digit ends.
  template <typename T, typename DigitOf>
  static void distribute(std::span<T> items, T* room, std::span<std::uint32_t> ends,
                         DigitOf digit_of) {
    std::ranges::fill(ends, 0);
    for (const T& item : items) ++ends[digit_of(item)];
    for (std::uint32_t sum = 0; std::uint32_t & end : ends) sum += std::exchange(end, sum);
    for (const T& item : items) room[ends[digit_of(item)]++] = item;
  }

  /// The k-mers differ only in their lowest `bits`.
  template <typename Take>
  void drain_from(std::span<Entry> entries, Entry* room, int bits, Take& take) {
    if (entries.empty()) return;
    if (entries.size() <= most_piece_entries) return take(sort_piece(entries, room, bits));
    const int width = std::min<int>(std::bit_width(entries.size() / 1024), 8);
    std::array<std::uint32_t, 256> all_ends{};
    const std::span ends = std::span{all_ends}.first(1U << width);
    distribute(entries, room, ends,
               [shift = bits - width, mask = ends.size() - 1](const Entry& entry) {
                 return static_cast<std::size_t>(entry.kmer >> shift) & mask;
               });
    for (std::uint32_t begin = 0; const std::uint32_t end : ends) {
      drain_from({room + begin, room + end}, entries.data() + begin, bits - width, take);
      begin = end;
    }
  }

  /// Sorts keys in place of the entries: the first bits in which the k-mers differ, and an index.
  std::span<const Entry> sort_piece(std::span<const Entry> entries, Entry* room, int bits) {
    if (entries.size() == 1) return entries;
    const std::span keys = std::span{keys_}.first(entries.size());
    const int dropped = std::max(bits - (64 - index_bits), 0);
    for (std::size_t index = 0; index < keys.size(); ++index) {
      keys[index] =
          static_cast<Narrow>(entries[index].kmer >> dropped) << (64 - bits + dropped) | index;
    }
    sort_keys(keys);
    for (std::size_t index = 0; index < keys.size(); ++index)
      room[index] = entries[keys[index] % most_piece_entries];
    for (std::size_t begin = 0, end = 1; end < keys.size(); begin = end++) {
      while (end < keys.size() && (keys[begin] ^ keys[end]) < most_piece_entries) ++end;
      if (end - begin > 1) std::ranges::sort(room + begin, room + end, {}, &Entry::kmer);
    }
    return {room, entries.size()};
  }

  void sort_keys(std::span<Narrow> keys) {
    constexpr std::uint32_t reach = 6;
    const auto width = static_cast<int>(std::bit_width(keys.size()));
    const std::span ends = std::span{digit_ends_}.first(1U << width);
    Narrow* const rough = rough_keys_.data();
    distribute(keys, rough, ends, [width](Narrow key) { return key >> (64 - width); });
    for (std::uint32_t begin = 0; const std::uint32_t end : ends) {
      if (end - begin > reach + 1) std::sort(rough + begin, rough + end);
      begin = end;
    }
    // No key is now farther than that from its place. So they pass through a sorted window, which
    // takes no branch.
    std::fill_n(rough + keys.size(), reach, ~Narrow{0});
    std::sort(rough, rough + reach);
    std::array<Narrow, reach> window{};
    for (std::size_t place = 0; place < reach; ++place) window[place] = rough[place];
    for (std::size_t index = 0; index < keys.size(); ++index) {
      Narrow lowest = rough[index + reach];
      for (std::size_t place = reach; place-- > 0;) {
        const Narrow lower = std::min(lowest, window[place]);
        window[place] ^= lowest ^ lower;
        lowest = lower;
      }
      keys[index] = lowest;
    }
  }

  int length_;
  Pages pages_;
  std::size_t capacity_ = 0;
  std::size_t size_ = 0;
  std::vector<Narrow> keys_ = std::vector<Narrow>(most_piece_entries);
  std::vector<Narrow> rough_keys_ = std::vector<Narrow>(2 * most_piece_entries);
  std::vector<std::uint32_t> digit_ends_ = std::vector<std::uint32_t>(2 * most_piece_entries);
};

}  // namespace kmer
