// K-mers and the edges between them. A base takes two bits, and its complement is base ^ 3.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <relay/relay.hpp>

inline constexpr int kmer_length = 31;
/// In place of N, and of the base beyond the end of a read.
inline constexpr unsigned no_base = 4;

inline unsigned base_of(char letter) {
  static constexpr auto bases = [] {
    std::array<std::uint8_t, 256> table{};
    table.fill(no_base);
    for (const int base : {0, 1, 2, 3}) table["ACGT"[base]] = base;
    return table;
  }();
  return bases[static_cast<std::uint8_t>(letter)];
}

/// A hash of 16 bases that is the same on both strands.
inline std::uint32_t score_of(std::uint32_t forward, std::uint32_t reverse) {
  return (forward ^ 0x2c9277b5) * (reverse ^ 0x2c9277b5);
}

/// A k-mer as it reads on one strand, and on the other. The first base has the highest bits.
struct Strand {
  std::uint64_t forward = 0;
  std::uint64_t reverse = 0;

  static Strand of(std::uint64_t bases) {
    std::uint64_t word = __builtin_bswap64(~bases);
    word = (word >> 2 & 0x3333333333333333) | (word & 0x3333333333333333) << 2;
    word = (word >> 4 & 0x0f0f0f0f0f0f0f0f) | (word & 0x0f0f0f0f0f0f0f0f) << 4;
    return {bases, word >> (64 - 2 * kmer_length)};
  }

  Strand followed_by(unsigned base) const {
    constexpr std::uint64_t mask = (std::uint64_t{1} << 2 * kmer_length) - 1;
    return {(forward << 2 | base) & mask,
            reverse >> 2 | std::uint64_t{base ^ 3} << 2 * (kmer_length - 1)};
  }
  Strand flipped() const { return {reverse, forward}; }
  bool is_flipped() const { return reverse < forward; }
  std::uint64_t name() const { return std::min(forward, reverse); }
  unsigned first_base() const { return forward >> 2 * (kmer_length - 1); }

  /// Of the 16 bases that end so many before its last.
  std::uint32_t score(int skipped) const {
    return score_of(forward >> 2 * skipped, reverse >> 2 * (kmer_length - 16 - skipped));
  }
};

/// A k-mer by its name, which is the lower of its strands.
struct Kmer {
  std::uint64_t name = 0;
  RELAY_FIELDS(name)

  /// Its minimizer: the lowest score within it. Neighbours mostly share that, and so their owner.
  std::uint32_t placed_by() const {
    const Strand strand = Strand::of(name);
    std::uint32_t lowest = strand.score(0);
#pragma GCC unroll 16
    for (int skipped = 1; skipped <= kmer_length - 16; ++skipped) {
      lowest = std::min(lowest, strand.score(skipped));
    }
    return lowest;
  }
};

/// A bit for each base that may follow a k-mer's name, and four more for its other strand.
using Edges = std::uint8_t;

inline Edges edge_from(Strand strand, unsigned base) {
  return 1 << (base + (strand.is_flipped() ? 4 : 0));
}

inline unsigned exits_of(Strand strand, Edges edges) {
  return strand.is_flipped() ? edges >> 4 : edges & 15;
}

inline bool has_one_exit(Strand strand, Edges edges) {
  return std::has_single_bit(exits_of(strand, edges));
}

/// Only if has_one_exit().
inline Strand next_of(Strand strand, Edges edges) {
  return strand.followed_by(std::countr_zero(exits_of(strand, edges)));
}
