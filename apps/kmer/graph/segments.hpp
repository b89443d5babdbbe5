// This process's part of the graph: segments, which are paths of k-mers spelled out as text.
// Every k-mer of the graph is in one segment, once. A unitig is a segment that can't be extended.
#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "dna/kmer.hpp"
#include "relay/base/rank.hpp"

namespace kmer {

struct Segment {
  std::string_view bases;
  /// The sum of its k-mers' counts.
  std::uint64_t occurrences = 0;
};

class Segments {
 public:
  explicit Segments(int k) : k_(k) {}

  int k() const { return k_; }
  std::size_t size() const { return entries_.size(); }

  std::size_t bases() const { return text_.size(); }

  /// Valid until the next add().
  Segment operator[](std::size_t index) const {
    const std::size_t begin = index == 0 ? 0 : entries_[index - 1].end;
    return {std::string_view{text_}.substr(begin, entries_[index].end - begin),
            entries_[index].occurrences};
  }

  std::uint64_t kmers_in(std::size_t index) const { return (*this)[index].bases.size() - k_ + 1; }

  void add(const Segment& segment) {
    text_ += segment.bases;
    entries_.push_back({text_.size(), segment.occurrences});
  }

  /// Empties it, and frees its memory.
  void release() {
    std::string{}.swap(text_);
    std::vector<Entry>{}.swap(entries_);
  }

 private:
  struct Entry {
    std::size_t end = 0;
    std::uint64_t occurrences = 0;
  };

  int k_;
  std::string text_;
  std::vector<Entry> entries_;
};

/// The ends of a segment, by number.
inline constexpr int front = 0;
inline constexpr int back = 1;

/// Names one end of one segment, anywhere in the job.
class Port {
 public:
  Port() = default;
  Port(relay::Rank rank, std::size_t index, int end)
      : bits_(static_cast<std::uint64_t>(rank) << rank_shift | index << 1 | end) {}

  relay::Rank rank() const { return static_cast<relay::Rank>(bits_ >> rank_shift); }
  std::size_t index() const { return (bits_ & ((std::uint64_t{1} << rank_shift) - 1)) >> 1; }
  int end() const { return static_cast<int>(bits_ & 1); }
  Port opposite() const { return {rank(), index(), 1 - end()}; }

  auto operator<=>(const Port&) const = default;

 private:
  static constexpr int rank_shift = 40;

  std::uint64_t bits_ = 0;
};

/// Replaces the text with that of the other strand.
inline void flip(std::string& bases) {
  std::ranges::reverse(bases);
  for (char& base : bases) base = letter_of(code_of(base) ^ 3);
}

}  // namespace kmer
