#include "membership/mesh.hpp"

#include <algorithm>

namespace relay {
namespace {

/// The kernel gives up after 127 probes, which must not come before the timeout.
constexpr int probes_per_timeout = 10;
/// Nothing wakes the agent when an acknowledgement comes.
constexpr Duration look_interval = 50ms;
/// A step that is this late follows a pause.
constexpr Duration own_pause = 500ms;

/// So that the looks at many peers share one wake-up.
Time rounded_up(Time time, Duration grid) {
  return time + grid - (time.time_since_epoch() + grid - 1ns) % grid - 1ns;
}

bool is_closed(const Connection& connection) {
  return connection.state() > Connection::State::open;
}

}  // namespace

Mesh::Mesh(Network& network, AgentAddress self, Duration timeout)
    : network_(network), self_(std::move(self)) {
  set_timeout(timeout);
}

void Mesh::set_timeout(Duration timeout) {
  // Keepalive counts in whole seconds, and a short timeout must leave time for a second try.
  timeout_ = std::max<Duration>(timeout, 2s);
  keepalive_ = std::chrono::ceil<std::chrono::seconds>(timeout_ / probes_per_timeout);
  // Lateness brings more reports and calls, which must not feed the congestion that caused it.
  round_trip_ = std::max<Duration>(timeout_ / 20, 250ms);
  for (auto& [id, peer] : peers_) {
    if (peer.incoming) peer.incoming->keep_alive(keepalive_);
    peer.next_look = {};
  }
}

const PeerStatus& Mesh::add(const AgentAddress& agent, Time now) {
  const auto [entry, is_new] = peers_.try_emplace(agent.id);
  if (is_new) {
    entry->second = {
        .address = agent, .status = {.answered_at = now}, .callable_at = now, .silent_since = now};
    deadline_ = std::min(deadline_, now);
  }
  return entry->second.status;
}

void Mesh::forget(AgentId id) {
  const Peer& peer = peers_.at(id);
  if (!peer.status.is_gone || !peer.incoming) peers_.erase(id);
}

std::vector<AgentId> Mesh::peers() const {
  std::vector<AgentId> ids;
  for (const auto& [id, peer] : peers_) ids.push_back(id);
  return ids;
}

std::vector<Mesh::Event> Mesh::step(const wire::Bytes& ping, Time now) {
  const Duration pause = now - std::min(now, deadline_);
  accept(now);
  deadline_ = never;
  std::vector<Event> events;
  for (auto& [id, peer] : peers_) {
    read(peer, events, now);
    if (peer.status.is_gone) continue;
    // It may have been stopped just before the write.
    if (peer.unacknowledged_since <= now - pause) peer.unacknowledged_since += pause;
    if (pause >= own_pause) {
      // Nobody called again meanwhile, and the kernel may not know when it last had an answer.
      peer.callable_at = std::min(now, peer.callable_at + pause);
      if (!peer.incoming || !peer.incoming->last_answer(now)) peer.silent_since += pause;
    }
    keep_calling(peer, events, now);
    if (now >= peer.next_look) look(peer, ping, now);
    peer.status.is_connected = peer.incoming && peer.outgoing;
    deadline_ = std::min(deadline_, peer.next_look);
  }
  // What was missed goes before any answer to what has come.
  std::stable_partition(events.begin(), events.end(),
                        [](const Event& event) { return !event.message; });
  return events;
}

void Mesh::send(AgentId id, const wire::Bytes& message, Time now) {
  const auto found = peers_.find(id);
  if (found == peers_.end() || !found->second.outgoing || found->second.status.is_gone) return;
  Peer& peer = found->second;
  // No more than one step's messages pile up in front of a paused peer.
  peer.has_missed_messages |= peer.is_full;
  if (!peer.has_missed_messages) write(peer, message, now);
}

void Mesh::accept(Time now) {
  for (Network::Call& call : network_.accept(now)) {
    const auto caller = wire::decode<AgentAddress>(call.first_message);
    if (!caller || caller->id == self_.id) continue;
    add(*caller, now);
    Peer& peer = peers_.at(caller->id);
    peer.incoming = std::move(call.connection);
    peer.incoming->keep_alive(keepalive_);
  }
}

void Mesh::read(Peer& peer, std::vector<Event>& events, Time now) {
  if (!peer.incoming) return;
  bool is_gone = false;
  while (const auto bytes = peer.incoming->receive()) {
    auto message = wire::decode<PeerMessage>(*bytes);
    if (!message) continue;
    peer.heard_at = now;
    is_gone |= std::holds_alternative<Farewell>(message->body);
    events.push_back({peer.address.id, std::move(message)});
  }
  // It is left to the peer to hang up, or it might never see its farewell acknowledged.
  if (is_gone || peer.incoming->state() == Connection::State::finished)
    peer.status = {.is_gone = true};
  if (is_closed(*peer.incoming)) {
    peer.incoming.reset();
    if (peer.status.is_gone) peer = {.address = peer.address, .status = peer.status};
    peer.next_look = now;
  }
}

void Mesh::keep_calling(Peer& peer, std::vector<Event>& events, Time now) {
  using enum Connection::State;
  for (std::unique_ptr<Connection>* const connection : {&peer.outgoing, &peer.call}) {
    if (!*connection) continue;
    (*connection)->receive();
    if (!is_closed(**connection)) continue;
    connection->reset();
    peer.next_look = now;
  }
  if (peer.call && peer.call->state() == open) {
    peer.outgoing = std::move(peer.call);
    peer.outgoing->keep_alive(0s);
    peer.status.answered_at = std::max(peer.status.answered_at, peer.called_at);
    peer.silent_since = now;
    peer.unacknowledged_since = never;
    peer.has_missed_messages = true;
    peer.next_look = now;
    write(peer, wire::encode(self_), now);
  }
  peer.is_full = !peer.outgoing || !peer.outgoing->is_flushed();
  if (peer.has_missed_messages && !peer.is_full) {
    peer.has_missed_messages = false;
    events.push_back({peer.address.id});
  }

  // The kernel's own retries grow too far apart. A call that a paused peer's kernel has taken is
  // kept for as long as that kernel answers, or they would fill its queue.
  const Duration patience = 2 * keepalive_ + 2 * round_trip_;
  if (peer.call && now >= peer.next_look && now >= peer.called_at + patience) {
    const auto answer = peer.call->state() == greeting ? peer.call->last_answer(now) : std::nullopt;
    if (!answer || now >= *answer + patience) peer.call.reset();
  }
  // A peer that was seen lately should be within reach any moment now.
  if (peer.call && peer.call->state() == connecting &&
      peer.seen_at() + 2 * round_trip_ > peer.called_at && now >= peer.called_at + round_trip_) {
    peer.call.reset();
  }
  if (!peer.call && needs_call(peer, now) && now >= peer.called_at + round_trip_) {
    peer.called_at = now;
    peer.call = network_.dial(peer.address);
    if (peer.call) peer.call->keep_alive(keepalive_);
  }
}

bool Mesh::needs_call(const Peer& peer, Time now) const {
  return !peer.outgoing ||
         std::max(now - keepalive_, peer.seen_at() - 2 * round_trip_) >= peer.unacknowledged_since;
}

void Mesh::look(Peer& peer, const wire::Bytes& ping, Time now) {
  PeerStatus& status = peer.status;
  if (peer.outgoing && peer.unacknowledged_since != never && peer.outgoing->is_acknowledged()) {
    status.answered_at = std::max(status.answered_at, peer.written_at);
    peer.unacknowledged_since = never;
  }
  if (const auto answer = peer.incoming ? peer.incoming->last_answer(now) : std::nullopt) {
    status.answered_at = std::max(status.answered_at, *answer);
  }
  // Once the connection has broken, what rings may be a stranger.
  status.is_jammed =
      peer.outgoing && peer.call && peer.call->state() == Connection::State::greeting;
  status.is_callable = !needs_call(peer, now) || status.is_jammed;
  if (status.is_callable) peer.callable_at = now;

  // The kernel's timers are coarse. Keepalive is tried only once, but TCP retries a ping.
  const Duration grace = Duration{keepalive_} / 4;
  const Time overdue_at = status.answered_at + keepalive_ + grace;
  // A short timeout can't wait for keepalive, and still leave time for a lossy network's tries.
  const Time ping_at = std::min(overdue_at, status.answered_at + timeout_ / 4);
  if (now >= ping_at && peer.outgoing && peer.unacknowledged_since == never) {
    write(peer, ping, now);
  }
  status.is_told = peer.outgoing && peer.unacknowledged_since == never && !peer.has_missed_messages;
  // A paused peer may have no room for more, and is not late while its kernel answers.
  status.is_late = (!peer.outgoing || now - round_trip_ >= peer.unacknowledged_since) &&
                   (!status.is_jammed || now >= overdue_at);
  peer.silent_since = std::clamp(peer.silent_since, std::min(status.answered_at, now), now);
  // However old the last answer that this agent saw, a ping must have failed too.
  status.is_unreachable =
      (status.is_late && now >= peer.silent_since + timeout_) || now >= peer.callable_at + timeout_;
  peer.next_look = status.is_told
                       ? rounded_up(ping_at, std::min(grace, timeout_ / 16))
                       : rounded_up(now + 1ns, status.is_unreachable ? grace : look_interval);
}

void Mesh::write(Peer& peer, const wire::Bytes& message, Time now) {
  peer.outgoing->send(message);
  peer.status.is_told = false;
  peer.written_at = now;
  peer.unacknowledged_since = std::min(peer.unacknowledged_since, now);
  const Time look_at = rounded_up(now + 1ns, look_interval);
  peer.next_look = std::min(peer.next_look, look_at);
  deadline_ = std::min(deadline_, look_at);
}

}  // namespace relay
