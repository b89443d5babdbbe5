// The ways to count. All are collective, read the whole input, and leave every distinct k-mer
// with its count at one process, which hands them to the handler a batch at a time. Each returns
// this process's part of the intake.
#pragma once

#include <functional>
#include <span>

#include "count/filing.hpp"
#include "input/reads.hpp"
#include "relay/state/checkpoints.hpp"

namespace kmer {

template <KmerWord Word>
struct CountsHandler {
  std::function<void(std::span<const CountedKmer<Word>> counts)> take;
  /// After the last batch of each bucket, even an empty one.
  std::function<void()> end_bucket = [] {};
  /// Collective. It must end any epoch that `take` has begun.
  std::function<void()> end_pass = [] {};
  /// Whether the lead has work to do on what everybody takes.
  bool occupies_lead = false;
};

/// Sends super-k-mers to the homes of their minimizers, and keeps up to `most_bytes` of them at a
/// time. It goes on from what an earlier attempt has left. The buckets come in order.
/// Any beyond those of the partition hold k-mers whose own buckets were too large, in any process.
/// It may throw DecoderHasGrown, but not once it has called the handler.
template <KmerWord Word>
Intake count_super_kmers(Team& team, Reads& reads, Filing<Word>& filing, std::uint64_t most_bytes,
                         const CountsHandler<Word>& handler);

/// Whether there are so few possible k-mers that each process should have a counter for each.
bool suits_an_array(const Reads& reads, int ranks, std::uint64_t most_bytes);
Intake count_in_array(Team& team, Reads& reads, const CountsHandler<Narrow>& handler);

/// Sends every k-mer as an update to a distributed hash map: 16, 24 or 40 bytes, as k decides.
/// It can resume only with `checkpoints`, and only if the input can be sliced.
template <KmerWord Word>
Intake count_updates(Team& team, Reads& reads, relay::Checkpoints* checkpoints,
                     const CountsHandler<Word>& handler);

}  // namespace kmer
