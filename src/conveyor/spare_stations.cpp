#include "conveyor/spare_stations.hpp"

#include <algorithm>
#include <utility>

namespace relay {
namespace {

/// Enough for a container and a gather from it.
constexpr std::size_t most_spares = 4;
/// For how long a spare, or the knowledge that its kind comes and goes, is kept.
constexpr std::uint64_t most_phases = 8;

}  // namespace

SpareStations* SpareStations::of(detail::ConveyorClient* client) {
  detail::ConveyorFamily* const family = client != nullptr ? client->family() : nullptr;
  if (family == nullptr) return nullptr;
  if (!family->spares) family->spares = std::make_unique<SpareStations>(family->revision);
  return static_cast<SpareStations*>(family->spares.get());
}

SpareStations::~SpareStations() {
  recent_.splice(recent_.end(), ready_);
  recent_.splice(recent_.end(), parting_);
  for (Spare& spare : recent_) abandon_if_inherited(spare.station);
}

std::unique_ptr<Station> SpareStations::take(const Station::Kind& kind, detail::PushState& push,
                                             detail::PullState& pull) {
  const auto spare = std::ranges::find_if(
      ready_, [&](const Spare& other) { return other.station->kind() == kind; });
  if (spare == ready_.end()) return nullptr;
  push = spare->push;
  pull = spare->pull;
  std::unique_ptr<Station> station = std::move(spare->station);
  station->engine().attach(push, pull);
  ready_.erase(spare);
  return station;
}

void SpareStations::offer(std::unique_ptr<Station> station, const detail::PushState& push,
                          const detail::PullState& pull) {
  if (station->is_unfinished()) return;
  const Departure departure{station->kind(), phase_};
  if (std::ranges::count(departures_, departure) == 0) departures_.push_back(departure);
  const auto is_forerunner = [&](const Departure& other) {
    return other.kind == departure.kind && other.phase < phase_;
  };
  std::list<Spare>& spares = std::ranges::any_of(departures_, is_forerunner) ? recent_ : parting_;
  Spare& spare = spares.emplace_back(Spare{push, pull, std::move(station), phase_});
  spare.station->engine().attach(spare.push, spare.pull);
  spare.station->lay_up(revision_);
  keep_newest(recent_);
  if (recent_.size() + parting_.size() > most_spares) parting_.pop_front();
}

void SpareStations::note_phase_done() {
  ++phase_;
  parting_.clear();
  const auto is_stale = [&](const auto& entry) { return phase_ > entry.phase + most_phases; };
  std::erase_if(departures_, is_stale);
  ready_.remove_if(is_stale);
  ready_.splice(ready_.end(), recent_);
  keep_newest(ready_);
}

/// The order in which they came makes no difference.
void SpareStations::keep_newest(std::list<Spare>& spares) {
  spares.sort([](const Spare& one, const Spare& other) {
    return std::pair{one.phase, one.station->id()} > std::pair{other.phase, other.station->id()};
  });
  while (spares.size() > most_spares) spares.pop_back();
}

std::size_t SpareStations::memory_bound_bytes() const {
  std::size_t bytes = 0;
  for (const auto* const spares : {&recent_, &ready_, &parting_}) {
    for (const Spare& spare : *spares) bytes += spare.station->statistics().memory_bound_bytes;
  }
  return bytes;
}

}  // namespace relay
