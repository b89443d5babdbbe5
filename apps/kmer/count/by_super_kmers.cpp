// Counting in two steps: file super-k-mers in buckets as they arrive, then count bucket by bucket.
// If the buckets don't all fit the memory, the input is read again for those that were left out.
#include <algorithm>
#include <memory>
#include <span>
#include <vector>

#include "count/bucket_counter.hpp"
#include "count/counting.hpp"
#include "count/repeat_filter.hpp"
#include "count/scanner.hpp"
#include "team/epoch.hpp"

namespace kmer {
namespace {

/// Which runs a pass wants can't be foreseen, so nothing branches on it here.
std::span<const Run> choose_runs(std::span<const Run> runs, const Partition& partition,
                                 BucketRange wanted, std::span<Run> room) {
  if (wanted.size() == partition.buckets_per_rank()) return runs;
  std::size_t count = 0;
  for (const Run& run : runs) {
    room[count] = run;
    count += wanted.contains(partition.home_of(run.minimizer).bucket) ? 1 : 0;
  }
  return room.first(count);
}

/// One epoch. The last round is that of the compressed files.
template <KmerWord Word>
ReadTotals file_round(Team& team, Reads& reads, Filing<Word>& filing, BucketCounter<Word>& counter,
                      int round) {
  using Item = SuperKmer<Word>;
  BucketStore<Item>& buckets = filing.buckets();
  const auto squeeze = [&](int bucket) { return counter.count_items(buckets, bucket); };
  auto epoch = begin_epoch<Item>(
      team, [&](const Item& item, relay::Rank) { buckets.add(item.bucket(), item, squeeze); });
  const auto send = [&](relay::Rank rank, const Item& item) { epoch.send(rank, item); };
  RepeatFilter<Word, decltype(send)> filter{send};

  const int k = reads.k();
  const int most_kmers = std::min(k, Item::max_kmers);
  const BucketRange wanted = buckets.range();
  const bool is_first_pass = wanted.begin == 0;
  const std::unique_ptr<Scanner> scanner =
      std::make_unique<Scanner>(k, filing.partition().minimizer_length(k));
  std::vector<Run> room(TextBlock::capacity);
  const auto send_block = [&](const TextBlock& block) {
    for (const Run& run : choose_runs(scanner->scan(block), filing.partition(), wanted, room)) {
      const Home home = filing.partition().home_of(run.minimizer);
      if (!wanted.contains(home.bucket) || (round < home.rounds_filed && is_first_pass)) continue;
      const int end = run.start + run.kmers;
      // Only in a repeat does one minimizer last for more than one item.
      for (int start = run.start; start < end; start += most_kmers) {
        filter.add(home.rank, {scanner->bases_at<Word>(start) & mask_of<Word>(k),
                               scanner->bases_at<Word>(start + k),
                               std::min(end - start, most_kmers), home.bucket});
      }
    }
    epoch.poll_while_busy();
  };
  const ReadTotals totals = round < filing.plain_rounds()
                                ? reads.scan_plain(round, filing.plain_rounds(), send_block)
                                : reads.scan_compressed(send_block);
  filter.flush();
  epoch.finish();
  if (round == filing.plain_rounds()) reads.verify_compressed();
  filing.end_round(team);
  return totals;
}

}  // namespace

template <KmerWord Word>
Intake count_super_kmers(Team& team, Reads& reads, Filing<Word>& filing, std::uint64_t most_bytes,
                         const CountsHandler<Word>& handler) {
  // See journal/370-the-lead-only-writes.md.
  constexpr int least_ranks_to_spare_one = 16;
  filing.open(team, reads, most_bytes,
              handler.occupies_lead && team.size() >= least_ranks_to_spare_one);
  Intake intake{.resumed_items = filing.buckets().item_count(), .passes = 0};
  BucketCounter<Word> counter{team, reads.k(), reads.strands()};
  do {
    team.move_to(Step::reading);
    reads.restart();
    for (int round = 0; round <= filing.plain_rounds(); ++round) {
      const ReadTotals totals = file_round(team, reads, filing, counter, round);
      if (intake.passes == 0) intake.add_own(totals);
    }

    team.move_to(Step::counting);
    const BucketRange range = filing.buckets().range();
    for (int bucket = range.begin; bucket < range.end; ++bucket) {
      handler.take(counter.count(filing.buckets(), bucket));
      team.report(bucket + 1, filing.partition().buckets_per_rank());
    }
    handler.end_pass();
    ++intake.passes;
  } while (filing.begin_next_pass());
  return intake;
}

template Intake count_super_kmers(Team&, Reads&, Filing<Narrow>&, std::uint64_t,
                                  const CountsHandler<Narrow>&);
template Intake count_super_kmers(Team&, Reads&, Filing<Wide>&, std::uint64_t,
                                  const CountsHandler<Wide>&);
template Intake count_super_kmers(Team&, Reads&, Filing<Huge>&, std::uint64_t,
                                  const CountsHandler<Huge>&);

}  // namespace kmer
