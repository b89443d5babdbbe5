#include "membership/detour/detours.hpp"

#include <algorithm>
#include <utility>

namespace relay::detour {

Detours::Detours(DirectPaths& paths, int most_thirds, Introduce introduce)
    : paths_(paths),
      introduce_(std::move(introduce)),
      search_(paths, most_thirds),
      third_(paths, detours_),
      is_stopped_(most_thirds == 0) {}

const PeerStatus& Detours::status_of(const detector::Peer& peer) const {
  const auto found = detours_.find(peer.address().id);
  return found == detours_.end() ? peer.status() : found->second.status();
}

std::optional<AgentId> Detours::third_to(AgentId peer) const {
  const auto found = detours_.find(peer);
  return found == detours_.end() ? std::nullopt : found->second.third();
}

std::vector<AgentId> Detours::peers_that_need_thirds() const {
  std::vector<AgentId> peers;
  for (const auto& [id, detour] : detours_) {
    if (detour.needs_a_third()) peers.push_back(id);
  }
  return peers;
}

void Detours::send(detector::Peer& peer, const wire::Bytes& message, Time now) {
  const AgentId id = peer.address().id;
  if (peer.status().is_gone) return;
  if (const auto number = sent_.find(id); number == sent_.end()) {
    peer.send(message, now);
  } else {
    peer.send(detector::own_message(Parcel{paths_.context.self, ++number->second, {message}}), now);
  }
  const auto found = detours_.find(id);
  if (found == detours_.end()) return;
  found->second.send(message, now);
  if (found->second.has_route()) paths_.context.step_by(now);
}

bool Detours::is_paused(AgentId peer, Time since, Time now) {
  const auto found = detours_.find(peer);
  if (found == detours_.end() || !found->second.has_route()) return false;
  paths_.context.step_by(detector::rounded_up(now + 1ns, detector::look_interval));
  return found->second.route()->is_paused(since, now);
}

Detours::Events Detours::step(Events from_detector, const wire::Bytes& ping, Time now) {
  for (detector::Event& event : from_detector) {
    if (event.message) {
      hear(event.peer, std::move(*event.message), ping, now);
    } else {
      third_.note_loss(event.peer);
      search_.note_loss(event.peer);
      events_.push_back(std::move(event));
    }
  }
  review(now);
  return std::exchange(events_, {});
}

void Detours::hear(AgentId from, PeerMessage message, const wire::Bytes& ping, Time now) {
  const PeerMessage::Body& body = message.body;
  search_.note_word_from(from, now);
  if (const auto* const parcel = std::get_if<Parcel>(&body)) {
    hear(from, *parcel, now);
  } else if (const auto* const answer = std::get_if<Sightings>(&body)) {
    hear(from, *answer, now);
  } else if (const auto* const receipt = std::get_if<RelayReceipt>(&body)) {
    hear(from, *receipt, now);
  } else if (const auto* const query = std::get_if<SightingQuery>(&body)) {
    third_.answer(from, *query, ping, now);
  } else if (const auto* const request = std::get_if<RelayRequest>(&body)) {
    third_.answer(from, *request, ping, now);
  } else if (!received_.contains(from) || std::holds_alternative<Ping>(body) ||
             std::holds_alternative<Farewell>(body) ||
             std::holds_alternative<ThirdNotNeeded>(body)) {
    // Any other has lain in a stalled connection, and a Parcel has overtaken it.
    deliver(from, std::move(message), now);
  }
}

void Detours::hear(AgentId from, const Parcel& parcel, Time now) {
  const AgentId sender = parcel.sender.id;
  if (sender == paths_.context.self.id) return;
  if (sender != from) {
    introduce_(parcel.sender, now);
    const auto [found, is_new] = detours_.try_emplace(sender, sender, now);
    have_moved_ |= is_new;
    found->second.note_parcel(from, now);
    if (!found->second.has_route() && paths_.members->number_of(from)) {
      search_.suggest(from);
      search_.hurry();
    }
  }
  std::uint64_t& last = received_[sender];
  std::uint64_t number = parcel.first_number;
  for (const wire::Bytes& bytes : parcel.messages) {
    if (number++ <= last) continue;
    last = number - 1;
    if (auto message = wire::decode<PeerMessage>(bytes)) deliver(sender, std::move(*message), now);
  }
}

void Detours::deliver(AgentId from, PeerMessage message, Time now) {
  if (const auto* const forwarded = std::get_if<ForwardedFarewell>(&message.body))
    return hear_of_farewell(forwarded->leaver, forwarded->farewell, now);
  if (const auto* const farewell = std::get_if<Farewell>(&message.body)) {
    if (!farewell->stays_for.empty()) paths_.serving_leavers.insert(from);
    third_.note_farewell(from, wire::encode(message));
    paths_.peers.at(from).note_farewell();
  }
  if (const auto found = detours_.find(from); found != detours_.end() && found->second.has_route())
    found->second.route()->note_message_from_peer(now);
  events_.push_back({from, std::move(message)});
}

void Detours::hear(AgentId third, const Sightings& answer, Time now) {
  const Time asked = asked_at(answer.asked_ticks, now);
  search_.note_answer(third, now <= paths_.in_time_until(third, asked) &&
                                 std::ranges::none_of(answer.sightings, &Sighting::is_unsure));
  for (const Sighting& sighting : answer.sightings) {
    const auto found = detours_.find(sighting.peer);
    if (found == detours_.end() || sighting.peer == third) continue;
    if (sighting.farewell) hear_of_farewell(sighting.peer, *sighting.farewell, now);
    if (found->second.hear(third, sighting, asked, paths_, search_, now))
      open_route(found->second, third, sighting, asked, now);
  }
}

void Detours::hear(AgentId third, const RelayReceipt& receipt, Time now) {
  const Sighting& sighting = receipt.sighting;
  const auto found = detours_.find(sighting.peer);
  if (found == detours_.end()) return;
  if (sighting.farewell) hear_of_farewell(sighting.peer, *sighting.farewell, now);
  Detour& detour = found->second;
  Route* const route = detour.route();
  if (route == nullptr || route->third() != third || !route->hear(receipt, now)) return;
  const Time asked = asked_at(receipt.asked_ticks, now);
  detour.hear(third, sighting, asked, paths_, search_, now);
  if (route->is_broken() && sighting.is_sound) open_route(detour, third, sighting, asked, now);
}

void Detours::hear_of_farewell(AgentId leaver, const wire::Bytes& farewell, Time now) {
  const detector::Peer* const peer = paths_.find(leaver);
  if (peer == nullptr || peer->status().is_gone) return;
  auto message = wire::decode<PeerMessage>(farewell);
  if (message && std::holds_alternative<Farewell>(message->body))
    deliver(leaver, std::move(*message), now);
}

void Detours::open_route(Detour& detour, AgentId third, const Sighting& sighting, Time asked_at,
                         Time now) {
  // One number is left out, so that no two routes have the same first.
  const std::uint64_t first_number = ++sent_[sighting.peer] + 1;
  detour.open({third, first_number, sighting, asked_at, now});
  search_.note_success(third);
  events_.push_back({sighting.peer});
}

void Detours::review(Time now) {
  // Before the first roster there are no thirds, and every peer is still being called.
  if (is_stopped_ || paths_.members->size() == 0) {
    have_moved_ |= !detours_.empty();
    return detours_.clear();
  }
  for (const auto& [id, peer] : paths_.peers) {
    if (!is_sound(peer.status()) && !peer.status().is_gone)
      have_moved_ |= detours_.try_emplace(id, id, now).second;
  }
  have_moved_ |= 0 < std::erase_if(detours_, [&](const auto& entry) {
                   return entry.second.is_needless(paths_.peers.at(entry.first).status(),
                                                   paths_.context.timing, now);
                 });

  std::vector<AgentId> wanted;
  bool is_any_due = false;
  for (auto& [id, detour] : detours_) {
    if (detour.review(paths_.peers.at(id).status(), paths_, search_, now)) wanted.push_back(id);
    is_any_due |= detour.is_due();
    if (Route* const route = detour.route()) route->step(paths_, now);
  }
  const auto is_ruled_out = [&](AgentId id) { return detours_.at(id).is_ruled_out(); };
  if (!wanted.empty() && std::ranges::all_of(wanted, is_ruled_out)) search_.slow_down();
  const bool has_round_begun = search_.step(wanted, is_any_due, now);
  for (auto& [id, detour] : detours_) {
    if (has_round_begun) detour.note_round(now);
    detour.judge(paths_.peers.at(id).status(), paths_, search_, now);
  }
}

void Detours::forget(AgentId peer) {
  detours_.erase(peer);
  paths_.serving_leavers.erase(peer);
  third_.forget(peer);
}

}  // namespace relay::detour
