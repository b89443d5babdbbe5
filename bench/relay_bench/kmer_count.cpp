#include "relay_bench/kmer_count.hpp"

#include <algorithm>
#include <cstddef>
#include <span>
#include <utility>
#include <vector>

#include "relay/updates/hash_map.hpp"
#include "relay_bench/run_steps.hpp"
#include "workload/kmer_spectrum.hpp"

namespace bench {
namespace {

/// Turns draws into k-mers. If there are hot ones, they take 30% of the draws, each in its turn.
class KmerSource {
 public:
  KmerSource(const KmerSpectrum& spectrum, std::span<const std::uint64_t> hot_kmers)
      : spectrum_(spectrum), hot_kmers_(hot_kmers) {}

  [[gnu::always_inline]] void for_each(KeyStream draws, auto use) {
    const KmerSpectrum spectrum = spectrum_;
    if (hot_kmers_.empty()) {
      for (; !draws.empty(); draws.pop()) use(spectrum.kmer_for(draws.front()));
      return;
    }
    for (; !draws.empty(); draws.pop()) {
      const std::uint64_t drawn = draws.front();
      const std::uint64_t is_hot = (drawn * 0x9e3779b97f4a7c15 >> 32) < Draw::fraction_of(0.3);
      const std::uint64_t kmer = spectrum.kmer_for(drawn);
      use(kmer ^ ((kmer ^ hot_kmers_[next_hot_]) & -is_hot));
      next_hot_ += is_hot;
      if (next_hot_ == hot_kmers_.size()) next_hot_ = 0;
    }
  }

 private:
  KmerSpectrum spectrum_;
  std::span<const std::uint64_t> hot_kmers_;
  std::size_t next_hot_ = 0;
};

/// Rank 0's k-mers in a stretch of the genome, which starts elsewhere for each process.
std::vector<std::uint64_t> find_hot_kmers(const relay::Job& job, const auto& counts,
                                          std::uint64_t genome_size) {
  constexpr std::uint64_t longest_stretch = 1 << 27;
  std::vector<std::uint64_t> kmers;
  std::uint64_t position = genome_size / job.size() * job.rank();
  for (std::uint64_t left = std::min(genome_size, longest_stretch); left > 0; --left) {
    const std::uint64_t kmer = KmerSpectrum::kmer_at(position);
    if (counts.owner(kmer) == 0) kmers.push_back(kmer);
    if (++position == genome_size) position = 0;
  }
  return kmers;
}

void note(Tally& tally, std::uint64_t kmer, std::uint64_t count) {
  tally.count += count;
  tally.key_sum += count * kmer;
  tally.checksum += count * scramble(kmer);
}

/// An entry that a search does not find, such as a key's second, is left out, and spoils the tally.
Tally tally_of(const auto& counts) {
  Tally tally;
  counts.local().for_each([&](std::uint64_t kmer, const std::uint64_t& count) {
    if (counts.local().find(kmer) == &count) note(tally, kmer, count);
  });
  return tally;
}

[[gnu::noinline]] void count_all(auto& counts, KmerSource& source, KeyStream draws) {
  source.for_each(draws, [&counts](std::uint64_t kmer) { counts.add(kmer, 1); });
}

void finish(relay::Updates& updates) {
  if (updates.finish() == relay::Status::failed) throw JobFailed(updates.failure().value());
}

}  // namespace

TimedRun run_kmer_count(const relay::Job& job, const Settings& settings,
                        std::optional<std::uint64_t>& seed) {
  {
    relay::Conveyor<Update<16>> conveyor{job, settings.conveyor};
    agree_on_seed(conveyor, settings, seed);
  }
  relay::Updates updates{job};
  relay::HashMap<std::uint64_t, std::uint64_t> counts{updates, {.conveyor = settings.conveyor}};
  const KeyStream draws{seed.value(), job.rank(), settings.items * settings.epochs};
  const bool has_hot_process = settings.pattern == PatternKind::hot;
  const std::uint64_t even_draws = has_hot_process ? draws.size() * 7 / 10 : draws.size();
  const KmerSpectrum spectrum{settings.kmers * job.size(), even_draws * job.size()};
  std::vector<std::uint64_t> hot_kmers;
  if (has_hot_process) hot_kmers = find_hot_kmers(job, counts, spectrum.genome_size());

  TimedRun result;
  Progress progress{job.rank() == 0, settings.items, settings.epochs};
  KmerSource source{spectrum, hot_kmers};
  KeyStream draws_left = draws;
  finish(updates);
  time_epochs(counts, settings, progress, result, [&] {
    constexpr std::uint64_t part_items = 1 << 16;
    for (KeyStream left = draws_left.take(settings.items); !left.empty() && !updates.failure();) {
      count_all(counts, source, left.take(part_items));
      progress.update(left.size());
    }
    finish(updates);
    return Tally{};
  });
  result.table_keys = counts.local().size();
  result.table_bytes = counts.local().memory_bytes();
  // Where processes share cores, an early start on verification would delay the others' `done`.
  finish(updates);
  result.got = tally_of(counts);

  result.sent.resize(job.size());
  KmerSource again{spectrum, hot_kmers};
  replay_in_parts(job, draws, [&](KeyStream part) {
    again.for_each(part,
                   [&](std::uint64_t kmer) { note(result.sent[counts.owner(kmer)], kmer, 1); });
  });
  return result;
}

}  // namespace bench
