#include "count/spectrum.hpp"

#include <fmt/format.h>

#include <numeric>

#include "team/collectives.hpp"

namespace kmer {

Spectrum Spectrum::merged(Team& team) const {
  struct Bin {
    std::uint64_t times = 0;
    std::uint64_t kmers = 0;
  };
  Spectrum sum;
  auto epoch = begin_epoch<Bin>(
      team, [&](const Bin& bin, relay::Rank) { sum.bins_[bin.times] += bin.kmers; });
  for (std::uint64_t times = 1; times <= last_bin; ++times) {
    if (bins_[times] > 0) epoch.send(lead, {times, bins_[times]});
  }
  epoch.finish();
  for (const std::uint64_t term : gather(team, occurrences_)) sum.occurrences_ += term;
  return sum;
}

std::uint64_t Spectrum::distinct() const {
  return std::reduce(bins_.begin(), bins_.end());
}

std::string Spectrum::to_histogram() const {
  std::string text;
  for (std::uint64_t times = 1; times <= last_bin; ++times) {
    if (bins_[times] > 0) text += fmt::format("{} {}\n", times, bins_[times]);
  }
  return text;
}

}  // namespace kmer
