#include "membership/mesh.hpp"

#include <algorithm>
#include <utility>

namespace relay {

using detector::Peer;

Mesh::Mesh(Network& network, AgentAddress self, Duration timeout, const TrafficLimits& limits)
    : direct_{{network, std::move(self), detector::Timing{timeout}}},
      detours_(direct_, limits.most_thirds,
               [this](const AgentAddress& agent, Time now) { open(agent, now); }) {}

void Mesh::set_timeout(Duration timeout) {
  direct_.context.timing = detector::Timing{timeout};
  for (auto& [id, peer] : direct_.peers) peer.note_new_timeout();
}

void Mesh::set_members(std::shared_ptr<const AgentList> members) {
  if (members == direct_.members) return;
  direct_.members = std::move(members);
  detours_.note_new_members();
  index_all();
}

void Mesh::index_all() {
  statuses_.assign(direct_.members->size(), &unknown_status);
  for (const auto& [id, peer] : direct_.peers) index(id, detours_.status_of(peer));
}

void Mesh::call_members(Time now) {
  for (int member = 0; member < direct_.members->size(); ++member)
    reach((*direct_.members)[member].id, now);
}

void Mesh::forget(AgentId peer) {
  const auto found = direct_.peers.find(peer);
  if (found == direct_.peers.end() || found->second.is_leaving()) return;
  direct_.peers.erase(found);
  detours_.forget(peer);
  index(peer, unknown_status);
}

std::vector<AgentId> Mesh::peers() const {
  std::vector<AgentId> ids;
  for (const auto& [id, peer] : direct_.peers) ids.push_back(id);
  return ids;
}

const PeerStatus& Mesh::status_of(AgentId peer) const {
  const auto found = direct_.peers.find(peer);
  return found == direct_.peers.end() ? unknown_status : detours_.status_of(found->second);
}

bool Mesh::has_met(AgentId peer) const {
  return status_of(peer).is_connected || status_of(peer).is_gone;
}

std::vector<Mesh::Event> Mesh::step(const wire::Bytes& ping, Time now) {
  const Duration pause = now - std::min(now, direct_.context.deadline);
  accept(now);
  direct_.context.deadline = never;
  direct_.context.peer_count = direct_.peers.size();
  Duration least_latency = Duration::max();
  int late_peers = 0;
  std::vector<Event> events;
  for (auto& [id, peer] : direct_.peers) {
    peer.step(ping, pause, events, now);
    late_peers += peer.status().is_late ? 1 : 0;
    if (peer.status().is_connected) least_latency = std::min(least_latency, peer.status().latency);
  }
  direct_.context.late_peers = late_peers;
  if (least_latency != Duration::max()) direct_.context.latency = least_latency;
  if (pause >= detector::own_pause) detours_.note_own_pause(now);
  // What was missed goes before any answer to what has come.
  const auto is_a_loss = [](const Event& event) { return !event.message; };
  std::stable_partition(events.begin(), events.end(), is_a_loss);
  events = detours_.step(std::move(events), ping, now);
  std::stable_partition(events.begin(), events.end(), is_a_loss);
  if (detours_.have_moved()) index_all();
  return events;
}

void Mesh::send(AgentId peer, const wire::Bytes& message, Time now) {
  if (Peer* const found = reach(peer, now)) detours_.send(*found, message, now);
}

void Mesh::send_to_the_gone(AgentId peer, const wire::Bytes& message, Time now) {
  Peer* const found = direct_.find(peer);
  if (found != nullptr && found->is_leaving()) found->send_aside(message, now);
}

void Mesh::begin_to_leave(wire::Bytes farewell) {
  direct_.context.farewell = std::move(farewell);
  for (auto& [id, peer] : direct_.peers) peer.return_farewell();
}

bool Mesh::is_paused(AgentId peer, Time since, Time now) {
  Peer* const found = reach(peer, now);
  if (found == nullptr) return false;
  const bool is_paused_by_a_third = detours_.is_paused(peer, since, now);
  return found->is_paused(since, now) || is_paused_by_a_third;
}

Peer* Mesh::reach(AgentId peer, Time now) {
  if (const auto found = direct_.peers.find(peer); found != direct_.peers.end())
    return &found->second;
  const std::optional<int> member = direct_.members->number_of(peer);
  if (!member || peer == self().id) return nullptr;
  return &open((*direct_.members)[*member], now);
}

Peer& Mesh::open(const AgentAddress& agent, Time now) {
  const auto [entry, is_new] = direct_.peers.try_emplace(agent.id, direct_.context, agent, now);
  if (is_new) {
    direct_.context.step_by(now);
    index(agent.id, entry->second.status());
  }
  return entry->second;
}

void Mesh::index(AgentId peer, const PeerStatus& status) {
  if (const auto member = direct_.members->number_of(peer)) statuses_[*member] = &status;
}

void Mesh::accept(Time now) {
  for (Network::Call& call : direct_.context.network.accept(now)) {
    const auto caller = wire::decode<AgentAddress>(call.first_message);
    if (caller && caller->id != self().id)
      open(*caller, now).accept(std::move(call.connection), now);
  }
}

}  // namespace relay
