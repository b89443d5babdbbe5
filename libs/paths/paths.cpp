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

Rank spread(std::uint64_t name, const Crew& crew) {
  return static_cast<Rank>((crew::hash_of(crew::hash_of(name)) >> 32) * crew.size() >> 32);
}

/// Collective. Throws MisuseError in some process if two have added one node.
void require_one_owner_each(Crew& crew, const OwnNodes& nodes) {
  if (crew.size() == 1) return;
  detail::LargeVector<std::uint64_t> ids;
  auto epoch = begin_epoch<std::uint64_t>(crew, [&](std::uint64_t id, Rank) { ids.push_back(id); });
  // With the hash that the index uses, each process would fill only a narrow part of its own.
  for (const std::uint64_t id : nodes.ids) epoch.send(spread(crew::hash_of(~id), crew), id);
  epoch.finish();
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

std::vector<Offer> exchange_offers(Crew& crew, const OwnNodes& nodes, const Stretches& stretches) {
  std::vector<Offer> offers;
  auto epoch = begin_epoch<Offer>(crew, [&](const Offer& offer, Rank) { offers.push_back(offer); });
  for (std::size_t index = 0; index < stretches.all.size(); ++index) {
    const Stretch& stretch = stretches.all[index];
    const auto entries = stretches.entries_of(stretch);
    for (const int end : {front, back}) {
      if (!stretch.leads_away[end]) continue;
      const std::uint32_t place = end == front ? entries.front() : entries.back() ^ 1;
      const Offer offer = offer_for(nodes, place, {crew.rank(), index, end});
      epoch.send(spread(crew::hash_of(offer.low_node) + offer.high_node, crew), offer);
    }
  }
  epoch.finish();
  return offers;
}

std::vector<Partners> find_partners(Crew& crew, const OwnNodes& nodes, const Stretches& stretches) {
  struct Match {
    Port port;
    Port partner;
  };
  std::vector<Offer> offers = exchange_offers(crew, nodes, stretches);
  std::vector<Partners> partners(stretches.all.size());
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
  for (std::size_t index = 0; index < partners.size(); ++index) {
    if (!stretches.all[index].is_cycle) continue;
    partners[index] = {Port{crew.rank(), index, back}, Port{crew.rank(), index, front}};
  }
  return partners;
}

/// A stretch at the process that joins its path. Its steps are among those of its sender.
struct Piece {
  Place place;
  std::uint32_t size = 0;
  std::uint32_t begin = 0;
  Rank sender = 0;
};

struct Delivery {
  std::vector<Piece> pieces;
  std::vector<std::vector<PathStep>> steps_by_sender;
};

Delivery deliver(Crew& crew, const OwnNodes& nodes, const Stretches& stretches,
                 std::span<const Place> places) {
  // Not the head's own rank: the lower end of a chain is its head, so low ranks would get the most.
  const auto home_of = [&](const Place& place) {
    return spread(crew::hash_of(place.head.index()) + place.head.rank(), crew);
  };
  Delivery delivery;
  std::vector<std::uint32_t> sizes(crew.size());
  auto headers = begin_epoch<Piece>(crew, [&](const Piece& piece, Rank from) {
    delivery.pieces.push_back({piece.place, piece.size, sizes[from], from});
    sizes[from] += piece.size;
  });
  for (std::size_t index = 0; index < places.size(); ++index) {
    headers.send(home_of(places[index]), {places[index], stretches.all[index].size});
  }
  headers.finish();

  for (const std::uint32_t size : sizes) delivery.steps_by_sender.emplace_back().reserve(size);
  auto steps = begin_epoch<PathStep>(crew, [&](const PathStep& step, Rank from) {
    delivery.steps_by_sender[from].push_back(step);
  });
  std::size_t ahead = 16;
  for (std::size_t index = 0; index < places.size(); ++index) {
    const Rank home = home_of(places[index]);
    for (const std::uint32_t entry : stretches.entries_of(stretches.all[index])) {
      if (++ahead < stretches.entries.size())
        __builtin_prefetch(&nodes.ids[stretches.entries[ahead] / 2]);
      steps.send(home, {nodes.ids[entry / 2], entry % 2 == back});
    }
  }
  steps.finish();
  return delivery;
}

void turn_round(std::span<PathStep> steps) {
  std::reverse(steps.begin(), steps.end());
  for (PathStep& step : steps) step.is_reversed = !step.is_reversed;
}

/// As Path promises.
void choose_start(std::vector<PathStep>& steps, bool is_cycle) {
  if (!is_cycle && steps.size() > 1) {
    if (steps.back().node < steps.front().node) turn_round(steps);
    return;
  }
  const auto lowest = [&] { return std::ranges::min_element(steps, {}, &PathStep::node); };
  if (lowest()->is_reversed) turn_round(steps);
  std::rotate(steps.begin(), lowest(), steps.end());
}

void visit_paths(Delivery& delivery, const std::function<void(const Path&)>& visit) {
  std::ranges::sort(delivery.pieces, {}, [](const Piece& piece) {
    return std::pair{piece.place.head, std::uint64_t{piece.place.position}};
  });
  std::vector<PathStep> steps;
  for (auto next = delivery.pieces.begin(); next != delivery.pieces.end();) {
    const Place first = next->place;
    steps.clear();
    for (; next != delivery.pieces.end() && next->place.head == first.head; ++next) {
      const auto own =
          std::span{delivery.steps_by_sender[next->sender]}.subspan(next->begin, next->size);
      if (next->place.is_flipped) turn_round(own);
      steps.insert(steps.end(), own.begin(), own.end());
    }
    choose_start(steps, first.is_on_cycle);
    const detail::ProgramsCode call;
    visit({steps, first.is_on_cycle});
  }
}

/// Collective. Nothing if the job has failed.
std::optional<Delivery> collect_paths(const Job& job, const OwnNodes& nodes) {
  Crew crew{job};
  try {
    require_one_owner_each(crew, nodes);
    crew::Pulse pulse{crew};
    const Stretches stretches = find_stretches(pulse, nodes);
    pulse.finish();
    const auto places = place_in_chains(crew, find_partners(crew, nodes, stretches));
    return deliver(crew, nodes, stretches, places);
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
