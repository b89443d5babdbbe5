// The local half of compaction. Neighbouring k-mers mostly share a minimizer, and so a bucket,
// where they are glued into fragments without any traffic. A ninth as many pieces are left.
#pragma once

#include <vector>

#include "count/partition.hpp"
#include "graph/segments.hpp"
#include "team/team.hpp"

namespace kmer {

/// This process's k-mers, by the bucket of their minimizer. Buckets beyond those of the
/// partition may hold any k-mers.
template <KmerWord Word>
using KmerBuckets = std::vector<std::vector<CountedKmer<Word>>>;

/// Collective. Every fragment is part of one unitig.
template <KmerWord Word>
Segments glue_fragments(Team& team, KmerBuckets<Word> buckets, const Partition& partition, int k);

}  // namespace kmer
