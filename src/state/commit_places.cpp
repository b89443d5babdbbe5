#include "state/commit_places.hpp"

#include <algorithm>
#include <map>

#include "state/store.hpp"

namespace relay::state {
namespace {

/// What each process that stays adopts is then about one part at most, with two copies.
constexpr std::size_t stayers_per_leaver = 3;

std::vector<int> renumber(std::span<const int> number_by_rank, std::span<const Rank> ranks) {
  std::map<int, int> new_by_old;
  std::vector<int> numbers;
  numbers.reserve(ranks.size());
  for (const Rank rank : ranks)
    numbers.push_back(
        new_by_old.try_emplace(number_by_rank[rank], new_by_old.size()).first->second);
  return numbers;
}

/// As if those ranks were the whole job.
Sites sites_of_only(const Sites& sites, std::span<const Rank> ranks) {
  return {renumber(sites.kernels, ranks), renumber(sites.nodes, ranks),
          renumber(sites.launchers, ranks)};
}

CommitPlaces place_among_all(const Sites& sites, Rank self, int copies) {
  const FailureDomains domains = choose_domains(sites, copies);
  return {place_copies(domains.wide, self, copies, domains.narrow),
          place_stripes(domains.wide, self, copies)};
}

void translate(CommitPlaces& places, std::span<const Rank> stayers) {
  const auto translate_all = [&](std::vector<Rank>& ranks) {
    for (Rank& rank : ranks) rank = stayers[rank];
  };
  const auto translate_stripe = [&](auto& place) {
    place.first_origin = stayers[place.first_origin];
    translate_all(place.holders);
  };
  std::ranges::for_each(places.holders_by_shard, translate_all);
  std::ranges::for_each(places.stripes.seats, translate_stripe);
  std::ranges::for_each(places.stripes.rows, translate_stripe);
}

}  // namespace

CommitPlaces place_commit(const Sites& sites, Rank self, int copies,
                          std::span<const Rank> leavers) {
  std::vector<Rank> stayers;
  for (Rank rank = 0; rank < std::ssize(sites.nodes); ++rank) {
    if (!std::ranges::binary_search(leavers, rank)) stayers.push_back(rank);
  }
  if (leavers.empty() || stayers.size() < stayers_per_leaver * leavers.size())
    return place_among_all(sites, self, copies);
  const Sites rest = sites_of_only(sites, stayers);
  if (std::ranges::max(rest.nodes) < copies) return place_among_all(sites, self, copies);

  CommitPlaces places;
  const bool is_leaver = std::ranges::binary_search(leavers, self);
  if (!is_leaver) {
    const auto place = std::ranges::lower_bound(stayers, self) - stayers.begin();
    places = place_among_all(rest, static_cast<Rank>(place), copies);
    translate(places, stayers);
  }
  places.leavers.assign(leavers.begin(), leavers.end());
  places.is_leaver = is_leaver;

  const std::vector<Rank> in_turn = order_makers(rest.nodes);
  std::size_t turn = 0;
  for (const Rank leaver : leavers) {
    for (std::size_t shard = 0; shard < shards_per_part; ++shard) {
      const Rank adopter = stayers[in_turn[turn++ % in_turn.size()]];
      if (leaver == self) places.holders_by_shard.push_back({adopter});
      if (adopter == self) places.adoptions.push_back({leaver, shard});
    }
  }
  return places;
}

}  // namespace relay::state
