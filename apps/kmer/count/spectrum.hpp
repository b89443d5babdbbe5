// The k-mer spectrum: how many distinct k-mers occur once, twice, and so on.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "dna/kmer.hpp"
#include "team/team.hpp"

namespace kmer {

class Spectrum {
 public:
  /// Each lower count has a bin of its own. Higher ones share this, and are also kept exactly.
  static constexpr std::uint64_t last_bin = 10001;

  void add(std::uint64_t times, std::uint64_t kmers = 1) {
    bins_[std::min(times, last_bin)] += kmers;
    if (times >= last_bin) [[unlikely]] {
      high_counts_[times] += kmers;
    }
    occurrences_ += times * kmers;
  }

  template <KmerWord Word>
  void add_all(std::span<const CountedKmer<Word>> counts) {
    for (const CountedKmer<Word>& entry : counts) add(entry.count);
  }

  /// Collective. Returns the sum of all processes' spectra at the lead, and nothing elsewhere.
  Spectrum merged(Team& team) const;

  /// Up to last_bin.
  std::uint64_t kmers_seen(std::uint64_t times) const { return bins_[times]; }
  std::uint64_t distinct() const;
  std::uint64_t occurrences() const { return occurrences_; }
  std::uint64_t highest_count() const;

  /// What `jellyfish histo --high` prints: one more bin takes all counts above `max_count`.
  std::string to_histogram(std::uint64_t max_count) const;
  /// How many occurrences are missed by whoever adds up that histogram.
  std::uint64_t occurrences_hidden(std::uint64_t max_count) const;

  /// The number of k-mers, by how often they were seen. Few of all possible counts occur.
  using Bins = std::map<std::uint64_t, std::uint64_t>;
  Bins exact_bins() const;

 private:
  std::vector<std::uint64_t> bins_ = std::vector<std::uint64_t>(last_bin + 1);
  Bins high_counts_;
  std::uint64_t occurrences_ = 0;
};

}  // namespace kmer
