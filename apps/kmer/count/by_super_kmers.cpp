// Counting in two steps: file super-k-mers in buckets as they arrive, then count bucket by bucket.
// If the buckets don't all fit the memory, the input is read again for those that were left out.
// The k-mers of a bucket that does not fit even by itself come last. They are filed one by one, and
// spread over all processes by their own hashes.
#include <algorithm>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "count/bucket_counter.hpp"
#include "count/counting.hpp"
#include "count/repeat_filter.hpp"
#include "count/scanner.hpp"
#include "crew/collectives.hpp"
#include "crew/epoch.hpp"
#include "libraries.hpp"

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

/// Calls send(rank, item) for the super-k-mers of a block that belong in the wanted buckets.
template <KmerWord Word>
class ByMinimizer {
 public:
  ByMinimizer(const Partition& partition, int k)
      : partition_(partition),
        k_(k),
        scanner_(std::make_unique<Scanner>(k, partition.minimizer_length(k))) {}

  void cut(const TextBlock& block, BucketRange wanted, int round, const auto& send) {
    const int k = k_;
    const int most_kmers = std::min(k, SuperKmer<Word>::max_kmers);
    const bool is_first_pass = wanted.begin == 0;
    Scanner& scanner = *scanner_;
    for (const Run& run : choose_runs(scanner.scan(block), partition_, wanted, room_)) {
      const Home home = partition_.home_of(run.minimizer);
      if (!wanted.contains(home.bucket) || (round < home.rounds_filed && is_first_pass)) continue;
      const int end = run.start + run.kmers;
      // Only in a repeat does one minimizer last for more than one item.
      for (int start = run.start; start < end; start += most_kmers) {
        send(home.rank,
             {scanner.bases_at<Word>(start) & mask_of<Word>(k), scanner.bases_at<Word>(start + k),
              std::min(end - start, most_kmers), home.bucket});
      }
    }
  }

 private:
  const Partition& partition_;
  int k_;
  std::unique_ptr<Scanner> scanner_;
  std::vector<Run> room_ = std::vector<Run>(TextBlock::capacity);
};

std::uint64_t name_of_bucket(relay::Rank rank, int bucket) {
  return static_cast<std::uint64_t>(rank) << 32 | bucket;
}

/// The same for each k-mer of the buckets of `first` that were turned away, with its home in
/// `second`.
template <KmerWord Word>
class OneByOne {
 public:
  /// `turned_away` has their names, ascending.
  OneByOne(const Partition& first, std::span<const std::uint64_t> turned_away,
           const Partition& second, int k)
      : first_(first),
        turned_away_(turned_away),
        second_(second),
        k_(k),
        scanner_(std::make_unique<Scanner>(k, first.minimizer_length(k))) {}

  void cut(const TextBlock& block, BucketRange wanted, int /*round*/, const auto& send) {
    for (const Run& run : scanner_->scan(block)) {
      const Home old = first_.home_of(run.minimizer);
      if (!std::ranges::binary_search(turned_away_, name_of_bucket(old.rank, old.bucket))) continue;
      for (int start = run.start; start < run.start + run.kmers; ++start) {
        const Word bases = scanner_->bases_at<Word>(start) & mask_of<Word>(k_);
        const Word either_strand = std::min(bases, reverse_complement(bases, k_));
        const Home home = second_.home_of(static_cast<Minimizer>(spreading_hash(either_strand)));
        if (wanted.contains(home.bucket)) send(home.rank, {bases, 0, 1, home.bucket});
      }
    }
  }

 private:
  const Partition& first_;
  std::span<const std::uint64_t> turned_away_;
  const Partition& second_;
  int k_;
  std::unique_ptr<Scanner> scanner_;
};

/// It stops short once a decoder has mapped more than was left for it, and before that is filled.
ReadTotals scan_while_decoders_fit(Reads& reads, std::uint64_t slack_bytes, const auto& scan) try {
  return reads.scan_compressed([&](const TextBlock& block) {
    if (reads.has_decoder_outgrown(slack_bytes)) throw DecoderHasGrown{};
    scan(block);
  });
} catch (const DecoderHasGrown&) {
  return {};
}

/// One epoch. The last round is that of the compressed files. Only the first pass has
/// `decoder_slack_bytes`, since it meets every frame.
template <KmerWord Word>
ReadTotals file_round(Team& team, Reads& reads, Filing<Word>& filing, BucketCounter<Word>& counter,
                      auto& cutter, int round, std::optional<std::uint64_t> decoder_slack_bytes) {
  using Item = SuperKmer<Word>;
  BucketStore<Item>& buckets = filing.buckets();
  const auto squeeze = [&](int bucket) { return counter.count_items(buckets, bucket); };
  auto epoch = begin_epoch<Item>(
      team, [&](const Item& item, relay::Rank) { buckets.add(item.bucket(), item, squeeze); });
  const auto send = [&](relay::Rank rank, const Item& item) { epoch.send(rank, item); };
  RepeatFilter<Word, decltype(send)> filter{send};

  const BucketRange wanted = buckets.range();
  const auto send_block = [&](const TextBlock& block) {
    cutter.cut(block, wanted, round,
               [&](relay::Rank rank, const Item& item) { filter.add(rank, item); });
    epoch.poll_while_busy();
  };
  const bool is_plain = round < filing.plain_rounds();
  ReadTotals totals;
  if (is_plain) {
    totals = reads.scan_plain(round, filing.plain_rounds(), send_block);
  } else if (decoder_slack_bytes) {
    totals = scan_while_decoders_fit(reads, *decoder_slack_bytes, send_block);
  } else {
    totals = reads.scan_compressed(send_block);
  }
  filter.flush();
  epoch.finish();
  if (!is_plain && decoder_slack_bytes) reads.require_decoders_within(*decoder_slack_bytes);
  if (!is_plain) reads.verify_compressed();
  filing.end_round(team);
  return totals;
}

/// Fills and counts all buckets of a filing that has been opened with `most_bytes`.
template <KmerWord Word>
void make_passes(Team& team, Reads& reads, Filing<Word>& filing, std::uint64_t most_bytes,
                 auto cutter, BucketCounter<Word>& counter, const CountsHandler<Word>& handler,
                 Intake& intake) {
  const std::uint64_t table_bytes = most_bytes / 8;
  counter.allow_bytes(table_bytes);
  do {
    team.move_to(Step::reading);
    reads.restart();
    const auto slack_bytes = intake.passes == 0 ? std::optional{table_bytes / 4} : std::nullopt;
    for (int round = 0; round <= filing.plain_rounds(); ++round) {
      const ReadTotals totals =
          file_round(team, reads, filing, counter, cutter, round, slack_bytes);
      if (intake.passes == 0) intake.add_own(totals);
    }

    team.move_to(Step::counting);
    const BucketRange range = filing.buckets().range();
    const int buckets = filing.partition().buckets_per_rank();
    if (range.size() == buckets) {
      // No later pass will need what the buckets have left.
      counter.allow_bytes(table_bytes + most_bytes -
                          std::min(filing.buckets().bytes(), most_bytes));
    }
    for (int bucket = range.begin; bucket < range.end; ++bucket) {
      counter.count(filing.buckets(), bucket, handler.take);
      handler.end_bucket();
      team.report(bucket + 1, buckets);
    }
    handler.end_pass();
    ++intake.passes;
  } while (filing.begin_next_pass());
}

}  // namespace

template <KmerWord Word>
Intake count_super_kmers(Team& team, Reads& reads, Filing<Word>& filing, std::uint64_t most_bytes,
                         const CountsHandler<Word>& handler) {
  // See journal/370-the-lead-only-writes.md.
  constexpr int least_ranks_to_spare_one = 16;
  const bool spares_lead = handler.occupies_lead && team.size() >= least_ranks_to_spare_one;
  filing.open(team, reads, reads.estimate_bases(), most_bytes, spares_lead);
  Intake intake{.resumed_items = filing.buckets().item_count(), .passes = 0};
  BucketCounter<Word> counter{team, reads.k(), reads.strands()};
  make_passes(team, reads, filing, most_bytes, ByMinimizer<Word>{filing.partition(), reads.k()},
              counter, handler, intake);
  if (intake.passes == 1) return intake;

  std::vector<std::uint64_t> turned_away;
  for (const int bucket : filing.buckets().turned_away()) {
    turned_away.push_back(name_of_bucket(team.rank(), bucket));
  }
  turned_away = broadcast(team, gather_all(team, turned_away));
  if (turned_away.empty()) return intake;
  filing.discard();
  Filing<Word> rest;
  rest.open(team, reads, add_up(team, intake.totals.bases), most_bytes, spares_lead);
  rest.buckets().never_turn_away();
  make_passes(team, reads, rest, most_bytes,
              OneByOne<Word>{filing.partition(), turned_away, rest.partition(), reads.k()}, counter,
              handler, intake);
  return intake;
}

template Intake count_super_kmers(Team&, Reads&, Filing<Narrow>&, std::uint64_t,
                                  const CountsHandler<Narrow>&);
template Intake count_super_kmers(Team&, Reads&, Filing<Wide>&, std::uint64_t,
                                  const CountsHandler<Wide>&);
template Intake count_super_kmers(Team&, Reads&, Filing<Huge>&, std::uint64_t,
                                  const CountsHandler<Huge>&);

}  // namespace kmer
