// Finds the runs of k-mers that share a minimizer in a block of text.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <span>

#include "dna/minimizer.hpp"
#include "dna/text_block.hpp"

namespace kmer {

/// The k-mers that start at `start` and the `kmers` - 1 places after it.
struct Run {
  std::uint16_t start = 0;
  std::uint16_t kmers = 0;
  Minimizer minimizer = no_minimizer;
};

class Scanner {
 public:
  /// Every pass reads a little past the end of the block.
  static constexpr std::size_t padded_size = TextBlock::capacity + 256;
  template <typename T>
  using ByPosition = std::array<T, padded_size>;

  Scanner(int k, int minimizer_length) : k_(k), minimizer_length_(minimizer_length) {}

  /// Valid until the next scan.
  std::span<const Run> scan(const TextBlock& block);

  /// In place of a scan, for k up to 15: the k-mer at each place plus one, or zero if there is
  /// none.
  std::span<const std::uint32_t> number_kmers(const TextBlock& block, Strands strands);

  /// The bases of the block scanned last, from `position` on, and from the lowest bits up.
  template <KmerWord Word>
  Word bases_at(std::size_t position) const {
    const std::uint8_t* const bytes = &packed_[position / 4];
    const unsigned shift = 2 * (position % 4);
    Word word;
    std::memcpy(&word, bytes, sizeof word);
    // In two steps, since a shift by the width of the word would be undefined.
    return word >> shift | Word{bytes[sizeof word]} << 1 << (8 * sizeof word - 1 - shift);
  }

 private:
  void blank_broken_kmers(std::size_t letters);
  std::span<const Run> collect_runs();

  int k_;
  int minimizer_length_;
  alignas(64) ByPosition<Minimizer> minimizers_{};
  alignas(64) ByPosition<std::uint8_t> is_other_letter_{};
  alignas(64) std::array<std::uint8_t, padded_size / 4> packed_{};
  std::array<Run, TextBlock::capacity + 1> runs_{};
};

}  // namespace kmer
