#include "membership/mesh.hpp"

#include <algorithm>
#include <utility>

namespace relay {

using detector::Peer;

Mesh::Mesh(Network& network, AgentAddress self, Duration timeout)
    : context_{network, std::move(self), detector::Timing{timeout}} {}

void Mesh::set_timeout(Duration timeout) {
  context_.timing = detector::Timing{timeout};
  for (auto& [id, peer] : peers_) peer.note_new_timeout();
}

void Mesh::set_members(std::shared_ptr<const AgentList> members) {
  if (members == members_) return;
  members_ = std::move(members);
  statuses_.assign(members_->size(), &unknown_status);
  for (const auto& [id, peer] : peers_) index(id, peer.status());
}

void Mesh::call_members(Time now) {
  for (int member = 0; member < members_->size(); ++member) reach((*members_)[member].id, now);
}

void Mesh::forget(AgentId peer) {
  const auto found = peers_.find(peer);
  if (found == peers_.end() || found->second.is_leaving()) return;
  peers_.erase(found);
  index(peer, unknown_status);
}

std::vector<AgentId> Mesh::peers() const {
  std::vector<AgentId> ids;
  for (const auto& [id, peer] : peers_) ids.push_back(id);
  return ids;
}

const PeerStatus& Mesh::status_of(AgentId peer) const {
  const auto found = peers_.find(peer);
  return found == peers_.end() ? unknown_status : found->second.status();
}

bool Mesh::has_met(AgentId peer) const {
  return status_of(peer).is_connected || status_of(peer).is_gone;
}

std::vector<Mesh::Event> Mesh::step(const wire::Bytes& ping, Time now) {
  const Duration pause = now - std::min(now, context_.deadline);
  accept(now);
  context_.deadline = never;
  context_.peer_count = peers_.size();
  Duration least_latency = Duration::max();
  std::vector<Event> events;
  for (auto& [id, peer] : peers_) {
    peer.step(ping, pause, events, now);
    if (peer.status().is_connected) least_latency = std::min(least_latency, peer.status().latency);
  }
  if (least_latency != Duration::max()) context_.latency = least_latency;
  // What was missed goes before any answer to what has come.
  std::stable_partition(events.begin(), events.end(),
                        [](const Event& event) { return !event.message; });
  return events;
}

void Mesh::send(AgentId peer, const wire::Bytes& message, Time now) {
  if (Peer* const found = reach(peer, now)) found->send(message, now);
}

bool Mesh::is_paused(AgentId peer, Time since, Time now) {
  Peer* const found = reach(peer, now);
  return found != nullptr && found->is_paused(since, now);
}

Peer* Mesh::reach(AgentId peer, Time now) {
  if (const auto found = peers_.find(peer); found != peers_.end()) return &found->second;
  const std::optional<int> member = members_->number_of(peer);
  if (!member || peer == self().id) return nullptr;
  return &open((*members_)[*member], now);
}

Peer& Mesh::open(const AgentAddress& agent, Time now) {
  const auto [entry, is_new] = peers_.try_emplace(agent.id, context_, agent, now);
  if (is_new) {
    context_.step_by(now);
    index(agent.id, entry->second.status());
  }
  return entry->second;
}

void Mesh::index(AgentId peer, const PeerStatus& status) {
  if (const auto member = members_->number_of(peer)) statuses_[*member] = &status;
}

void Mesh::accept(Time now) {
  for (Network::Call& call : context_.network.accept(now)) {
    const auto caller = wire::decode<AgentAddress>(call.first_message);
    if (caller && caller->id != self().id)
      open(*caller, now).accept(std::move(call.connection), now);
  }
}

}  // namespace relay
