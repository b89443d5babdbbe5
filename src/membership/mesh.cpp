#include "membership/mesh.hpp"

#include <algorithm>
#include <utility>

namespace relay {
namespace {

/// The kernel gives up after 127 probes, which must not come before the timeout.
constexpr int probes_per_timeout = 10;
/// Nothing wakes the agent when an acknowledgement comes.
constexpr Duration look_interval = 50ms;
/// A step that is this late follows a pause.
constexpr Duration own_pause = 500ms;
/// For so long before the timeout, at the most, the kernel has probes enough for one a second.
constexpr Duration longest_urgency = 60s;
/// And for so long after its last answer, if a peer has no room for a ping.
constexpr Duration longest_probing = 10s;
/// For so long before the timeout, a silent peer is probed at each look. Linux answers two probes a
/// second at the most, so this leaves time for one answer to be lost.
constexpr Duration last_chance = 700ms;
/// But less often among many, which may all be silent at once.
constexpr Duration time_per_probe = 2ms;
/// The kernel's timers may be an eighth late.
constexpr Duration time_for_three_probes = 3500ms;
/// A look comes this long after a write on any network, since acknowledgements are delayed too.
constexpr Duration fast_round_trip = 100ms;
/// For a peer that is running to answer a roll call, with TCP's second try.
constexpr Duration time_to_answer = 350ms;
/// The last answer before a cut is up to two round trips old. After it, a call may be one and a
/// half in coming, and takes up to three.
constexpr int round_trips_to_mend = 6;
/// For a call to be answered, with TCP's second try.
constexpr Duration time_to_call = 1500ms;
/// On a fast network that passes signed packets, this spares the plain call.
constexpr Duration head_start = 2ms;
/// Until one signed call has been answered, so many are made at once, and then one each so often.
constexpr int first_scouts = 8;
constexpr Duration scout_interval = 200ms;
/// Among more, pings and their replies can keep the agents too busy to reply in time.
constexpr std::size_t most_peers_to_ping_freely = 256;

template <typename Body>
wire::Bytes encode(Body body) {
  return wire::encode(PeerMessage{0, -1, body});
}

bool is_in(const std::unique_ptr<Connection>& connection, Connection::State state) {
  return connection && connection->state() == state;
}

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
  keepalive_ =
      std::max(std::chrono::floor<std::chrono::seconds>(timeout_ / probes_per_timeout), 1s);
  // Lateness brings more reports and calls, which must not feed the congestion that caused it.
  least_allowance_ = std::max<Duration>(timeout_ / 20, 250ms);
  for (auto& [id, peer] : peers_) {
    if (peer.signs && peer.outgoing) peer.outgoing->limit_back_off(longest_back_off());
    if (peer.incoming) peer.incoming->keep_alive(keepalive_);
    peer.next_look = peer.next_call = {};
    peer.is_urgent = peer.is_probed_often = false;
  }
}

const PeerStatus& Mesh::add(const AgentAddress& agent, Time now) {
  const auto [entry, is_new] = peers_.try_emplace(agent.id);
  if (is_new) {
    entry->second = {.address = agent,
                     .status = {.answered_at = now},
                     .callable_at = now,
                     .silent_since = now,
                     .inbound_at = now};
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
  if (pause >= own_pause) woken_at_ = now;
  accept(now);
  deadline_ = never;
  std::vector<Event> events;
  for (auto& [id, peer] : peers_) {
    if (!peer.is_stirred && now < peer.next_look && pause < own_pause) {
      deadline_ = std::min(deadline_, peer.next_look);
      continue;
    }
    peer.is_stirred = true;
    read(peer, events, pause, now);
    if (peer.status.is_gone) continue;
    // It may have been stopped just before the write.
    if (peer.unacknowledged_since <= now - pause) peer.unacknowledged_since += pause;
    if (pause >= own_pause) {
      // Nobody called again meanwhile. And the kernel does not know when it last had an answer if
      // it had nothing to probe, or data came last: only that it had none after that.
      peer.callable_at = std::min(now, peer.callable_at + pause);
      if (!peer.incoming || !peer.incoming->last_answer(now)) {
        const bool was_probed = peer.incoming && peer.accepted_at < now;
        const Time latest = was_probed ? peer.incoming->last_data(now) : now;
        // A long pause may hide many answers, which leaves nothing of the silence before it.
        const bool may_hide_answers = peer.incoming && pause >= timeout_ / 2;
        peer.silent_since = std::clamp(latest, peer.silent_since,
                                       may_hide_answers ? never : peer.silent_since + pause);
      }
      if (!peer.incoming) peer.broken_since = peer.inbound_at;
      peer.status.troubled_at = peer.woken_at = now;
      // It was not the network that held this agent up.
      peer.has_called_the_roll = false;
    }
    keep_calling(peer, events, now);
    check_close(peer, now);
    if (peer.status.is_gone) continue;
    if (now >= peer.next_look) look(peer, ping, now);
    peer.status.is_connected = peer.incoming && peer.outgoing;
    peer.is_stirred = !put_to_rest(peer);
    deadline_ = std::min(deadline_, peer.next_look);
  }
  // What was missed goes before any answer to what has come.
  std::stable_partition(events.begin(), events.end(),
                        [](const Event& event) { return !event.message; });
  return events;
}

bool Mesh::put_to_rest(Peer& peer) const {
  const bool may_come_to_sign =
      !peer.signs && peer.address.signed_port != 0 && self_.signed_port != 0;
  return peer.status.is_connected && !may_come_to_sign && !peer.call.connection &&
         !peer.earlier_call.connection && peer.writes.empty() && peer.closed_at == never &&
         !peer.is_full && !peer.has_missed_messages && peer.incoming->is_flushed() &&
         peer.incoming->report_to(peer.is_stirred) && peer.outgoing->report_to(peer.is_stirred);
}

void Mesh::send(AgentId id, const wire::Bytes& message, Time now) {
  const auto found = peers_.find(id);
  if (found == peers_.end() || !found->second.outgoing || found->second.status.is_gone) return;
  Peer& peer = found->second;
  // No more than one step's messages pile up in front of a paused peer.
  peer.has_missed_messages |= peer.is_full;
  if (peer.has_missed_messages) return;
  write(peer, message, now);
  peer.writes_to_tell = peer.writes.size();
  peer.status.is_told = false;
}

bool Mesh::is_paused(AgentId id, Time since, Time now) {
  Peer& peer = peers_.at(id);
  if (peer.status.is_gone) return false;
  if (!peer.inquiry || peer.inquiry->since < since) {
    peer.inquiry = {std::max(since, peer.heard_at)};
    look_soon(peer, now);
  }
  return peer.inquiry->is_ignored;
}

void Mesh::accept(Time now) {
  for (Network::Call& call : network_.accept(now)) {
    const auto caller = wire::decode<AgentAddress>(call.first_message);
    if (!caller || caller->id == self_.id) continue;
    add(*caller, now);
    Peer& peer = peers_.at(caller->id);
    // That one was overtaken by the signed call that has replaced it.
    if (peer.incoming && peer.incoming->is_signed() && !call.connection->is_signed()) continue;
    // One that was wrongly taken for gone has to be told what came of that.
    if (std::exchange(peer.closed_at, never) != never && peer.status.is_gone) {
      peer.status = {.answered_at = now};
      peer.callable_at = peer.silent_since = now;
    }
    peer.is_stirred = true;
    peer.incoming = std::move(call.connection);
    peer.incoming->keep_alive(keepalive_);
    peer.inbound_at = peer.accepted_at = now;
    peer.broken_since = never;
  }
}

void Mesh::read(Peer& peer, std::vector<Event>& events, Duration pause, Time now) {
  if (!peer.incoming) return;
  bool is_gone = false;
  const Time inbound_at = peer.inbound_at;
  while (const auto bytes = peer.incoming->receive()) {
    auto message = wire::decode<PeerMessage>(*bytes);
    if (!message) continue;
    peer.heard_at = peer.inbound_at = now;
    peer.inquiry.reset();
    if (std::exchange(peer.status.is_held_up, false)) peer.next_look = now;
    if (std::exchange(peer.has_timed_out, false)) peer.next_look = now;
    if (const auto* const roll_call = std::get_if<RollCall>(&message->body)) {
      peer.unheard_since =
          now - std::min<std::uint64_t>(roll_call->unheard_ms, timeout_ / 1ms) * 1ms;
      peer.has_called_the_roll = true;
      peer.next_look = now;
      message->body = Ping{};
    }
    if (std::holds_alternative<FarewellHeard>(message->body)) {
      is_gone |= is_leaving_;
      continue;
    }
    is_gone |= std::holds_alternative<Farewell>(message->body);
    events.push_back({peer.address.id, std::move(message)});
  }
  // It is left to the peer to hang up, or it might never see its farewell acknowledged.
  const bool is_finished = peer.incoming->state() == Connection::State::finished;
  if (is_gone || (is_finished && peer.incoming->is_signed())) {
    peer.status = {.is_gone = true};
  } else if (is_finished && !peer.status.is_gone) {
    peer.closed_at = peer.next_call = now;
    // If it has gone and the close of the other connection was lost, this brings a reset.
    if (peer.outgoing) write(peer, encode(Ping{}), now);
  }
  if (is_closed(*peer.incoming)) {
    if (pause >= own_pause && peer.accepted_at < now) {
      // What has just been read may have lain there for all of the pause.
      peer.inbound_at = std::max({inbound_at, peer.incoming->last_data(now),
                                  peer.incoming->last_answer(now).value_or(Time{})});
    }
    // A leaver can't tell the reset of the other connection from a firewall's.
    if (peer.status.is_gone && !is_finished && peer.outgoing)
      peer.outgoing->send(encode(FarewellHeard{}));
    peer.is_challenge_reset =
        !is_finished && now < peer.challenged_at + time_to_answer + 3 * peer.status.latency;
    peer.incoming.reset();
    if (peer.status.is_gone) peer = {.address = peer.address, .status = peer.status};
    peer.next_look = now;
  }
}

/// A path may pass each handshake and no message, and a peer that can be called is never named. So
/// the news must get through as the handshake did. Congestion is the likelier cause, and there more
/// packets do harm, so only every other connection tries that.
void Mesh::choose_packet_size(Peer& peer, Time now) {
  const Time opened_at = std::exchange(peer.opened_at, now);
  const bool was_false_start = !peer.writes.empty() && peer.writes.front() <= opened_at;
  peer.false_starts = was_false_start ? peer.false_starts + 1 : 0;
  if (was_false_start && peer.false_starts % 2 == 0) peer.outgoing->use_small_packets();
}

void Mesh::read_replies(Peer& peer, Time now) {
  if (!peer.outgoing) return;
  while (const auto bytes = peer.outgoing->receive()) {
    const auto message = wire::decode<PeerMessage>(*bytes);
    const auto* const held_up = message ? std::get_if<HeldUp>(&message->body) : nullptr;
    if (held_up == nullptr) continue;
    if (!std::exchange(peer.status.is_held_up, true)) peer.held_up_since = now;
    peer.status.troubled_at = now;
    peer.has_timed_out = held_up->has_timed_out;
    peer.inquiry = {now};
    peer.next_look = now;
  }
  if (!is_closed(*peer.outgoing)) return;
  peer.outgoing.reset();
  peer.next_look = now;
  if (peer.closed_at != never) peer.closed_at = peer.next_call = now;
}

void Mesh::keep_calling(Peer& peer, std::vector<Event>& events, Time now) {
  read_replies(peer, now);
  review_calls(peer, now);
  try_signing(peer, now);
  if (is_in(peer.call.connection, Connection::State::open)) {
    peer.outgoing = std::move(peer.call.connection);
    peer.outgoing->keep_alive(0s);
    choose_packet_size(peer, now);
    // A new call is no way round the back-off if a paused peer's queue is full.
    if (peer.signs) peer.outgoing->limit_back_off(longest_back_off());
    if (peer.call.made_at >= peer.closed_at) peer.closed_at = never;
    peer.status.answered_at = std::max(peer.status.answered_at, peer.call.made_at);
    peer.status.troubled_at = peer.silent_since = now;
    peer.writes.clear();
    peer.unacknowledged_since = never;
    peer.has_missed_messages = true;
    peer.next_look = now;
    write(peer, wire::encode(self_), now);
    peer.writes_to_tell = 1;
    peer.status.is_told = false;
  }
  peer.is_full = !peer.outgoing || !peer.outgoing->is_flushed();
  if (peer.has_missed_messages && !peer.is_full) {
    peer.has_missed_messages = false;
    events.push_back({peer.address.id});
  }
  if (peer.call.connection || now < peer.next_call || !needs_call(peer, now)) return;
  if (awaits_trial(peer, now)) return;
  // The answer may have come since the last look.
  note_answers(peer, now);
  if (!needs_call(peer, now)) return;
  peer.next_call = now + allowance(peer);
  peer.call = {peer.signs ? network_.dial_signed(peer.address) : network_.dial(peer.address), now};
  if (peer.call.connection) peer.call.connection->keep_alive(keepalive_);
}

void Mesh::try_signing(Peer& peer, Time now) {
  using enum Connection::State;
  if (peer.signs || peer.address.signed_port == 0 || self_.signed_port == 0) return;
  if (is_leaving_ && !needs_call(peer, now)) {
    peer.trial = {};
    return;
  }
  auto& trial = peer.trial.connection;
  const Time made_at = peer.trial.made_at;
  if (trial) {
    const bool was_connecting = trial->state() == connecting;
    trial->receive();
    has_signed_ |= trial->state() == greeting || trial->state() == open;
    if (trial->state() == open) {
      peer.signs = true;
      signed_at_ = now;
      peer.call = std::exchange(peer.trial, {});
      peer.earlier_call = {};
      return;
    }
    if (was_connecting && trial->state() == greeting && made_at >= peer.woken_at)
      note_round_trip(peer, now - made_at);
    // The kernel is not asked at each step, since every message from any peer brings one.
    const bool is_dead = now >= std::max(made_at + timeout_, peer.next_look) &&
                         now >= trial->last_answer(now).value_or(made_at) + timeout_;
    if (is_closed(*trial) || is_dead) trial.reset();
  }
  if (is_in(trial, greeting) || now < peer.next_trial) return;
  const bool is_new = peer.trial_interval == 0s && peer.call.made_at == Time{};
  // A peer whose connection has failed can't wait for its turn.
  const bool may_try =
      has_signed_ || (peer.moved_at != Time{} && needs_call(peer, now)) || take_scouts_turn(now);
  if (is_new && (may_try || peer.next_call == Time{})) {
    peer.next_call = now + head_start;
    deadline_ = std::min(deadline_, peer.next_call);
  }
  if (!may_try) return;
  // Ever more seldom, since the path may never pass a signed packet.
  peer.trial_interval = std::max<Duration>(2 * peer.trial_interval, 1s);
  peer.next_trial = now + peer.trial_interval;
  peer.trial = {network_.dial_signed(peer.address), now};
  if (trial) trial->keep_alive(keepalive_);
}

/// A path may pass a signed SYN, and nothing signed after it.
bool Mesh::awaits_trial(Peer& peer, Time now) const {
  if (!is_in(peer.trial.connection, Connection::State::greeting)) return false;
  Call& trial = peer.trial;
  // While others are still opening, this one may only be waiting for its turn. Plain calls would
  // double the work that holds it up.
  if (now >= std::max(trial.made_at, signed_at_) + patience(peer)) return false;
  if (now < trial.made_at + fast_round_trip) return true;
  // To ask may be to send the first bytes, and a busy agent asks late.
  trial.asked_at = std::min(trial.asked_at, now);
  trial.has_carried_data = trial.has_carried_data || trial.connection->carries_data();
  return trial.has_carried_data ||
         now < trial.asked_at + time_to_answer - fast_round_trip + 3 * peer.status.latency;
}

bool Mesh::take_scouts_turn(Time now) {
  if (now < next_scout_) return false;
  next_scout_ = std::max(next_scout_, now - (first_scouts - 1) * scout_interval) + scout_interval;
  return true;
}

/// An exit closes both connections and the listener. So it has gone if a call made since then is
/// refused, or is left to lie by whoever has the port now. If the other connection is only deaf, it
/// takes a refusal.
void Mesh::check_close(Peer& peer, Time now) {
  peer.status.has_closed = peer.closed_at != never && !peer.outgoing;
  const bool is_turned_away = is_deaf_since_close(peer, now) && peer.refused_at >= peer.closed_at;
  if (!peer.status.has_closed && !is_turned_away) return;
  const bool is_refused = !peer.call.connection && peer.call.made_at >= peer.closed_at;
  const Time due = peer.closed_at + time_to_answer + 3 * peer.status.latency;
  if (is_refused || is_turned_away || (now >= due && signed_call(peer, now) == nullptr))
    peer = {.address = peer.address,
            .status = {.is_gone = true},
            .signs = peer.signs,
            .closed_at = peer.closed_at};
}

bool Mesh::is_deaf_since_close(const Peer& peer, Time now) const {
  return peer.outgoing && peer.received_at < peer.closed_at &&
         now - time_to_answer - 3 * peer.status.latency >= peer.closed_at;
}

const Mesh::Call* Mesh::signed_call(const Peer& peer, Time now) const {
  const Call& call = peer.signs ? peer.call : peer.trial;
  const bool is_waiting = is_in(call.connection, Connection::State::greeting);
  return is_waiting && (peer.signs || needs_call(peer, now)) ? &call : nullptr;
}

bool Mesh::has_no_room(Peer& peer, Time now) const {
  // The kernel's tries may be minutes apart, so the last says little of a peer that has run since.
  return peer.outgoing && needs_call(peer, now) &&
         peer.heard_at - allowance(peer) <= std::max(peer.moved_at, peer.unacknowledged_since) &&
         peer.outgoing->has_no_room();
}

/// A paused peer's kernel takes the first bytes of a new call, however full or dead the old
/// connection is. A path that passes only empty packets does not.
void Mesh::try_data(Peer& peer, Time now) {
  bool is_taken = !needs_call(peer, now);
  bool has_failed_again = false;
  for (Call* const call : {&peer.call, &peer.trial}) {
    if (is_taken || !is_in(call->connection, Connection::State::greeting)) continue;
    if (now < call->made_at + allowance(peer)) continue;
    is_taken = call->connection->carries_data() || has_no_room(peer, now);
    call->tried_at = std::min(call->tried_at, now);
    peer.empty_since = std::min(peer.empty_since, now);
    // A cut may have caught one call, but then no later one would have been taken.
    has_failed_again |= call->tried_at >= peer.empty_since + timeout_ / 2 &&
                        now >= call->tried_at + allowance(peer) + 1s;
  }
  if (is_taken || std::max(peer.moved_at, peer.woken_at) >= peer.empty_since) {
    peer.empty_since = never;
    peer.takes_no_data = false;
  } else if (has_failed_again && now >= peer.empty_since + timeout_ + time_to_mend(peer)) {
    peer.takes_no_data = true;
  }
}

void Mesh::review_calls(Peer& peer, Time now) {
  using enum Connection::State;
  for (Call* const call : {&peer.call, &peer.earlier_call}) {
    if (!call->connection) continue;
    const bool was_connecting = call->connection->state() == connecting;
    call->connection->receive();
    if (is_closed(*call->connection)) {
      if (was_connecting) peer.refused_at = std::max(peer.refused_at, call->made_at);
      call->connection.reset();
      peer.next_look = now;
    } else if (was_connecting && call->connection->state() != connecting) {
      call->taken_at = now;
      if (call->made_at >= peer.woken_at) note_round_trip(peer, now - call->made_at);
    }
  }
  // The first to be answered is the one.
  auto& call = peer.call.connection;
  const Time& made_at = peer.call.made_at;
  Call& earlier = peer.earlier_call;
  if ((call && call->state() != connecting) || now >= earlier.made_at + timeout_ / 2) earlier = {};
  if (earlier.connection && earlier.connection->state() != connecting)
    peer.call = std::exchange(earlier, {});
  if (!call) return;

  const Duration round_trip = allowance(peer);
  // A signed call that is kept may be dropped in silence too, and the next must still be in time.
  const bool is_only_sign = peer.signs && call->state() == greeting && peer.status.latency == 0s;
  const Duration patience =
      std::min(this->patience(peer), is_only_sign ? timeout_ * 3 / 4 : Duration::max());
  if (call->state() == connecting) {
    // The kernel's own retries grow too far apart. A peer that was seen lately should be within
    // reach any moment now.
    const bool was_seen = peer.seen_at() + 2 * round_trip > made_at;
    if (now < made_at + (was_seen || peer.is_urgent ? round_trip : patience)) return;
    if (!earlier.connection) earlier = {std::move(call), made_at};
    call.reset();
    return;
  }
  if (call->state() != greeting || now < peer.next_look) return;
  // A call that is taken at its address, and word from it after that, are an answer between them.
  const std::optional<Time> answer = call->last_answer(now);
  // But last words may be late in coming, and a stranger may have the port by then.
  if (peer.outgoing && peer.heard_at > made_at && peer.closed_at == never) {
    peer.silent_since =
        std::max(peer.silent_since, std::min(answer.value_or(made_at), peer.heard_at));
  }
  // If the peer is running, the handshake has lost a packet, and may be seconds in trying again.
  const Time overdue_at = made_at + 2 * round_trip;
  const bool has_stalled = peer.is_urgent ? now >= overdue_at && peer.heard_at >= peer.silent_since
                                          : peer.heard_at >= overdue_at && !needs_call(peer, now);
  if (peer.outgoing && has_stalled) {
    call.reset();
  } else if (now >= made_at + patience) {
    // A call that a paused peer's kernel has taken is kept for as long as that kernel answers, or
    // they would fill its queue.
    if (now >=
        answer.value_or(made_at + 2 * std::min(peer.last_round_trip, timeout_ / 3)) + patience)
      call.reset();
  }
}

bool Mesh::needs_call(const Peer& peer, Time now) const {
  const Duration round_trip = allowance(peer);
  // After a pause there may be no time left to wait for a ping.
  if (peer.signs && !peer.writes.empty() && now >= peer.silent_since + timeout_ * 3 / 4)
    return true;
  if (is_deaf_since_close(peer, now)) return true;
  return !peer.outgoing || std::max(now - std::max<Duration>(keepalive_, round_trip),
                                    peer.seen_at() - 2 * round_trip) >= peer.unacknowledged_since;
}

Duration Mesh::allowance(const Peer& peer) const {
  return std::max(least_allowance_, (peer.status.latency + fast_round_trip) * 3 / 2);
}

/// One slow answer is put down to a loss or a cut, and it takes two to show a slow network.
void Mesh::note_round_trip(Peer& peer, Duration round_trip) const {
  const Duration lesser = std::min(std::exchange(peer.last_round_trip, round_trip), round_trip);
  peer.status.latency = std::clamp<Duration>(lesser - fast_round_trip, 0s, timeout_ / 3);
  std::shift_right(peer.round_trips.begin(), peer.round_trips.end(), 1);
  peer.round_trips.front() = round_trip;
}

Duration Mesh::time_to_mend(const Peer& peer) const {
  const Duration least = std::ranges::min(peer.round_trips);
  if (least == Duration::max()) return 0s;
  return round_trips_to_mend * std::clamp<Duration>(least - fast_round_trip, 0s, timeout_ / 3);
}

void Mesh::note_answers(Peer& peer, Time now) {
  PeerStatus& status = peer.status;
  const std::size_t waiting = peer.outgoing && !peer.writes.empty()
                                  ? peer.outgoing->count_unacknowledged()
                                  : peer.writes.size();
  // On a slow network something is always on its way, so each message counts by itself.
  if (waiting < peer.writes.size()) {
    const auto rest = peer.writes.end() - static_cast<std::ptrdiff_t>(waiting);
    peer.received_at = *(rest - 1);
    peer.writes_to_tell -= std::min(peer.writes_to_tell, peer.writes.size() - waiting);
    peer.writes.erase(peer.writes.begin(), rest);
    if (now - peer.unacknowledged_since > 2 * (status.latency + fast_round_trip))
      status.troubled_at = now;
    // There is no telling when in a pause the answer came. And a cut that held up both a call and a
    // write must not pass for a slow network.
    const bool is_same_delay = is_in(peer.call.connection, Connection::State::greeting) &&
                               peer.call.taken_at > peer.received_at;
    if (peer.received_at >= peer.woken_at && !is_same_delay)
      note_round_trip(peer, now - std::max(peer.received_at, peer.unacknowledged_since));
    peer.is_backed_off = peer.outgoing->keeps_back_off() && peer.heard_at < peer.received_at &&
                         now - peer.received_at > allowance(peer) &&
                         peers_.size() <= most_peers_to_ping_freely;
    status.answered_at = std::max(status.answered_at, peer.received_at);
    peer.callable_at = peer.moved_at = now;
    peer.unheard_since = never;
    peer.unacknowledged_since =
        waiting == 0 ? never : std::max(peer.unacknowledged_since, peer.writes.front());
  }
  if (const auto answer = peer.incoming ? peer.incoming->last_answer(now) : std::nullopt) {
    status.answered_at = std::max(status.answered_at, *answer);
    peer.inbound_at = std::max(peer.inbound_at, *answer);
  }
  if (const Call* const call = signed_call(peer, now)) {
    // A cut may pass each SYN and nothing else. But after a pause there is no time to find out.
    const bool is_on_waking = call->made_at < peer.woken_at + look_interval + allowance(peer);
    const Time answer =
        call->connection->last_answer(now).value_or(is_on_waking ? call->made_at : Time{});
    status.answered_at = std::max(status.answered_at, answer);
  }
}

/// Data puts off the kernel's next probe. So the late reply to one ping would call for another, and
/// so on for ever. A probe needs no reply, and wakes nobody.
bool Mesh::probe_early(Peer& peer, bool is_ping_due, Time now) const {
  if (std::exchange(peer.is_probed_early, false)) {
    if (peer.incoming && !peer.is_urgent) peer.incoming->keep_alive(keepalive_);
    return false;
  }
  if (!is_ping_due || peers_.size() <= most_peers_to_ping_freely || !peer.incoming ||
      !peer.writes.empty())
    return false;
  const Duration quiet = now - peer.incoming->last_data(now);
  peer.is_probed_early = quiet >= 1s && quiet < Duration{keepalive_} * 5 / 4;
  if (peer.is_probed_early) peer.incoming->keep_alive(1s);
  return peer.is_probed_early;
}

void Mesh::look(Peer& peer, const wire::Bytes& ping, Time now) {
  PeerStatus& status = peer.status;
  note_answers(peer, now);
  try_data(peer, now);

  // The kernel's timers are coarse. Keepalive is tried only once, but TCP retries a ping.
  const Duration grace = Duration{keepalive_} / 4;
  const Time overdue_at = status.answered_at + keepalive_ + grace;
  // Once the connection has broken, what takes a plain call may be a stranger.
  const bool is_ringing =
      signed_call(peer, now) != nullptr ||
      (peer.outgoing && is_in(peer.call.connection, Connection::State::greeting));
  status.is_jammed = (is_ringing && !peer.takes_no_data) ||
                     (now < overdue_at + status.latency && has_no_room(peer, now));
  status.is_callable = !needs_call(peer, now) || status.is_jammed;
  if (status.is_jammed) peer.callable_at = now;
  // A long timeout puts off the next call, but must not put off the news.
  // Nor may a kernel that answers again after a cut, for an agent that has died in it.
  if (status.is_callable) {
    const Time answered_at = std::max(peer.silent_since, status.answered_at);
    peer.callable_at = std::max(peer.callable_at,
                                std::min({now - 1s, peer.unacknowledged_since, answered_at}) + 1s);
  }
  if (status.is_jammed) peer.unheard_since = never;

  // A short timeout can't wait for keepalive, and still leave time for a lossy network's tries.
  const Time ping_at = std::min(overdue_at, status.answered_at + timeout_ / 4);
  // If only this agent's own connection has worked lately, the peer's may have died.
  const bool is_one_way = status.answered_at >= peer.inbound_at + keepalive_ + grace;
  // Keepalive does not show that a slow network has recovered.
  const bool may_be_faster = time_to_mend(peer) > 0s && now >= peer.received_at + timeout_ / 2;
  // The answer to a probe can be recorded and sent again, signed or not. That to a ping can't.
  const bool may_be_replayed = peer.signs && now >= peer.moved_at + timeout_;
  const bool awaits_probe = probe_early(peer, now >= ping_at, now);
  if (peer.outgoing && peer.writes.empty() && !awaits_probe) {
    if (is_one_way && (now >= ping_at || now >= peer.roll_called_at + keepalive_)) {
      call_the_roll(peer, now);
    } else if (now >= ping_at || may_be_faster || may_be_replayed || peer.is_backed_off) {
      write(peer, ping, now);
    }
  }
  // A paused peer may have no room for more, and is not late while its kernel answers.
  status.is_late = (!peer.outgoing || now - allowance(peer) >= peer.unacknowledged_since) &&
                   (!status.is_jammed || now >= overdue_at + status.latency);
  if ((!peer.outgoing && !status.is_jammed) ||
      (status.is_late && now >= overdue_at + allowance(peer)))
    status.troubled_at = now;
  inquire(peer, now);
  status.is_told = peer.outgoing && peer.writes_to_tell == 0 && !peer.has_missed_messages;
  status.pending_since = status.is_jammed ? never : peer.unacknowledged_since;

  judge(peer, now);
  answer_the_roll(peer, now);
  if (awaits_probe) return void(peer.next_look = rounded_up(now + look_interval, look_interval));
  const bool is_inquiring = peer.inquiry && !peer.inquiry->is_ignored;
  peer.next_look = status.is_told && peer.writes.empty() && !is_inquiring
                       ? rounded_up(ping_at, std::min(grace, timeout_ / 16))
                       : rounded_up(now + 1ns, status.is_unreachable ? grace : look_interval);
}

/// A paused peer with no room for a ping answers only probes, and a short timeout spans just one or
/// two. What answers on a plain call may be a stranger, so that earns it only a little more time.
bool Mesh::may_have_lost_probes(const Peer& peer, Time now) const {
  if (!peer.incoming || !peer.status.is_jammed || now >= peer.silent_since + time_for_three_probes)
    return false;
  return is_in(peer.call.connection, Connection::State::greeting) &&
         peer.call.connection->last_answer(now) > now - timeout_;
}

void Mesh::judge(Peer& peer, Time now) {
  PeerStatus& status = peer.status;
  peer.silent_since = std::clamp(peer.silent_since, std::min(status.answered_at, now), now);
  const Time rung_at = peer.call.made_at;
  const Duration limit = timeout_ + time_to_mend(peer);
  const Time due = peer.silent_since + limit;
  // Its connections may have been lost while this agent was paused, and could not call.
  const bool has_just_woken = now < peer.woken_at + look_interval + allowance(peer);
  const bool is_untried = peer.signs && has_just_woken;
  // It may have been taken by a stranger, which is more likely if the peer has said nothing.
  const bool may_get_through =
      is_untried || (status.is_jammed && rung_at < due && now < rung_at + patience(peer) &&
                     (peer.heard_at + timeout_ > now || now < due + time_to_call));
  const bool is_spared = now >= due && may_have_lost_probes(peer, now);
  // However old the last answer that this agent saw, a ping must have failed too.
  const bool is_silent = status.is_late && now >= due && !may_get_through && !is_spared;
  // Only the end that accepted a connection knows when it last worked, and only this one can tell
  // that new calls have failed too. The other's clock runs on while this one is paused.
  const bool is_barred =
      now >= peer.callable_at + limit || (now >= peer.callable_at + limit - timeout_ / 2 &&
                                          now - limit >= peer.unheard_since && !has_just_woken);
  // What broke during a pause has been broken since then, unless a call shows that it has healed.
  if (status.answered_at >= peer.woken_at ||
      is_in(peer.call.connection, Connection::State::greeting) || signed_call(peer, now) != nullptr)
    peer.broken_since = never;
  const bool is_broken = status.is_late && now - limit >= peer.broken_since &&
                         now >= peer.woken_at + time_to_call + time_to_mend(peer);
  // It would have said by now that it has timed out, had that connection lasted.
  const bool is_shut_out = status.is_held_up && !peer.outgoing &&
                           now >= peer.held_up_since + limit - timeout_ / 2 &&
                           now >= peer.inbound_at + limit;
  status.is_unreachable = is_shut_out || is_silent || is_barred || is_broken ||
                          peer.takes_no_data || peer.has_timed_out ||
                          has_failed_challenge(peer, now);

  peer.is_urgent = status.is_late && !status.is_unreachable &&
                   now >= due - std::min(limit - timeout_ / 2, longest_urgency);
  // One that has no room for a ping can show only by a probe that it is paused, and not cut off.
  const bool is_often = peer.is_urgent || (peer.inquiry && status.is_jammed &&
                                           now < status.answered_at + longest_probing);
  if (std::exchange(peer.is_probed_often, is_often) != is_often && peer.incoming && keepalive_ > 1s)
    peer.incoming->keep_alive(is_often ? 1s : keepalive_);
  if (peer.is_urgent && now >= due - last_chance && (now < due || is_spared)) probe_now(peer, now);
}

/// The kernel's next probe, and TCP's next try, may both come just too late.
void Mesh::probe_now(Peer& peer, Time now) const {
  if (now < peer.next_probe) return;
  peer.next_probe = now + std::ssize(peers_) * time_per_probe;
  if (peer.incoming) peer.incoming->probe_now();
  if (is_in(peer.call.connection, Connection::State::greeting)) peer.call.connection->probe_now();
}

/// Until a dead agent's close is sent again, its kernel answers probes, and a stranger may take
/// plain calls. Its word that it has no room may be old. It takes data on an old connection to tell
/// that from a paused agent.
bool Mesh::may_be_dead(const Peer& peer, Time now) const {
  return peer.status.is_jammed && peer.outgoing && signed_call(peer, now) == nullptr;
}

bool Mesh::is_stuck_for_the_timeout(const Peer& peer, Time now) const {
  return now >= std::max(peer.sound_at, peer.received_at) + timeout_ + time_to_mend(peer);
}

/// TCP's next try on `outgoing` would do, if there is room and it comes in time. To write to
/// `incoming` is the last resort: left unread, it turns the peer's close into a reset. And it must
/// follow an answer at once, since in a cut it would stop the probes.
void Mesh::challenge(Peer& peer, Time now) const {
  if (is_challenged(peer) || !peer.incoming || peer.incoming->count_unacknowledged() > 0 ||
      !(is_stuck_for_the_timeout(peer, now) || peer.outgoing->has_no_room()) ||
      peer.incoming->last_answer(now) < now - fast_round_trip)
    return;
  peer.challenged_at = now;
  peer.is_challenge_reset = false;
  peer.incoming->send(encode(Ping{}));
}

bool Mesh::is_challenged(const Peer& peer) const {
  return peer.challenged_at >
         std::max({peer.heard_at, peer.moved_at, peer.accepted_at, peer.opened_at});
}

bool Mesh::has_passed_challenge(const Peer& peer, Time now) const {
  return is_challenged(peer) && now >= peer.challenged_at + time_to_answer && peer.incoming &&
         peer.incoming->count_unacknowledged() == 0;
}

/// One that woke and replaced that connection would have taken up the call, too.
bool Mesh::has_failed_challenge(const Peer& peer, Time now) const {
  const Time due = peer.challenged_at + time_to_answer + 3 * peer.status.latency;
  return is_challenged(peer) && peer.is_challenge_reset && now >= due &&
         is_stuck_for_the_timeout(peer, now) &&
         is_in(peer.call.connection, Connection::State::greeting) &&
         peer.call.made_at < peer.challenged_at;
}

/// The peer is paused if its kernel takes one question, and another when the first would have been
/// answered.
void Mesh::inquire(Peer& peer, Time now) {
  if (!peer.inquiry) return;
  PeerStatus& status = peer.status;
  Inquiry& inquiry = *peer.inquiry;
  if (status.troubled_at > inquiry.since) inquiry = {status.troubled_at};
  if (inquiry.is_ignored) return;
  if (inquiry.taken_at == never && peer.received_at >= inquiry.since) inquiry.taken_at = now;
  // A call that it does not take is a question too.
  const bool is_taken = is_in(peer.call.connection, Connection::State::greeting);
  Time rung_at =
      std::max(inquiry.since, (is_taken ? peer.call.made_at : peer.moved_at) + 4 * status.latency);
  // A first signed call may have been stalled by a cut, whose end is then the first answer.
  if (status.answered_at >= inquiry.since)
    inquiry.answered_at = std::min(inquiry.answered_at, status.answered_at);
  if (!is_taken && !peer.outgoing && inquiry.answered_at != never)
    rung_at = std::max(rung_at, inquiry.answered_at);
  const bool is_in_doubt = may_be_dead(peer, now) && !has_passed_challenge(peer, now);
  if (is_in_doubt) challenge(peer, now);
  inquiry.is_ignored =
      peer.received_at - time_to_answer >= inquiry.taken_at ||
      (status.is_jammed && !is_in_doubt && status.answered_at >= rung_at + time_to_answer);
  if (inquiry.is_ignored) {
    status.is_held_up = false;
  } else if (peer.outgoing && peer.writes.empty()) {
    const Time due = inquiry.taken_at == never                ? inquiry.since + fast_round_trip
                     : peer.roll_called_at < inquiry.taken_at ? inquiry.taken_at + fast_round_trip
                                                              : inquiry.taken_at + time_to_answer;
    if (now >= due) call_the_roll(peer, now);
  }
}

/// Only when all else has been acknowledged, so that the answer is seldom written into a cut: it
/// would keep the peer's kernel from probing.
void Mesh::call_the_roll(Peer& peer, Time now) {
  peer.roll_called_at = now;
  const Duration unheard = now - std::min(now, peer.inbound_at);
  write(peer, encode(RollCall{static_cast<std::uint64_t>(unheard / 1ms)}), now);
}

void Mesh::answer_the_roll(Peer& peer, Time now) {
  const bool has_timed_out = peer.status.is_unreachable && !peer.status.is_callable;
  const bool is_held_up = !peer.outgoing || now - fast_round_trip >= peer.unacknowledged_since;
  // One that has waited out a pause may be from the dead, whose close an answer would spoil.
  const bool is_asked =
      std::exchange(peer.has_called_the_roll, false) && now >= peer.woken_at + fast_round_trip;
  if (!is_held_up) peer.unheard_since = never;
  if (!has_timed_out) peer.knows_of_timeout = false;
  if (!peer.incoming || peer.unheard_since == never) return;
  const bool is_news = has_timed_out && !std::exchange(peer.knows_of_timeout, true);
  if (is_news || (is_asked && peer.incoming->count_unacknowledged() == 0))
    peer.incoming->send(encode(HeldUp{has_timed_out}));
}

void Mesh::write(Peer& peer, const wire::Bytes& message, Time now) {
  peer.outgoing->send(message);
  peer.is_stirred = true;
  peer.is_backed_off = false;
  if (peer.writes.empty()) peer.sound_at = peer.status.answered_at;
  peer.writes.push_back(now);
  peer.unacknowledged_since = std::min(peer.unacknowledged_since, now);
  look_soon(peer, now);
}

void Mesh::look_soon(Peer& peer, Time now) {
  const Time look_at = rounded_up(now + 1ns, look_interval);
  peer.next_look = std::min(peer.next_look, look_at);
  deadline_ = std::min(deadline_, look_at);
}

}  // namespace relay
