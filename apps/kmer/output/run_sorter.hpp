// Collects counts and sorts them by their k-mers, a run of limited length at a time.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <numeric>
#include <span>
#include <utility>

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
  static constexpr std::size_t most_piece_entries = 16384;
  static constexpr int most_digit_bits = 14;

  /// Copies them to `room` in the order of `width` bits of the k-mer, and notes where each digit
  /// ends.
  static void distribute(std::span<const Entry> entries, Entry* room, int shift,
                         std::span<std::uint32_t> ends) {
    const auto digit_of = [shift, mask = ends.size() - 1](const Entry& entry) {
      return static_cast<std::size_t>(entry.kmer >> shift) & mask;
    };
    std::ranges::fill(ends, 0);
    for (const Entry& entry : entries) ++ends[digit_of(entry)];
    for (std::uint32_t sum = 0; std::uint32_t & end : ends) sum += std::exchange(end, sum);
    for (const Entry& entry : entries) room[ends[digit_of(entry)]++] = entry;
  }

  /// The k-mers differ only in their lowest `bits`.
  template <typename Take>
  void drain_from(std::span<Entry> entries, Entry* room, int bits, Take& take) {
    if (entries.empty()) return;
    if (entries.size() <= most_piece_entries) return take(sort_piece(entries, room, bits));
    const int width = std::min<int>(std::bit_width(entries.size() / 2048), 8);
    std::array<std::uint32_t, 256> all_ends{};
    const std::span ends = std::span{all_ends}.first(1U << width);
    distribute(entries, room, bits - width, ends);
    for (std::uint32_t begin = 0; const std::uint32_t end : ends) {
      drain_from({room + begin, room + end}, entries.data() + begin, bits - width, take);
      begin = end;
    }
  }

  std::span<const Entry> sort_piece(std::span<const Entry> entries, Entry* room, int bits) {
    constexpr std::uint32_t few = 24;
    const int width = std::min({bits, most_digit_bits, int(std::bit_width(entries.size())) + 1});
    const std::span ends = std::span{piece_ends_}.first(1U << width);
    distribute(entries, room, bits - width, ends);
    for (std::uint32_t begin = 0; const std::uint32_t end : ends) {
      if (end - begin > few) std::ranges::sort(room + begin, room + end, {}, &Entry::kmer);
      begin = end;
    }
    // Now few are out of place, and none by far.
    for (Entry* next = room + 1; next < room + entries.size(); ++next) {
      for (Entry* at = next; at > room && at->kmer < at[-1].kmer; --at) std::swap(at[0], at[-1]);
    }
    return {room, entries.size()};
  }

  int length_;
  Pages pages_;
  std::size_t capacity_ = 0;
  std::size_t size_ = 0;
  std::array<std::uint32_t, 1 << most_digit_bits> piece_ends_{};
};

}  // namespace kmer
