#include "graph/lengths.hpp"

#include <map>

#include "crew/epoch.hpp"

namespace kmer {

Lengths measure(Team& team, const Segments& unitigs) {
  struct Tally {
    std::uint64_t length = 0;
    std::uint64_t unitigs = 0;
  };
  std::map<std::uint64_t, std::uint64_t> own;
  for (std::size_t index = 0; index < unitigs.size(); ++index) {
    ++own[unitigs[index].length()];
    team.tick();
  }

  std::map<std::uint64_t, std::uint64_t> all;
  auto epoch = begin_epoch<Tally>(
      team, [&](const Tally& tally, relay::Rank) { all[tally.length] += tally.unitigs; });
  for (const auto& [length, count] : own) epoch.send(lead, {length, count});
  epoch.finish();

  Lengths lengths;
  for (const auto& [length, count] : all) {
    lengths.unitigs += count;
    lengths.bases += length * count;
    lengths.longest = length;
  }
  std::uint64_t in_shorter_ones = 0;
  for (const auto& [length, count] : all) {
    if (2 * in_shorter_ones <= lengths.bases) lengths.n50 = length;
    in_shorter_ones += length * count;
  }
  return lengths;
}

}  // namespace kmer
