#include "membership/mesh.hpp"

#include <algorithm>
#include <utility>

#include "membership/detector/own_message.hpp"

namespace relay {

Mesh::Mesh(Network& network, AgentAddress self, Duration timeout,
           std::optional<int> checks_per_second)
    : context_{network, std::move(self), detector::Timing{timeout}},
      checks_per_second_(checks_per_second) {}

void Mesh::set_timeout(Duration timeout) {
  context_.timing = detector::Timing{timeout};
  for (auto& [id, peer] : peers_) peer.note_new_timeout();
}

const PeerStatus& Mesh::add(const AgentAddress& agent, Time now) {
  const auto [entry, is_new] = peers_.try_emplace(agent.id, context_, agent, now);
  if (is_new) context_.step_by(now);
  return entry->second.status();
}

void Mesh::forget(AgentId peer) {
  if (!peers_.at(peer).is_leaving()) peers_.erase(peer);
}

std::vector<AgentId> Mesh::peers() const {
  std::vector<AgentId> ids;
  for (const auto& [id, peer] : peers_) ids.push_back(id);
  return ids;
}

std::vector<Mesh::Event> Mesh::step(const wire::Bytes& ping, Time now) {
  const Duration pause = now - std::min(now, context_.deadline);
  accept(now);
  context_.deadline = never;
  context_.peer_count = peers_.size();
  context_.sweep_period = sweep_period();
  std::vector<Event> events;
  for (auto& [id, peer] : peers_) peer.step(ping, pause, events, now);
  share_suspicions(events, now);
  // What was missed goes before any answer to what has come.
  std::stable_partition(events.begin(), events.end(),
                        [](const Event& event) { return !event.message; });
  return events;
}

void Mesh::send(AgentId peer, const wire::Bytes& message, Time now) {
  const auto found = peers_.find(peer);
  if (found != peers_.end()) found->second.send(message, now);
}

bool Mesh::is_paused(AgentId peer, Time since, Time now) {
  return peers_.at(peer).is_paused(since, now);
}

void Mesh::watch(AgentId peer, Time now) {
  const auto found = peers_.find(peer);
  if (found != peers_.end()) found->second.suspect(now);
}

std::optional<Duration> Mesh::sweep_period() const {
  if (checks_per_second_.value_or(0) <= 0) return std::nullopt;
  const Duration period = std::ssize(peers_) * Duration{1s} / *checks_per_second_;
  return period > context_.timing.keepalive ? std::optional{period} : std::nullopt;
}

void Mesh::share_suspicions(std::vector<Event>& events, Time now) {
  std::set<AgentId>& suspects = context_.suspects;
  std::erase_if(events, [&](const Event& event) {
    const auto* const theirs =
        event.message ? std::get_if<Suspicion>(&event.message->body) : nullptr;
    if (theirs == nullptr) return false;
    for (const AgentId suspect : theirs->agents) {
      suspects.erase(suspect);
      watch(suspect, now);
    }
    return true;
  });
  if (suspects.empty()) return;
  if (now < next_alert_) return context_.step_by(next_alert_);
  next_alert_ = now + context_.timing.least_allowance;
  // To write to all is to check them all too, so a split is found whole.
  const wire::Bytes alert = detector::own_message(Suspicion{{suspects.begin(), suspects.end()}});
  suspects.clear();
  for (auto& [id, peer] : peers_) peer.send(alert, now);
}

void Mesh::accept(Time now) {
  for (Network::Call& call : context_.network.accept(now)) {
    const auto caller = wire::decode<AgentAddress>(call.first_message);
    if (!caller || caller->id == self().id) continue;
    add(*caller, now);
    peers_.at(caller->id).accept(std::move(call.connection), now);
  }
}

}  // namespace relay
