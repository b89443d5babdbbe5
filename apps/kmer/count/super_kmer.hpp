// Consecutive k-mers of a read that share a minimizer, in one item of two words.
#pragma once

#include <cstdint>

#include "dna/kmer.hpp"

namespace kmer {

template <KmerWord Word>
class SuperKmer {
  static constexpr int bucket_bits = 16;
  static constexpr int header_bits = bucket_bits + 8;

 public:
  /// 21 or 53: as many as one m-mer can be part of, at the largest k for the word.
  static constexpr int max_kmers = 1 + (8 * sizeof(Word) - header_bits) / 2;

  SuperKmer() = default;
  /// `first` holds the first k bases, and `rest` those that follow, both from the lowest bits up.
  /// Higher bits may hold anything.
  SuperKmer(Word first, Word rest, int kmers, std::uint16_t bucket)
      : first_(first), rest_(rest << header_bits | Word(kmers) << bucket_bits | bucket) {}

  std::uint16_t bucket() const { return static_cast<std::uint16_t>(rest_); }
  int kmers() const { return static_cast<std::uint8_t>(rest_ >> bucket_bits); }

  /// Writes the canonical k-mers and returns their end.
  Word* expand(int k, Word* out) const {
    // Bases from the lowest bits up are a reversed k-mer, so the complement is the other strand.
    RollingKmer<Word> window{k, ~first_ & mask_of<Word>(k)};
    Word rest = rest_ >> header_bits;
    for (int left = kmers(); left > 0; --left) {
      *out++ = window.canonical();
      window.slide(static_cast<unsigned>(rest) & 3);
      rest >>= 2;
    }
    return out;
  }

 private:
  Word first_ = 0;
  Word rest_ = 0;
};

}  // namespace kmer
