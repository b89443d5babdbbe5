// The super-k-mers that have arrived in this process. They last through attempts, so that after a
// loss only those of the lost, and of the rounds that were not done, are sent again.
//
// A relay::State would copy them, and move all of them after a loss. They are as large as the
// traffic that brought them, so that would cost more than starting again.
//
// A pass over the input fills as many buckets as fit the memory of every process. Nothing is kept
// through a loss once it is clear that there will be more than one.
#pragma once

#include <cstdint>
#include <optional>

#include "count/bucket_store.hpp"
#include "count/partition.hpp"
#include "count/super_kmer.hpp"
#include "input/reads.hpp"

namespace kmer {

template <KmerWord Word>
class Filing {
 public:
  using Buckets = BucketStore<SuperKmer<Word>>;

  /// Collective. Keeps the rounds that are done and shares out the buckets of the lost. If the
  /// survivors have nothing to go on from, it starts afresh. `most_bytes` is for the buckets.
  /// Their number follows `bases`, those of the whole input. A lead that is spared gets no new
  /// ones.
  void open(Team& team, const Reads& reads, std::uint64_t bases, std::uint64_t most_bytes,
            bool spares_lead);

  /// Collective, when the epoch of the next round is done. All then have the same range of buckets.
  void end_round(Team& team);
  /// Empties the buckets and opens those that follow them. False if there are none.
  bool begin_next_pass();

  /// Frees the buckets, once no process needs them to count. The partition stays.
  void discard();

  /// Into how many the plain files are cut. It is the same in every attempt.
  int plain_rounds() const { return plain_rounds_; }
  const Partition& partition() const { return partition_; }
  Buckets& buckets() { return buckets_; }

 private:
  void hand_to_newcomers(Team& team, relay::Rank giver);

  Partition partition_;
  Buckets buckets_;
  int plain_rounds_ = 0;
  std::uint64_t fingerprint_ = 0;
  /// Of the last attempt that opened this, or nothing in a newcomer.
  std::optional<int> generation_;
  /// In that generation, by whose ranks the partition names its owners.
  relay::Rank rank_ = 0;
  int rounds_done_ = 0;
  bool is_discarded_ = false;
};

}  // namespace kmer
