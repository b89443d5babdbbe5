// A junction has a minimizer too, and so a home. A k-mer's home is that of at least one of its two
// junctions. If the other junction lives elsewhere, neither bucket sees all that docks there, and
// both are told to leave that junction alone. At any other junction, one bucket knows everything.
#include "graph/fragments.hpp"

#include <array>
#include <bit>
#include <limits>
#include <string>

#include "crew/epoch.hpp"
#include "dna/hash.hpp"
#include "graph/crowded_buckets.hpp"
#include "graph/junction.hpp"

namespace kmer {
namespace {

/// Calls `take(entry, home)` for each k-mer.
template <KmerWord Word>
void for_each_home(std::span<const CountedKmer<Word>> kmers, const Partition& partition, int k,
                   const auto& take) {
  std::vector<EndMinimizers> ends;
  find_end_minimizers<Word>(kmers, k, partition.minimizer_length(k), ends);
  for (auto next = ends.begin(); const CountedKmer<Word>& entry : kmers) {
    const auto [first, last] = *next++;
    take(entry, partition.home_of(std::min(first, last)));
  }
}

/// How many k-mers each of this process's buckets would have, if all were at home.
template <KmerWord Word>
std::vector<std::uint64_t> tally(Team& team, const KmerBuckets<Word>& buckets,
                                 const Partition& partition, int k) {
  std::vector<std::uint64_t> sizes(partition.buckets_per_rank());
  auto epoch =
      begin_epoch<std::uint16_t>(team, [&](std::uint16_t bucket, relay::Rank) { ++sizes[bucket]; });
  for (std::size_t bucket = 0; bucket < buckets.size(); ++bucket) {
    if (bucket < sizes.size()) {
      sizes[bucket] += buckets[bucket].size();
    } else {
      for_each_home<Word>(buckets[bucket], partition, k,
                          [&](const auto&, Home home) { epoch.send(home.rank, home.bucket); });
    }
  }
  epoch.finish();
  return sizes;
}

/// Leaves the partition's buckets, and one more with the loose k-mers: those of crowded buckets,
/// spread by their own hashes.
template <KmerWord Word>
void send_home(Team& team, KmerBuckets<Word>& buckets, const Partition& partition,
               const CrowdedBuckets& crowded, int k) {
  struct Parcel {
    CountedKmer<Word> entry;
    std::uint16_t bucket = 0;
    bool is_loose = false;
  };
  std::vector<CountedKmer<Word>> loose;
  auto epoch = begin_epoch<Parcel>(team, [&](const Parcel& parcel, relay::Rank) {
    (parcel.is_loose ? loose : buckets[parcel.bucket]).push_back(parcel.entry);
  });
  const auto send = [&](const CountedKmer<Word>& entry, Home home) {
    const bool is_loose = crowded.contains(home.rank, home.bucket);
    epoch.send(is_loose ? spread(entry.kmer, team.size()) : home.rank,
               {entry, home.bucket, is_loose});
  };
  for (int bucket = 0; bucket < std::ssize(buckets); ++bucket) {
    if (bucket >= partition.buckets_per_rank() || crowded.contains(team.rank(), bucket))
      for_each_home<Word>(std::exchange(buckets[bucket], {}), partition, k, send);
  }
  epoch.finish();
  buckets.resize(partition.buckets_per_rank());
  buckets.push_back(std::move(loose));
}

/// By bucket: the junctions at which k-mers of other buckets may dock.
template <KmerWord Word>
using Borders = std::vector<std::vector<Word>>;

template <KmerWord Word>
Borders<Word> find_borders(Team& team, const KmerBuckets<Word>& buckets, const Partition& partition,
                           const CrowdedBuckets& crowded, int k) {
  struct Notice {
    Word junction = 0;
    std::uint16_t bucket = 0;
  };
  const int length = partition.minimizer_length(k);
  std::vector<EndMinimizers> ends;
  Borders<Word> borders(buckets.size());
  auto epoch = begin_epoch<Notice>(team, [&](const Notice& notice, relay::Rank) {
    borders[notice.bucket].push_back(notice.junction);
  });
  for (std::size_t bucket = 0; bucket < buckets.size(); ++bucket) {
    find_end_minimizers<Word>(buckets[bucket], k, length, ends);
    for (auto next = ends.begin(); const CountedKmer<Word>& entry : buckets[bucket]) {
      const auto [first, last] = *next++;
      if (first == last) continue;
      const Home home = partition.home_of(std::max(first, last));
      const Word junction = dock_of(entry.kmer, first > last ? front : back, k).junction();
      if (bucket + 1 < buckets.size()) borders[bucket].push_back(junction);
      if (!crowded.contains(home.rank, home.bucket)) epoch.send(home.rank, {junction, home.bucket});
    }
    epoch.poll_while_busy();
  }
  epoch.finish();
  return borders;
}

/// Glues the k-mers of one bucket at a time. The end `end` of k-mer `index` is 2 * index + end.
template <KmerWord Word>
class Gluer {
 public:
  explicit Gluer(int k) : k_(k) {}

  void glue(std::span<const CountedKmer<Word>> kmers, std::span<const Word> borders,
            Segments& fragments) {
    kmers_ = kmers;
    pair_ends(borders);
    is_used_.assign(kmers.size(), false);
    for (std::size_t end = 0; end < partners_.size(); ++end) {
      if (partners_[end] == nobody && !is_used_[end / 2]) walk_from(end, fragments);
    }
    // What is left has no loose end, so it lies on cycles.
    for (std::size_t index = 0; index < kmers.size(); ++index) {
      if (!is_used_[index]) walk_from(2 * index, fragments);
    }
  }

 private:
  static constexpr std::uint32_t nobody = std::numeric_limits<std::uint32_t>::max();

  struct Junction {
    Word name = 0;
    std::array<std::uint32_t, 2> end_by_side{nobody, nobody};
    bool is_taken = false;
    bool is_barred = false;  ///< A border or a branch.
  };

  Junction& junction_named(Word name) {
    const std::size_t mask = junctions_.size() - 1;
    std::size_t slot = hash_of(name) >> std::countl_zero(std::uint64_t{mask});
    while (junctions_[slot].is_taken && junctions_[slot].name != name) slot = (slot + 1) & mask;
    junctions_[slot].name = name;
    junctions_[slot].is_taken = true;
    return junctions_[slot];
  }

  [[gnu::flatten]] void pair_ends(std::span<const Word> borders) {
    const std::size_t ends = 2 * kmers_.size();
    junctions_.assign(std::bit_ceil(ends + borders.size() + 2), {});
    for (const Word border : borders) junction_named(border).is_barred = true;
    for (std::uint32_t end = 0; end < ends; ++end) {
      const Dock<Word> dock = dock_of(kmers_[end / 2].kmer, static_cast<int>(end % 2), k_);
      Junction& junction = junction_named(dock.junction());
      junction.is_barred |= junction.end_by_side[dock.side()] != nobody;
      junction.end_by_side[dock.side()] = end;
    }
    partners_.assign(ends, nobody);
    for (const Junction& junction : junctions_) {
      const auto [one, other] = junction.end_by_side;
      if (junction.is_barred || one == nobody || other == nobody) continue;
      partners_[one] = other;
      partners_[other] = one;
    }
  }

  /// A k-mer as it reads for a walk that enters it by this end.
  Word entered_by(std::size_t end) const {
    const Word kmer = kmers_[end / 2].kmer;
    return end % 2 == front ? kmer : reverse_complement(kmer, k_);
  }

  void walk_from(std::size_t end, Segments& fragments) {
    bases_.resize(k_ - 1);
    decode(entered_by(end) >> 2, k_ - 1, bases_.data());
    std::uint64_t occurrences = 0;
    for (; end != nobody && !is_used_[end / 2]; end = partners_[end ^ 1]) {
      is_used_[end / 2] = true;
      bases_ += letter_of(static_cast<unsigned>(entered_by(end)));
      occurrences += kmers_[end / 2].count;
    }
    fragments.add(bases_, occurrences);
  }

  int k_;
  std::span<const CountedKmer<Word>> kmers_;
  std::vector<Junction> junctions_;
  std::vector<std::uint32_t> partners_;
  std::vector<bool> is_used_;
  std::string bases_;
};

}  // namespace

template <KmerWord Word>
Segments glue_fragments(Team& team, KmerBuckets<Word> buckets, const Partition& partition, int k) {
  std::uint64_t held_kmers = 0;
  for (const auto& bucket : buckets) held_kmers += bucket.size();
  const CrowdedBuckets crowded{team, tally(team, buckets, partition, k), held_kmers,
                               sizeof(CountedKmer<Word>)};
  send_home(team, buckets, partition, crowded, k);
  team.return_freed_memory_if_limited();
  const Borders<Word> borders = find_borders(team, buckets, partition, crowded, k);
  Segments fragments{k};
  Gluer<Word> gluer{k};
  for (int bucket = 0; bucket < partition.buckets_per_rank(); ++bucket) {
    gluer.glue(std::exchange(buckets[bucket], {}), borders[bucket], fragments);
    team.attend();
  }
  std::string bases(k, 'A');
  for (const CountedKmer<Word>& loose : buckets.back()) {
    decode(loose.kmer, k, bases.data());
    fragments.add(bases, loose.count);
    team.tick();
  }
  return fragments;
}

template Segments glue_fragments(Team&, KmerBuckets<Narrow>, const Partition&, int);
template Segments glue_fragments(Team&, KmerBuckets<Wide>, const Partition&, int);
template Segments glue_fragments(Team&, KmerBuckets<Huge>, const Partition&, int);

}  // namespace kmer
