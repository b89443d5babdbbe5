#include "input/repeats.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <stdexcept>
#include <string_view>
#include <vector>

#include "crew/collectives.hpp"
#include "reads/read_digest.hpp"

namespace kmer {
namespace {

/// The inputs by a digest of their content.
using Groups = std::map<std::uint64_t, std::vector<std::size_t>>;

struct TextDigest {
  std::uint64_t input = 0;
  std::uint64_t value = 0;
};

void refuse_pairs(std::span<const InputFile> inputs, const Groups& groups,
                  std::string_view likeness) {
  for (const auto& [digest, group] : groups) {
    if (group.size() < 2) continue;
    const std::string& first = inputs[group[0]].path;
    const std::string& second = inputs[group[1]].path;
    throw std::runtime_error(fmt::format(
        "{} is given twice{}, which would double its counts. Give it once, or --allow-repeats "
        "if that is meant",
        first, first == second ? "" : fmt::format(" ({} has the same {})", second, likeness)));
  }
}

struct Tally {
  std::uint64_t input = 0;
  ReadTotals totals;
};

/// Collective.
std::vector<std::size_t> find_suspects(Team& team, const TotalsByInput& own_totals) {
  std::vector<Tally> own;
  for (const auto& [input, totals] : own_totals) own.push_back({input, totals});
  TotalsByInput all;
  for (const Tally& tally : gather_all(team, own)) all[tally.input] += tally.totals;

  return broadcast(team, inputs_with_equal_totals(all));
}

}  // namespace

void refuse_same_bytes(std::span<const InputFile> inputs, std::span<const std::uint64_t> digests) {
  Groups groups;
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    if (inputs[index].has_records) groups[digests[index]].push_back(index);
  }
  refuse_pairs(inputs, groups, "bytes");
}

void refuse_same_reads(Team& team, std::span<const InputFile> inputs, const Holders& holders,
                       const TotalsByInput& own_totals) {
  const std::vector<std::size_t> suspects = find_suspects(team, own_totals);
  if (suspects.empty()) return;
  std::vector<TextDigest> own;
  for (std::size_t place = 0; place < suspects.size(); ++place) {
    const auto readers = holders.readers_of(holders.source_by_input[suspects[place]]);
    if (readers[place % readers.size()] != team.rank()) continue;
    const InputFile& input = inputs[suspects[place]];
    try {
      own.push_back({suspects[place], digest_reads(team, input)});
    } catch (const Malformed&) {
      report_first_fault(team, input);
    }
  }

  Groups groups;
  auto epoch = begin_epoch<TextDigest>(team, [&](const TextDigest& digest, relay::Rank) {
    groups[digest.value].push_back(digest.input);
  });
  for (const TextDigest& digest : own) epoch.send(lead, digest);
  epoch.finish();
  for (auto& [digest, group] : groups) std::ranges::sort(group);
  refuse_pairs(inputs, groups, "text, or the same reads in another form");
  barrier(team);
}

}  // namespace kmer
