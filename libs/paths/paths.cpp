// Joins the stretches of all processes: their outer ends find each other, list contraction gives
// each its place, and all stretches of a path go to one process.
#include "relay/paths.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

#include "crew/collectives.hpp"
#include "crew/hash.hpp"
#include "crew/pulse.hpp"
#include "paths/chains.hpp"
#include "paths/stretches.hpp"
#include "relay/base/detail/own_work.hpp"

namespace relay {
namespace paths {
namespace {

using crew::begin_epoch;
using crew::Crew;
using detail::LargeVector;

Rank spread(std::uint64_t name, const Crew& crew) {
  return static_cast<Rank>((crew::hash_of(crew::hash_of(name)) >> 32) * crew.size() >> 32);
}

/// Collective. for_each_item(send) must call send(target, item) in the same way twice. The items
/// are counted first, since a vector that grows takes up to three times their size.
template <typename T>
LargeVector<T> exchange(Crew& crew, const auto& for_each_item) {
  std::vector<std::uint64_t> counts(crew.size());
  std::uint64_t coming = 0;
  auto counting =
      begin_epoch<std::uint64_t>(crew, [&](std::uint64_t more, Rank) { coming += more; });
  for_each_item([&](Rank target, const T& /*item*/) { ++counts[target]; });
  for (Rank target = 0; target < crew.size(); ++target) {
    if (counts[target] > 0) counting.send(target, counts[target]);
  }
  counting.finish();
  LargeVector<T> items;
  items.reserve(coming);
  auto epoch = begin_epoch<T>(crew, [&](const T& item, Rank) { items.push_back(item); });
  for_each_item([&](Rank target, const T& item) { epoch.send(target, item); });
  epoch.finish();
  return items;
}

/// Collective. Throws MisuseError in some process if two have added one node.
void require_one_owner_each(Crew& crew, const OwnNodes& nodes) {
  if (crew.size() == 1) return;
  const auto ids = exchange<std::uint64_t>(crew, [&](auto send) {
    // With the hash that the index uses, each process would fill only a narrow part of its own.
    for (const std::uint64_t id : nodes.ids) send(spread(crew::hash_of(~id), crew), id);
  });
  crew::Pulse pulse{crew};
  require_distinct(pulse, ids);
  pulse.finish();
}

/// "I would join these two ends, of which one is mine." Both owners write the ends in one order.
struct Offer {
  std::uint64_t low_node = 0;
  std::uint64_t high_node = 0;
  Port port;
  std::uint8_t ends = 0;
  bool is_from_low = false;

  auto edge() const { return std::tie(low_node, high_node, ends); }
};

Offer offer_for(const OwnNodes& nodes, std::uint32_t place, Port port) {
  const std::pair<std::uint64_t, int> own{nodes.ids[place / 2], place % 2};
  const std::pair<std::uint64_t, int> other{nodes.neighbours[place], nodes.neighbours_ends[place]};
  const auto& [low, high] = std::minmax(own, other);
  return {low.first, high.first, port, static_cast<std::uint8_t>(2 * low.second + high.second),
          own < other};
}

LargeVector<Offer> exchange_offers(Crew& crew, const OwnNodes& nodes, const Stretches& stretches,
                                   std::uint64_t round, std::uint64_t rounds) {
  return exchange<Offer>(crew, [&](auto send) {
    for (std::size_t index = 0; index < stretches.all.size(); ++index) {
      const Stretch& stretch = stretches.all[index];
      const auto entries = stretches.entries_of(stretch);
      for (const int end : {front, back}) {
        if (!stretch.leads_away[end]) continue;
        const std::uint32_t place = end == front ? entries.front() : entries.back() ^ 1;
        const Offer offer = offer_for(nodes, place, {crew.rank(), index, end});
        const std::uint64_t name = crew::hash_of(offer.low_node) + offer.high_node;
        if ((crew::hash_of(~name) >> 32) % rounds == round) send(spread(name, crew), offer);
      }
    }
  });
}

void match_offers(Crew& crew, LargeVector<Offer> offers, std::vector<Partners>& partners) {
  struct Match {
    Port port;
    Port partner;
  };
  auto epoch = begin_epoch<Match>(crew, [&](const Match& match, Rank) {
    partners[match.port.index()][match.port.end()] = match.partner;
  });
  std::sort(offers.begin(), offers.end(),
            [](const Offer& one, const Offer& other) { return one.edge() < other.edge(); });
  for (std::size_t at = 0; at + 1 < offers.size(); ++at) {
    const Offer& one = offers[at];
    const Offer& other = offers[at + 1];
    if (one.edge() != other.edge() || one.is_from_low == other.is_from_low) continue;
    epoch.send(one.port.rank(), {one.port, other.port});
    epoch.send(other.port.rank(), {other.port, one.port});
    ++at;
  }
  epoch.finish();
}

/// It leaves the nodes only their ids.
std::vector<Partners> find_partners(Crew& crew, OwnNodes& nodes, const Stretches& stretches) {
  std::vector<Partners> partners(stretches.all.size());
  // Every node may be a stretch with two offers. There is room for those of a quarter at a time.
  const std::uint64_t all_nodes = add_up(crew, nodes.ids.size());
  const std::uint64_t rounds = 4 * add_up(crew, stretches.all.size()) / (all_nodes + 1) + 1;
  for (std::uint64_t round = 0; round < rounds; ++round)
    match_offers(crew, exchange_offers(crew, nodes, stretches, round, rounds), partners);
  nodes = {.ids = std::move(nodes.ids)};
  for (std::size_t index = 0; index < partners.size(); ++index) {
    if (!stretches.all[index].is_cycle) continue;
    partners[index] = {Port{crew.rank(), index, back}, Port{crew.rank(), index, front}};
  }
  return partners;
}

/// A stretch at the process that joins its path.
struct Piece {
  Place place;
  /// Its front.
  Port port;
  std::uint64_t size = 0;
};

struct PathEnd {
  /// Among the steps.
  std::uint64_t end : 63 = 0;
  bool is_cycle : 1 = false;
};

/// The paths that this process gets, one after the other.
struct Delivery {
  LargeVector<PathStep> steps;
  LargeVector<PathEnd> ends;
};

/// Not the head's own rank: the lower end of a chain is its head, so low ranks would get the most.
Rank home_of(const Place& place, const Crew& crew) {
  return spread(crew::hash_of(place.head.index()) + place.head.rank(), crew);
}

/// Collective. Each position becomes that of the stretch's first step in the Delivery of its home.
LargeVector<PathEnd> make_room(Crew& crew, const Stretches& stretches, std::span<Place> places) {
  struct Room {
    Port port;
    std::uint64_t first_step = 0;
  };
  LargeVector<Piece> pieces = exchange<Piece>(crew, [&](auto send) {
    for (std::size_t index = 0; index < places.size(); ++index) {
      send(home_of(places[index], crew),
           {places[index], {crew.rank(), index, front}, stretches.all[index].size});
    }
  });
  auto epoch = begin_epoch<Room>(
      crew, [&](const Room& room, Rank) { places[room.port.index()].position = room.first_step; });
  std::ranges::sort(pieces, {}, [](const Piece& piece) {
    return std::pair{piece.place.head, std::uint64_t{piece.place.position}};
  });
  LargeVector<PathEnd> ends;
  ends.reserve(std::ranges::count(
      pieces, 0U, [](const Piece& piece) -> std::uint64_t { return piece.place.position; }));
  std::uint64_t steps = 0;
  for (std::size_t at = 0; at < pieces.size(); ++at) {
    const Piece& piece = pieces[at];
    epoch.send(piece.port.rank(), {piece.port, steps});
    steps += piece.size;
    if (at + 1 == pieces.size() || pieces[at + 1].place.head != piece.place.head)
      ends.push_back({steps, piece.place.is_on_cycle});
  }
  epoch.finish();
  return ends;
}

Delivery deliver(Crew& crew, const OwnNodes& nodes, const Stretches& stretches,
                 std::vector<Place> places) {
  struct Step {
    std::uint64_t node = 0;
    std::uint64_t at : 63 = 0;
    bool is_reversed : 1 = false;
  };
  Delivery delivery{.ends = make_room(crew, stretches, places)};
  if (!delivery.ends.empty()) delivery.steps.resize(delivery.ends.back().end);
  auto epoch = begin_epoch<Step>(crew, [&](const Step& step, Rank) {
    delivery.steps[step.at] = {step.node, step.is_reversed};
  });
  std::size_t ahead = 16;
  for (std::size_t index = 0; index < places.size(); ++index) {
    const Place place = places[index];
    const Rank home = home_of(place, crew);
    const auto entries = stretches.entries_of(stretches.all[index]);
    for (std::size_t at = 0; at < entries.size(); ++at) {
      if (++ahead < stretches.entries.size())
        __builtin_prefetch(&nodes.ids[stretches.entries[ahead] / 2]);
      epoch.send(home, {nodes.ids[entries[at] / 2],
                        place.position + (place.is_flipped ? entries.size() - 1 - at : at),
                        (entries[at] ^ (place.is_flipped ? 1U : 0U)) % 2 == back});
    }
  }
  epoch.finish();
  return delivery;
}

void turn_round(std::span<PathStep> steps) {
  std::reverse(steps.begin(), steps.end());
  for (PathStep& step : steps) step.is_reversed = !step.is_reversed;
}

/// As Path promises.
void choose_start(std::span<PathStep> steps, bool is_cycle) {
  if (!is_cycle && steps.size() > 1) {
    if (steps.back().node < steps.front().node) turn_round(steps);
    return;
  }
  const auto lowest = [&] { return std::ranges::min_element(steps, {}, &PathStep::node); };
  if (lowest()->is_reversed) turn_round(steps);
  std::rotate(steps.begin(), lowest(), steps.end());
}

void visit_paths(Delivery& delivery, const std::function<void(const Path&)>& visit) {
  std::uint64_t begin = 0;
  for (const PathEnd path : delivery.ends) {
    const auto steps = std::span{delivery.steps}.subspan(begin, path.end - begin);
    begin = path.end;
    choose_start(steps, path.is_cycle);
    const detail::ProgramsCode call;
    visit({steps, path.is_cycle});
  }
}

/// Collective. Nothing if the job has failed.
std::optional<Delivery> collect_paths(const Job& job, OwnNodes nodes) {
  Crew crew{job};
  try {
    require_one_owner_each(crew, nodes);
    crew::Pulse pulse{crew};
    const Stretches stretches = find_stretches(pulse, nodes);
    pulse.finish();
    std::vector<Place> places = place_in_chains(crew, find_partners(crew, nodes, stretches));
    return deliver(crew, nodes, stretches, std::move(places));
  } catch (const crew::JobFailed&) {
    return std::nullopt;
  } catch (const MisuseError& error) {
    crew.abort(error.what(), Reason::misuse);
    return std::nullopt;
  }
}

}  // namespace
}  // namespace paths

struct Paths::Nodes : paths::OwnNodes {};

Paths::Paths() = default;
Paths::Paths(Paths&& other) noexcept = default;
Paths& Paths::operator=(Paths&& other) noexcept = default;
Paths::~Paths() = default;

void Paths::add(std::uint64_t node, std::optional<PathStep> via_front,
                std::optional<PathStep> via_back) {
  if (!nodes_) nodes_ = std::make_unique<Nodes>();
  if (nodes_->ids.size() == paths::most_own_nodes) {
    throw MisuseError("one process can add only about 2^31 nodes to Paths. Use more processes");
  }
  nodes_->ids.push_back(node);
  for (const std::optional<PathStep>& next : {via_front, via_back}) {
    const PathStep step = next.value_or(PathStep{});
    const int end = step.is_reversed ? paths::back : paths::front;
    nodes_->neighbours.push_back(step.node);
    nodes_->neighbours_ends.push_back(next ? end : paths::no_end);
  }
}

Status Paths::contract(const Job& job, const std::function<void(const Path&)>& visit) {
  const detail::OwnWork own;
  std::optional<paths::Delivery> delivery =
      paths::collect_paths(job, nodes_ ? std::exchange(*nodes_, {}) : Nodes{});
  if (!delivery) return Status::failed;
  paths::visit_paths(*delivery, visit);
  return Status::done;
}

}  // namespace relay
