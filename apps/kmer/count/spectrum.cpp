#include "count/spectrum.hpp"

#include <fmt/format.h>

#include <numeric>

#include "crew/epoch.hpp"

namespace kmer {

Spectrum Spectrum::merged(Team& team) const {
  struct Bin {
    std::uint64_t times = 0;
    std::uint64_t kmers = 0;
  };
  Spectrum sum;
  auto epoch =
      begin_epoch<Bin>(team, [&](const Bin& bin, relay::Rank) { sum.add(bin.times, bin.kmers); });
  for (const auto& [times, kmers] : exact_bins()) epoch.send(lead, {times, kmers});
  epoch.finish();
  return sum;
}

std::uint64_t Spectrum::distinct() const {
  return std::reduce(bins_.begin(), bins_.end());
}

std::uint64_t Spectrum::highest_count() const {
  const Bins bins = exact_bins();
  return bins.empty() ? 0 : bins.rbegin()->first;
}

std::string Spectrum::to_histogram(std::uint64_t max_count) const {
  Bins shown;
  for (const auto& [times, kmers] : exact_bins()) shown[std::min(times, max_count + 1)] += kmers;
  std::string text;
  for (const auto& [times, kmers] : shown) text += fmt::format("{} {}\n", times, kmers);
  return text;
}

std::uint64_t Spectrum::occurrences_hidden(std::uint64_t max_count) const {
  std::uint64_t hidden = 0;
  for (const auto& [times, kmers] : exact_bins()) {
    if (times > max_count) hidden += (times - max_count - 1) * kmers;
  }
  return hidden;
}

Spectrum::Bins Spectrum::exact_bins() const {
  Bins bins = high_counts_;
  for (std::uint64_t times = 1; times < last_bin; ++times) {
    if (bins_[times] > 0) bins[times] = bins_[times];
  }
  return bins;
}

}  // namespace kmer
