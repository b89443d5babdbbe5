// Runs: neighbouring k-mers of a read that share a minimizer. One item of 16 bytes carries up
// to 12. All sightings of a k-mer have one minimizer, so they can be counted in a table that fits
// the cache.
#pragma once

#include <relay/read_slices.hpp>
#include <span>
#include <vector>

#include "dna.hpp"

struct Minimizer {
  std::uint32_t score = 0;
  RELAY_FIELDS(score)

  std::uint32_t placed_by() const { return score; }
};

/// A k-mer in one read.
struct Sighting {
  std::uint32_t read = 0;
  /// Its Edges to its neighbours there.
  std::uint32_t edges = 0;
};

struct Run {
  static constexpr unsigned most_kmers = 12;

  std::uint64_t first = 0;
  std::uint32_t read = 0;
  /// From the lowest bits up: 4 for its k-mers, 3 for the base before it, 3 for the base after it,
  /// and 2 for each base that follows the first k-mer.
  std::uint32_t rest = 0;
  RELAY_FIELDS(first, read, rest)

  unsigned kmers() const { return rest & 15; }

  void for_each_sighting(auto visit) const {
    Strand strand = Strand::of(first);
    unsigned before = rest >> 4 & 7;
    for (unsigned left = kmers(), bases = rest >> 10; left > 0; --left, bases >>= 2) {
      const unsigned after = left > 1 ? bases & 3 : rest >> 7 & 7;
      const unsigned of_forward = 1 << after & 15;
      const unsigned of_reverse = 1 << (before ^ 3) & 15;
      const unsigned shift = strand.is_flipped() ? 4 : 0;
      visit(strand.name(), Sighting{read, of_forward << shift | of_reverse << (4 - shift)});
      before = strand.first_base();
      strand = strand.followed_by(after & 3);
    }
  }
};

class RunCutter {
 public:
  /// Calls take(minimizer, run) so that each k-mer of the read is in one run.
  void cut(const relay::Read& read, auto take) {
    for (std::string_view rest = read.bases; rest.size() >= kmer_length;) {
      const std::size_t length = find_minimizers(rest);
      const auto base_at = [&](std::size_t at) {
        return at < length ? base_of(rest[at]) : no_base;
      };
      for (std::size_t at = 0, kmers = 0; at + kmer_length <= length; at += kmers) {
        const std::size_t most =
            std::min<std::size_t>(Run::most_kmers, length - kmer_length + 1 - at);
        std::uint32_t bases = 0;
        for (kmers = 1; kmers < most && minimizers_[at + kmers] == minimizers_[at]; ++kmers) {
          bases |= (kmers_[at + kmers + kmer_length - 1] & 3) << 2 * (kmers - 1);
        }
        const unsigned around = base_at(at - 1) | base_at(at + kmers + kmer_length - 1) << 3;
        take(Minimizer{minimizers_[at]},
             Run{kmers_[at + kmer_length - 1], static_cast<std::uint32_t>(read.number),
                 static_cast<std::uint32_t>(kmers | around << 4 | bases << 10)});
      }
      rest.remove_prefix(std::min(length + 1, rest.size()));
    }
  }

 private:
  /// Of the k-mers before the first N. Returns how many bases come before that.
  std::size_t find_minimizers(std::string_view letters) {
    constexpr std::size_t padding = 32;
    kmers_.resize(std::max(kmers_.size(), letters.size()));
    scores_.resize(kmers_.size() + padding);
    Strand strand;
    std::size_t length = 0;
    for (; length < letters.size() && base_of(letters[length]) != no_base; ++length) {
      strand = strand.followed_by(base_of(letters[length]));
      kmers_[length] = strand.forward;
      scores_[length] = strand.score(0);
    }
    // Each pass doubles the width over which a score is the lowest.
    minimizers_ = std::span{scores_}.subspan(15);
    for (const std::size_t width : {1, 2, 4, 8}) {
      for (std::size_t at = 0; at < length; ++at) {
        minimizers_[at] = std::min(minimizers_[at], minimizers_[at + width]);
      }
    }
    return length;
  }

  /// By the place of the last base.
  std::vector<std::uint64_t> kmers_;
  std::vector<std::uint32_t> scores_;
  /// By the place of the k-mer's first base.
  std::span<std::uint32_t> minimizers_;
};

class SightingSorter {
 public:
  /// Calls visit(kmer, sightings) for each k-mer of the runs that has at least `least` of them.
  void for_each_kmer(std::span<const Run> runs, std::size_t least, auto visit) {
    slots_.assign(std::bit_ceil(runs.size() * Run::most_kmers * 3 / 2), 0);
    used_ = 0;
    for (const Run& run : runs) {
      run.for_each_sighting(
          [&](std::uint64_t name, Sighting one) { group_of(name).push_back(one); });
    }
    for (const auto& [name, sightings] : std::span{groups_}.first(used_)) {
      if (sightings.size() >= least) visit(Kmer{name}, std::span{sightings});
    }
  }

 private:
  std::vector<Sighting>& group_of(std::uint64_t name) {
    const std::size_t mask = slots_.size() - 1;
    std::size_t slot = name * 0x9e3779b97f4a7c15 >> std::countl_zero(mask);
    for (; slots_[slot] != 0; slot = (slot + 1) & mask) {
      if (auto& group = groups_[slots_[slot] - 1]; group.first == name) return group.second;
    }
    if (used_ == groups_.size()) groups_.emplace_back();
    auto& group = groups_[used_];
    slots_[slot] = ++used_;
    group.first = name;
    group.second.clear();
    return group.second;
  }

  /// Zero, or one more than the number of a group.
  std::vector<std::uint32_t> slots_;
  std::vector<std::pair<std::uint64_t, std::vector<Sighting>>> groups_;
  std::uint32_t used_ = 0;
};
