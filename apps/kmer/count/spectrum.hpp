// The k-mer spectrum: how many distinct k-mers occur once, twice, and so on.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

#include "team/team.hpp"

namespace kmer {

class Spectrum {
 public:
  /// As in Jellyfish, the last bin takes all counts above 10,000.
  static constexpr std::uint64_t last_bin = 10001;

  void add(std::uint64_t count) {
    ++bins_[std::min(count, last_bin)];
    occurrences_ += count;
  }

  /// Collective. Returns the sum of all processes' spectra at the lead, and nothing elsewhere.
  Spectrum merged(Team& team) const;

  std::uint64_t kmers_seen(std::uint64_t times) const { return bins_[times]; }
  std::uint64_t distinct() const;
  std::uint64_t occurrences() const { return occurrences_; }

  /// What `jellyfish histo` prints.
  std::string to_histogram() const;

 private:
  std::vector<std::uint64_t> bins_ = std::vector<std::uint64_t>(last_bin + 1);
  std::uint64_t occurrences_ = 0;
};

}  // namespace kmer
