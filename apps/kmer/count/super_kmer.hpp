// Consecutive k-mers of a read that share a minimizer, in one item of two words.
#pragma once

#include <cstdint>

#include "dna/hash.hpp"
#include "dna/kmer.hpp"

namespace kmer {

template <KmerWord Word>
class SuperKmer {
  static constexpr int bucket_bits = 16;
  static constexpr int length_bits = 7;
  static constexpr int scale_shift = bucket_bits + length_bits;
  static constexpr int header_bits = scale_shift + 3;

 public:
  /// 20, 52 or 116: as many as a 13-mer can be part of, at the largest k for the word.
  static constexpr int max_kmers = 1 + (8 * sizeof(Word) - header_bits) / 2;
  static constexpr int max_scale = 7;

  SuperKmer() = default;
  /// `first` holds the first k bases and no more, and `rest` at least those that follow, both from
  /// the lowest bits up. There are at most k k-mers.
  SuperKmer(Word first, Word rest, int kmers, std::uint16_t bucket)
      : first_(first),
        rest_((rest << header_bits & mask_of<Word>(header_bits / 2 + kmers - 1)) |
              Word(kmers << bucket_bits | bucket)) {}

  std::uint16_t bucket() const { return static_cast<std::uint16_t>(rest_); }
  int kmers() const { return static_cast<int>(header() >> bucket_bits) % (1 << length_bits); }

  /// How many copies it stands for.
  std::uint64_t weight() const { return std::uint64_t{1} << 2 * (header() >> scale_shift); }
  SuperKmer one_copy() const { return {first_, rest_ & ~Word(max_scale << scale_shift)}; }

  /// Of one copy. `take` gets the fewest items whose weights add up to `copies`.
  template <typename Take>
  void for_copies(std::uint64_t copies, Take take) const {
    for (int scale = 0; copies > 0; ++scale, copies /= 4) {
      for (; scale == max_scale ? copies > 0 : copies % 4 != 0; --copies)
        take(SuperKmer{first_, rest_ | Word(scale << scale_shift)});
    }
  }

  /// The same for a super-k-mer and its reverse complement.
  SuperKmer on_lower_strand(int length) const {
    const int more = kmers() - 1;
    const int shared_bits = 2 * (length - more);
    // In two steps, since a shift by the width of the word would be undefined.
    const Word last = first_ >> 2 * more | rest_ >> header_bits << 1 << (shared_bits - 1);
    const Word first = reverse_complement(last, length);
    const Word rest = reverse_complement(first_, length) >> 1 >> (shared_bits - 1);
    const bool flips = first < first_;
    return {either(flips, first, first_), either(flips, rest << header_bits | header(), rest_)};
  }

  /// Writes the k-mers, each with `count`, and returns their end.
  template <Strands Counted>
  CountedKmer<Word>* expand(int length, std::uint64_t count, CountedKmer<Word>* out) const {
    // Bases from the lowest bits up are a reversed k-mer, so the complement is the other strand.
    RollingKmer<Word> window{length, ~first_ & mask_of<Word>(length)};
    Word rest = rest_ >> header_bits;
    for (int left = kmers(); left > 0; --left) {
      *out++ = {window.name(Counted), count};
      window.slide(static_cast<unsigned>(rest) & 3);
      rest = rest >> 2;
    }
    return out;
  }

  bool operator==(const SuperKmer&) const = default;
  friend std::uint64_t hash_of(const SuperKmer& item) {
    return hash_of(item.first_) + 3 * hash_of(item.rest_);
  }

 private:
  SuperKmer(Word first, Word rest) : first_(first), rest_(rest) {}

  unsigned header() const { return static_cast<unsigned>(rest_) % (1U << header_bits); }

  Word first_ = 0;
  Word rest_ = 0;
};

}  // namespace kmer
