// The two ways to count. Both are collective, read the whole input, and leave every distinct k-mer
// with its count at one process, which hands them to `take` a batch at a time. Each goes on from
// what an earlier attempt has left, and returns this process's part of the intake.
#pragma once

#include <functional>
#include <span>

#include "count/filing.hpp"
#include "input/reads.hpp"
#include "relay/state/checkpoints.hpp"

namespace kmer {

template <KmerWord Word>
using CountsHandler = std::function<void(std::span<const CountedKmer<Word>> counts)>;

/// Sends super-k-mers to the homes of their minimizers. Each batch is one bucket, in order.
template <KmerWord Word>
Intake count_super_kmers(Team& team, Reads& reads, Filing<Word>& filing,
                         const CountsHandler<Word>& take);

/// Sends every k-mer as an update to a distributed hash map: 16 bytes, or 24 if k is above 32.
/// It can resume only with `checkpoints`, and only if no file is gzipped.
template <KmerWord Word>
Intake count_updates(Team& team, Reads& reads, relay::Checkpoints* checkpoints,
                     const CountsHandler<Word>& take);

}  // namespace kmer
