#include "membership/mesh.hpp"

#include <algorithm>
#include <utility>

namespace relay {

using detector::Peer;
using detector::Tie;

Mesh::Mesh(Network& network, AgentAddress self, Duration timeout, const TrafficLimits& limits)
    : context_{network, std::move(self), detector::Timing{timeout}}, limits_(limits) {}

void Mesh::set_timeout(Duration timeout) {
  context_.timing = detector::Timing{timeout};
  for (auto& [id, peer] : peers_) peer.note_new_timeout();
}

void Mesh::set_members(std::shared_ptr<const AgentList> members) {
  if (members == members_) return;
  for (AgentSet* const set : {&met_, &signing_, &gone_}) {
    for (const int before : std::exchange(*set, {}).ranks()) {
      if (const auto member = members->number_of((*members_)[before].id)) set->insert(*member);
    }
  }
  members_ = std::move(members);
  context_.holds_connections = false;
  statuses_.assign(members_->size(), &dormant_status);
  for (const int member : gone_.ranks()) statuses_[member] = &gone_status;
  for (const auto& [id, peer] : peers_) index(id, peer.status());
}

void Mesh::choose_ties(Time now) {
  next_choice_ = never;
  const std::optional<int> place = members_->number_of(self().id);
  is_sparse_ = place && members_->size() > limits_.most_to_watch_all;
  was_sparse_ |= is_sparse_;
  std::vector<int> ring;
  for (int member = 0; member < members_->size(); ++member) {
    if (!status_at(member).is_gone) ring.push_back(member);
  }
  ties_ = is_sparse_ ? Ties{ring, *place, limits_} : Ties{};
  for (auto& [id, peer] : peers_) peer.set_tie(tie_of(id), now);
}

void Mesh::make_ties(Time now) {
  choose_ties(now);
  for (int member = 0; member < members_->size(); ++member) {
    if (!is_sparse_ || ties_.of(member) != Tie::passing) reach((*members_)[member].id, now);
  }
}

const PeerStatus& Mesh::add(const AgentAddress& agent, Time now) {
  return status_of(agent.id).is_gone || is_parted_from(agent.id) ? status_of(agent.id)
                                                                 : open(agent, now).status();
}

void Mesh::forget(AgentId peer) {
  const auto found = peers_.find(peer);
  if (found == peers_.end() || found->second.is_leaving()) return;
  peers_.erase(found);
  index(peer, dormant_status);
}

void Mesh::release(AgentId peer) {
  if (const auto found = peers_.find(peer); found != peers_.end()) {
    if (!found->second.release()) return;
  } else {
    const std::optional<int> member = members_->number_of(peer);
    if (!member || peer == self().id || !gone_.insert(*member)) return;
    statuses_[*member] = &gone_status;
  }
  has_lost_a_member_ = true;
}

std::vector<AgentId> Mesh::peers() const {
  std::vector<AgentId> ids;
  for (const auto& [id, peer] : peers_) ids.push_back(id);
  return ids;
}

const PeerStatus& Mesh::status_of(AgentId peer) const {
  if (const auto found = peers_.find(peer); found != peers_.end()) return found->second.status();
  const std::optional<int> member = members_->number_of(peer);
  return member ? status_at(*member) : dormant_status;
}

bool Mesh::is_released(AgentId peer) const {
  const auto found = peers_.find(peer);
  return found == peers_.end() ? status_of(peer).is_gone : found->second.is_released();
}

bool Mesh::has_met(AgentId peer) const {
  return status_of(peer).is_connected || status_of(peer).is_gone || is_parted_from(peer);
}

std::vector<Mesh::Event> Mesh::step(const wire::Bytes& ping, Time now) {
  const Duration pause = now - std::min(now, context_.deadline);
  accept(now);
  context_.deadline = never;
  // Not at once, since at the end of a job the next are about to leave too.
  if (std::exchange(has_lost_a_member_, false) && is_sparse_)
    next_choice_ = std::min(next_choice_, now + timing().keepalive);
  if (context_.is_leaving) next_choice_ = never;
  if (now >= next_choice_) make_ties(now);
  context_.step_by(next_choice_);
  if (was_sparse_ && !context_.is_leaving) review_watchers(now);

  context_.peer_count = peers_.size();
  has_suspect_ = false;
  Duration least_latency = Duration::max();
  std::vector<Event> events;
  for (auto next = peers_.begin(); next != peers_.end();) {
    auto& [id, peer] = *next++;
    peer.step(ping, pause, events, now);
    has_suspect_ |= peer.status().is_suspect && members_->number_of(id).has_value();
    if (peer.status().is_connected && !peer.status().is_distant)
      least_latency = std::min(least_latency, peer.status().latency);
    if (peer.has_parted()) part_from(peer);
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

void Mesh::watch(AgentId peer, Time now) {
  if (Peer* const found = is_sparse_ ? reach(peer, now) : nullptr) found->suspect(now);
}

Tie Mesh::tie_of(AgentId peer) const {
  const std::optional<int> member = members_->number_of(peer);
  return is_sparse_ && member ? ties_.of(*member) : Tie::watched;
}

std::vector<int> Mesh::watchers_of(int member) const {
  const int size = members_->size();
  std::vector<int> watchers;
  for (int hub = 0; hub < limits_.hubs && hub < size; ++hub) watchers.push_back(hub);
  for (int step = 1; step <= limits_.neighbours_a_side && step < size; ++step) {
    watchers.push_back((member + step) % size);
    watchers.push_back((member + size - step) % size);
  }
  std::erase(watchers, member);
  return watchers;
}

/// Only one that has proved itself counts: a dormant one may have died with that member.
bool Mesh::has_a_watcher(int member) const {
  return std::ranges::any_of(watchers_of(member), [&](int watcher) {
    const PeerStatus& status = status_at(watcher);
    return status.is_connected && !status.is_unreachable();
  });
}

void Mesh::review_watchers(Time now) {
  std::vector<int> to_call;
  for (auto& [id, peer] : peers_) {
    if (!peer.status().is_distant || !peer.is_only_ringing()) continue;
    const std::optional<int> member = members_->number_of(id);
    const bool has_one = member && has_a_watcher(*member);
    peer.set_has_a_watcher(has_one);
    if (member && !has_one && peer.status().is_late)
      std::ranges::copy(watchers_of(*member), std::back_inserter(to_call));
  }
  for (const int watcher : to_call) reach((*members_)[watcher].id, now);
}

bool Mesh::is_parted_from(AgentId peer) const {
  const std::optional<int> member = members_->number_of(peer);
  return member && met_.contains(*member) && !peers_.contains(peer);
}

Peer* Mesh::reach(AgentId peer, Time now) {
  if (const auto found = peers_.find(peer); found != peers_.end()) return &found->second;
  const std::optional<int> member = members_->number_of(peer);
  if (!member || peer == self().id || gone_.contains(*member)) return nullptr;
  return &open((*members_)[*member], now);
}

Peer& Mesh::open(const AgentAddress& agent, Time now) {
  const auto [entry, is_new] = peers_.try_emplace(agent.id, context_, agent, now);
  Peer& peer = entry->second;
  if (!is_new) return peer;
  context_.step_by(now);
  index(agent.id, peer.status());
  if (const auto member = members_->number_of(agent.id); member && was_sparse_)
    peer.call_on_demand(signing_.contains(*member), now);
  peer.set_tie(tie_of(agent.id), now);
  return peer;
}

void Mesh::part_from(const Peer& peer) {
  const AgentId id = peer.address().id;
  const int member = members_->number_of(id).value();
  met_.insert(member);
  if (peer.signs()) signing_.insert(member);
  forget(id);
}

void Mesh::index(AgentId peer, const PeerStatus& status) {
  if (const auto member = members_->number_of(peer)) statuses_[*member] = &status;
}

void Mesh::accept(Time now) {
  for (Network::Call& call : context_.network.accept(now)) {
    const auto caller = wire::decode<AgentAddress>(call.first_message);
    if (!caller || caller->id == self().id) continue;
    Peer& peer = open(*caller, now);
    peer.accept(std::move(call.connection), now);
    const std::optional<int> member = members_->number_of(caller->id);
    if (member && gone_.contains(*member)) peer.release();
  }
}

}  // namespace relay
