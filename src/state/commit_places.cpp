#include "state/commit_places.hpp"

#include <algorithm>
#include <map>

#include "state/store.hpp"
#include "state/tolerance.hpp"

namespace relay::state {
namespace {

/// What each process that stays adopts is then about one part at most, with all its copies.
std::size_t stayers_per_leaver(const Tolerance& tolerance) {
  return std::max(tolerance.any, default_copies) + 1;
}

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
  CommitPlaces places{{}, place_stripes(domains.wide, self, copies), domains.count()};
  if (!tolerance_of(places.nodes, copies).is_wide() || places.stripes.seats.empty()) {
    places.holders_by_shard = place_copies(domains.wide, self, copies, domains.narrow);
    return places;
  }
  // So no loss takes a small piece that would spare a large one.
  for (const StripeSeat& seat : places.stripes.seats)
    places.holders_by_shard.push_back(seat.holders);
  return places;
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
  if (leavers.empty() || stayers.empty()) return place_among_all(sites, self, copies);
  const Sites rest = sites_of_only(sites, stayers);
  const int nodes = choose_domains(rest, copies).count();
  if (std::ranges::max(rest.nodes) < copies ||
      stayers.size() < stayers_per_leaver(tolerance_of(nodes, copies)) * leavers.size())
    return place_among_all(sites, self, copies);

  CommitPlaces places{{}, {}, nodes};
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
