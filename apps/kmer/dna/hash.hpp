// Hashes that are the same on every host: for tables, for choosing a rank, and for fingerprints.
#pragma once

#include <cstdint>

#include "crew/hash.hpp"
#include "dna/kmer.hpp"

namespace kmer {

using relay::crew::hash_of;
using relay::crew::hash_text;

constexpr std::uint64_t hash_of(Wide word) {
  return hash_of(hash_of(static_cast<Narrow>(word >> 64)) + static_cast<Narrow>(word));
}

constexpr std::uint64_t hash_of(Huge word) {
  return hash_of(hash_of(word[3]) + word[2]) + 5 * hash_of(hash_of(word[1]) + word[0]);
}

/// Independent of hash_of(), so that the words of one rank still fill a table evenly.
template <KmerWord Word>
constexpr std::uint64_t spreading_hash(Word word) {
  return hash_of(hash_of(word)) >> 32;
}

constexpr int spread_by_hash(std::uint64_t spreading_hash, int ranks) {
  return static_cast<int>(spreading_hash * ranks >> 32);
}

/// Spreads words evenly over the ranks, in the order of their spreading hashes.
template <KmerWord Word>
constexpr int spread(Word word, int ranks) {
  return spread_by_hash(spreading_hash(word), ranks);
}

}  // namespace kmer
