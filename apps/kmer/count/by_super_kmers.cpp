// Counting in two steps: file super-k-mers in buckets as they arrive, then count bucket by bucket.
#include <algorithm>
#include <array>
#include <memory>

#include "count/bucket_store.hpp"
#include "count/count_table.hpp"
#include "count/counting.hpp"
#include "count/scanner.hpp"
#include "count/super_kmer.hpp"
#include "team/epoch.hpp"

namespace kmer {
namespace {

template <KmerWord Word>
using Buckets = BucketStore<SuperKmer<Word>>;

template <KmerWord Word>
Buckets<Word> distribute(Team& team, Reads& reads, const Partition& partition) {
  using Item = SuperKmer<Word>;
  Buckets<Word> buckets(partition.buckets_per_rank);
  auto epoch = begin_epoch<Item>(
      team, [&](const Item& item, relay::Rank) { buckets.add(item.bucket(), item); });

  const int k = reads.k();
  const auto scanner = std::make_unique<Scanner>(k);
  reads.scan([&](const TextBlock& block) {
    for (const Run& run : scanner->scan(block)) {
      const Home home = partition.home_of(run.minimizer);
      const int end = run.start + run.kmers;
      // Only in a repeat does one minimizer last for more than one item.
      for (int start = run.start; start < end; start += Item::max_kmers) {
        epoch.send(home.rank, {scanner->bases_at<Word>(start), scanner->bases_at<Word>(start + k),
                               std::min(end - start, Item::max_kmers), home.bucket});
      }
    }
    epoch.poll();
  });
  epoch.finish();
  return buckets;
}

template <KmerWord Word>
void count_bucket(const Buckets<Word>& buckets, int bucket, int k, CountTable<Word>& table) {
  constexpr int batch_size = 1024;
  std::array<Word, batch_size + SuperKmer<Word>::max_kmers> batch;
  Word* end = batch.data();
  buckets.for_each_span(bucket, [&](std::span<const SuperKmer<Word>> items) {
    for (const SuperKmer<Word>& item : items) {
      end = item.expand(k, end);
      if (end - batch.data() >= batch_size) {
        table.add({batch.data(), end});
        end = batch.data();
      }
    }
  });
  table.add({batch.data(), end});
}

}  // namespace

Partition partition_for(const Reads& reads, int ranks) {
  constexpr std::uint64_t bases_per_bucket = 64 * 1024;
  // Filing slows down once the ends of all buckets no longer fit in the cache.
  constexpr std::uint64_t max_buckets = 8192;
  const std::uint64_t wanted = reads.estimate_bases() / ranks / bases_per_bucket + 1;
  return {ranks, static_cast<int>(std::min(wanted, max_buckets))};
}

template <KmerWord Word>
void count_super_kmers(Team& team, Reads& reads, const Partition& partition,
                       const CountsHandler<Word>& take) {
  const Buckets<Word> buckets = distribute<Word>(team, reads, partition);
  team.move_to(Step::counting);
  CountTable<Word> table;
  std::vector<CountedKmer<Word>> counts;
  for (int bucket = 0; bucket < partition.buckets_per_rank; ++bucket) {
    count_bucket(buckets, bucket, reads.k(), table);
    table.take_all(counts);
    take(counts);
    team.report(bucket + 1, partition.buckets_per_rank);
  }
}

template void count_super_kmers(Team&, Reads&, const Partition&, const CountsHandler<Narrow>&);
template void count_super_kmers(Team&, Reads&, const Partition&, const CountsHandler<Wide>&);

}  // namespace kmer
