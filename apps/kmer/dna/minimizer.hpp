// Where a k-mer lives. Its minimizer is the lowest score among its m-mers, taken on both strands.
// Neighbours in a read mostly share it, so they can travel together and meet again in one bucket.
#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include "dna/hash.hpp"
#include "dna/kmer.hpp"

namespace kmer {

using Minimizer = std::uint32_t;

/// No m-mer has this score.
inline constexpr Minimizer no_minimizer = 0;

/// Short m-mers are too few to load many processes evenly, and long ones change more often along a
/// read. It stays below k so that a junction of k - 1 bases has a minimizer too.
constexpr int minimizer_length(int k, int ranks) {
  constexpr std::int64_t least_mmers_per_rank = 2048;
  int length = std::min((k + 1) / 2, 13);
  while (std::int64_t{1} << 2 * length < least_mmers_per_rank * ranks) ++length;
  return std::clamp(std::min(length, k - 1), 1, 13);
}

/// An order that looks random, so that poly-A and its like attract no more than their share.
constexpr Minimizer score_of(std::uint32_t canonical_mmer) {
  return (canonical_mmer ^ 0x2c9277b5) * 0x9e3779b1 | 1;
}

/// The minimizers of a k-mer's first and last k - 1 bases. Its own is the lower of the two.
struct EndMinimizers {
  Minimizer first = std::numeric_limits<Minimizer>::max();
  Minimizer last = std::numeric_limits<Minimizer>::max();
};

/// Replaces `ends` with one entry for each k-mer. `length` is that of an m-mer.
template <KmerWord Word>
void find_end_minimizers(std::span<const CountedKmer<Word>> kmers, int kmer_length, int length,
                         std::vector<EndMinimizers>& ends);

}  // namespace kmer
