// This process's part of the graph: segments, which are paths of k-mers, at two bits a base.
// Every k-mer of the graph is in one segment, once. A unitig is a segment that can't be extended.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "dna/kmer.hpp"
#include "libraries.hpp"
#include "paths/port.hpp"

namespace kmer {

/// A view of one segment's record: its length, its occurrences, and its bases, four to a byte. That
/// is how it is kept, sent and saved, so checkpoints on disk depend on it.
class Segment {
 public:
  /// The one whose record these bytes begin with.
  explicit Segment(std::string_view bytes);

  std::string_view record() const { return record_; }
  /// In bases.
  std::size_t length() const { return length_; }
  /// The sum of its k-mers' counts.
  std::uint64_t occurrences() const { return occurrences_; }

  /// Replaces the text with its bases.
  void spell(std::string& text) const;

  template <KmerWord Word>
  Word word_at(std::size_t first, int bases) const {
    Word word = 0;
    const std::size_t end = first + bases;
    for (std::size_t at = first; at < end;) {
      const auto quad = static_cast<std::uint8_t>(quads_[at / 4]);
      const bool takes_all = at % 4 == 0 && at + 4 <= end;
      word = takes_all ? word << 8 | quad : word << 2 | (quad >> (6 - 2 * (at % 4)) & 3);
      at += takes_all ? 4 : 1;
    }
    return word;
  }

 private:
  std::string_view record_;
  std::string_view quads_;
  std::size_t length_ = 0;
  std::uint64_t occurrences_ = 0;
};

class Segments {
 public:
  explicit Segments(int k) : k_(k) {}

  int k() const { return k_; }
  std::size_t size() const { return size_; }

  std::uint64_t kmers() const { return kmers_; }
  std::uint64_t bases() const { return kmers_ + size() * (k_ - 1); }

  /// Valid until the next add().
  Segment operator[](std::size_t index) const {
    const Block& block = blocks_[index / block_size];
    const std::string_view records{block.records.data(), block.records.size()};
    return Segment{records.substr(block.starts[index % block_size])};
  }

  std::uint64_t kmers_in(std::size_t index) const { return (*this)[index].length() - k_ + 1; }

  void add(std::string_view bases, std::uint64_t occurrences);
  /// It must not be one of these.
  void add(const Segment& segment);

  /// Calls `take(index, segment)` for each, and frees the memory as it goes. Leaves it empty.
  template <typename Take>
  void consume(Take take) {
    for (std::size_t index = 0; index < size_; ++index) {
      take(index, (*this)[index]);
      if ((index + 1) % block_size == 0) blocks_[index / block_size] = Block{};
    }
    *this = Segments{k_};
  }

 private:
  /// In blocks, the graph is never held twice, neither to grow nor to move. Each is large enough
  /// to go back to the system when it is freed.
  static constexpr std::size_t block_size = 1 << 17;

  struct Block {
    std::vector<char> records;
    std::vector<std::size_t> starts;
  };

  /// Returns what to append its record to.
  std::vector<char>& begin_segment(std::size_t length);

  int k_;
  std::size_t size_ = 0;
  std::uint64_t kmers_ = 0;
  std::vector<Block> blocks_;
};

/// Replaces the text with that of the other strand.
inline void flip(std::string& bases) {
  std::ranges::reverse(bases);
  for (char& base : bases) base = letter_of(code_of(base) ^ 3);
}

}  // namespace kmer
