// Where a k-mer lives. Its minimizer is the lowest score among its m-mers, taken on both strands.
// Neighbours in a read mostly share it, so they can travel together and meet again in one bucket.
#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>

#include "dna/hash.hpp"
#include "dna/kmer.hpp"

namespace kmer {

using Minimizer = std::uint32_t;

/// No m-mer has this score.
inline constexpr Minimizer no_minimizer = 0;

/// Shorter m-mers are too few to load thousands of processes evenly, and longer ones change more
/// often along a read. It stays below k so that a junction of k - 1 bases has a minimizer too.
constexpr int minimizer_length(int k) {
  return std::clamp(k - 1, 1, 13);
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

template <KmerWord Word>
EndMinimizers end_minimizers(Word kmer, int k) {
  const int length = minimizer_length(k);
  const auto mask = static_cast<std::uint32_t>(mask_of<Narrow>(length));
  const Word reverse = reverse_complement(kmer, k);
  const int last_start = k - length;
  EndMinimizers minimizers;
  for (int start = 0; start <= last_start; ++start) {
    const auto forward_mmer = static_cast<std::uint32_t>(kmer >> 2 * (last_start - start)) & mask;
    const auto reverse_mmer = static_cast<std::uint32_t>(reverse >> 2 * start) & mask;
    const Minimizer score = score_of(std::min(forward_mmer, reverse_mmer));
    if (start < last_start) minimizers.first = std::min(minimizers.first, score);
    if (start > 0) minimizers.last = std::min(minimizers.last, score);
  }
  return minimizers;
}

}  // namespace kmer
