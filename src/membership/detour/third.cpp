#include "membership/detour/third.hpp"

#include <algorithm>
#include <utility>

namespace relay::detour {
namespace {

std::uint32_t in_ms(Duration duration) {
  return static_cast<std::uint32_t>(std::clamp<std::int64_t>(
      std::chrono::ceil<std::chrono::milliseconds>(duration).count(), 0, Sighting::long_ago));
}

std::optional<std::uint32_t> age_of(std::optional<Time> time, Time now) {
  return time ? std::optional{in_ms(now - *time)} : std::nullopt;
}

}  // namespace

void Third::answer(AgentId asker, const SightingQuery& query, const wire::Bytes& ping, Time now) {
  Sightings answer{query.asked_ticks};
  for (const AgentId id : query.peers) answer.sightings.push_back(sight(id, ping, now));
  paths_.send(asker, std::move(answer), now);
}

void Third::answer(AgentId asker, const RelayRequest& request, const wire::Bytes& ping, Time now) {
  RelayReceipt receipt{.asked_ticks = request.asked_ticks, .route = request.route};
  if (detector::Peer* const peer = paths_.find(request.peer)) {
    Route& route = routes_[request.peer][asker];
    if (route.first != request.route) route = {request.route, request.route, request.route};
    route.used_at = now;
    route.is_broken |= request.first_number != route.passed_until;
    if (!route.is_broken && !route.has_missed && peer->status().is_told)
      route.told_until = route.passed_until;
    if (!route.is_broken && !request.messages.empty()) {
      Parcel parcel{paths_.peers.at(asker).address(), request.first_number, request.messages};
      route.has_missed =
          route.has_missed || !peer->send(detector::own_message(std::move(parcel)), now);
      route.passed_until += request.messages.size();
    }
    if (std::exchange(route.pause_question, request.pause_question) != request.pause_question &&
        request.pause_question != 0)
      route.pause_asked_at = now;
    if (request.pause_question != 0 && peer->is_paused(route.pause_asked_at, now))
      receipt.paused_for = request.pause_question;
    receipt.told_until = route.told_until;
    receipt.is_broken = route.is_broken;
  }
  receipt.sighting = sight(request.peer, ping, now);
  paths_.send(asker, std::move(receipt), now);
}

Sighting Third::sight(AgentId id, const wire::Bytes& ping, Time now) {
  if (const auto found = farewells_.find(id); found != farewells_.end())
    return {.peer = id, .farewell = found->second};
  detector::Peer* const peer = paths_.find(id);
  if (peer == nullptr || peer->status().is_gone) return {.peer = id};
  // So that the next answer is newer than this question.
  peer->ping(ping, now);
  const PeerStatus& status = peer->status();
  const auto own = detours_.find(id);
  const bool has_detour = own != detours_.end();
  return {.peer = id,
          .is_sound = is_sound(status) && status.worked_at,
          .is_unsure = !status.is_unreachable() && status.answered_at < woken_at_ &&
                       now < woken_at_ + detector::time_to_call + 3 * status.latency,
          .detoured_ms_ago = has_detour ? age_of(own->second.answered_at(), now) : std::nullopt,
          .reached_through = has_detour ? own->second.third().value_or(0) : 0,
          .is_connected = status.is_connected,
          .is_jammed = status.is_jammed,
          .has_lost_a_write = status.has_lost_a_write,
          .answered_ms_ago = in_ms(now - status.answered_at),
          .worked_ms_ago = age_of(status.worked_at, now),
          .troubled_ms_ago = in_ms(now - status.troubled_at),
          .latency_ms = in_ms(status.latency)};
}

Paths Third::paths_served(Time since) const {
  Paths paths;
  for (const auto& [receiver, by_sender] : routes_) {
    for (const auto& [sender, route] : by_sender) {
      if (route.used_at >= since) paths.insert({{sender, receiver}, {receiver, sender}});
    }
  }
  return paths;
}

const wire::Bytes* Third::farewell_of(AgentId peer) const {
  const auto found = farewells_.find(peer);
  return found == farewells_.end() ? nullptr : &found->second;
}

void Third::note_loss(AgentId peer) {
  const auto found = routes_.find(peer);
  if (found == routes_.end()) return;
  for (auto& [sender, route] : found->second) route.is_broken = true;
}

void Third::forget(AgentId peer) {
  farewells_.erase(peer);
  routes_.erase(peer);
  for (auto& [receiver, by_sender] : routes_) by_sender.erase(peer);
}

}  // namespace relay::detour
