// The two ways to count. Both are collective, read the whole input, and leave every distinct k-mer
// with its count at one process, which hands them to `take` a batch at a time.
#pragma once

#include <functional>
#include <span>

#include "dna/minimizer.hpp"
#include "input/reads.hpp"

namespace kmer {

template <KmerWord Word>
using CountsHandler = std::function<void(std::span<const CountedKmer<Word>> counts)>;

/// So many buckets that the table for one of them stays in a core's cache.
Partition partition_for(const Reads& reads, int ranks);

/// Sends super-k-mers to the homes of their minimizers. Each batch is one bucket, in order.
template <KmerWord Word>
void count_super_kmers(Team& team, Reads& reads, const Partition& partition,
                       const CountsHandler<Word>& take);

/// Sends every k-mer as an update to a distributed hash map: 16 bytes, or 24 if k is above 32.
template <KmerWord Word>
void count_updates(Team& team, Reads& reads, const CountsHandler<Word>& take);

}  // namespace kmer
