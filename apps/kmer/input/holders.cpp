#include "input/holders.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cerrno>
#include <map>
#include <numeric>
#include <stdexcept>

#include "crew/collectives.hpp"
#include "dna/hash.hpp"

namespace kmer {
namespace {

/// What one view has of one input.
struct Holding {
  std::uint64_t input = 0;
  relay::Rank view = 0;
  std::uint64_t hash_of_path = 0;
  InputTraits traits;
};

std::vector<relay::Rank> find_views(Team& team, std::span<const InputFile> inputs) {
  struct Stretch {
    relay::Rank view = 0;
    int ranks = 0;
  };
  std::uint64_t own_identity = 0;
  for (const InputFile& input : inputs) own_identity = hash_of(own_identity + input.identity);

  std::map<std::uint64_t, relay::Rank> views;
  std::vector<Stretch> stretches;
  for (relay::Rank rank = 0; const std::uint64_t identity : gather(team, own_identity)) {
    const relay::Rank view = views.try_emplace(identity, rank++).first->second;
    if (stretches.empty() || stretches.back().view != view) stretches.push_back({view});
    ++stretches.back().ranks;
  }
  std::vector<relay::Rank> by_rank;
  for (const Stretch& stretch : broadcast(team, stretches)) {
    by_rank.insert(by_rank.end(), stretch.ranks, stretch.view);
  }
  return by_rank;
}

[[noreturn]] void throw_absent(const Team& team, const InputFile& input) {
  if (team.job().generation() > 0) {
    throw std::runtime_error(fmt::format(
        "no process that is left can read {} as it was at first. Start again. Only input that "
        "several hosts have as a file survives every loss",
        input.path));
  }
  errno = ENOENT;
  throw_file_error("open", input.path);
}

/// For the lead. Chooses who reads each input that some view lacks.
std::vector<Holding> choose_sources(Team& team, std::span<const InputFile> inputs,
                                    std::span<const relay::Rank> view_by_rank,
                                    std::span<const Holding> holdings) {
  std::map<relay::Rank, std::uint64_t> sizes;
  for (const relay::Rank view : view_by_rank) ++sizes[view];
  std::vector<std::vector<Holding>> by_input(inputs.size());
  for (const Holding& holding : holdings) by_input[holding.input].push_back(holding);

  std::map<relay::Rank, std::uint64_t> loads;
  std::vector<Holding> chosen;
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    const std::vector<Holding>& copies = by_input[index];
    if (copies.empty()) throw_absent(team, inputs[index]);
    for (const Holding& copy : copies) {
      if (copy.traits.fingerprint == copies.front().traits.fingerprint) continue;
      throw_difference(team, inputs[index], copies.front().view, copy.view);
    }
    if (copies.size() == sizes.size()) continue;
    chosen.push_back(std::ranges::min(copies, {}, [&](const Holding& copy) {
      return (loads[copy.view] + copy.traits.bytes) / sizes[copy.view];
    }));
    loads[chosen.back().view] += chosen.back().traits.bytes;
  }
  return chosen;
}

/// Only the lead has the holdings.
void share_views_by_input(Team& team, std::span<const Holding> holdings, Holders& holders) {
  struct Copy {
    std::uint32_t input = 0;
    relay::Rank view = 0;
  };
  std::vector<Copy> copies;
  for (const Holding& holding : holdings) {
    if (holders.source_by_input[holding.input].is_everywhere) continue;
    copies.push_back({static_cast<std::uint32_t>(holding.input), holding.view});
  }
  holders.views_by_input.resize(holders.source_by_input.size());
  for (const Copy& copy : broadcast(team, copies))
    holders.views_by_input[copy.input].push_back(copy.view);
}

}  // namespace

bool Holders::has(relay::Rank view, std::size_t input) const {
  return source_by_input[input].is_everywhere ||
         std::ranges::count(views_by_input[input], view) > 0;
}

std::vector<relay::Rank> Holders::ranks_of(relay::Rank view) const {
  return readers_of({.view = view, .is_everywhere = false});
}

std::vector<relay::Rank> Holders::readers_of(const Source& source) const {
  std::vector<relay::Rank> ranks;
  for (relay::Rank rank = 0; rank < std::ssize(view_by_rank); ++rank) {
    if (source.is_everywhere || view_by_rank[rank] == source.view) ranks.push_back(rank);
  }
  return ranks;
}

Holders find_holders(Team& team, std::span<InputFile> inputs) {
  Holders holders{find_views(team, inputs), std::vector<Holders::Source>(inputs.size())};
  std::vector<Holding> own;
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    const InputFile& input = inputs[index];
    if (holders.view_by_rank[team.rank()] != team.rank() || !input.is_here()) continue;
    own.push_back({index, team.rank(), hash_text(input.path), input.traits()});
  }
  const std::vector<Holding> holdings = gather_all(team, own);
  std::vector<Holding> sources;
  if (team.is_lead()) sources = choose_sources(team, inputs, holders.view_by_rank, holdings);

  for (const Holding& chosen : broadcast(team, sources)) {
    holders.source_by_input[chosen.input] = {.view = chosen.view, .is_everywhere = false};
    InputFile& input = inputs[chosen.input];
    if (input.is_here()) continue;
    // Under another name it was meant to be another file.
    if (hash_text(input.path) != chosen.hash_of_path) throw_absent(team, input);
    static_cast<InputTraits&>(input) = chosen.traits;
  }
  share_views_by_input(team, holdings, holders);
  return holders;
}

void throw_difference(Team& team, const InputFile& input, relay::Rank one, relay::Rank other) {
  throw std::runtime_error(fmt::format(
      "{} is not the same file for rank {} on {} and rank {} on {}. Give every host a whole copy, "
      "or give each host's own file a name of its own, and all those names to every host",
      input.path, one, team.job().host_of(one), other, team.job().host_of(other)));
}

}  // namespace kmer
