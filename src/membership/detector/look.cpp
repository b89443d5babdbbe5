#include "membership/detector/look.hpp"

#include <algorithm>
#include <utility>

#include "membership/detector/own_message.hpp"
#include "membership/traffic_limits.hpp"
#include "roster/crowd.hpp"

namespace relay::detector {
namespace {

/// For so long after its last answer, a peer that has no room for a ping is probed once a second.
constexpr Duration longest_probing = 10s;
/// Last probes are further apart among many peers, which may all be silent at once.
constexpr Duration time_per_probe = 2ms;

/// A look takes several system calls, which many late peers must not multiply.
Duration time_between_looks(const PeerState& peer) {
  constexpr int late_peers_per_interval = 8;
  const Timing& timing = peer.path.timing();
  if (peer.status.is_unreachable()) return timing.grace();
  if (!peer.status.is_late || peer.liveness.is_last_chance()) return look_interval;
  const auto most = static_cast<int>(timing.least_allowance / 4 / look_interval);
  return look_interval *
         std::clamp(peer.context->late_peers / late_peers_per_interval, 1, std::min(most, 8));
}

bool is_among_many(const PeerState& peer) {
  return std::cmp_greater_equal(peer.context->peer_count, most_hosts_of_a_small_job);
}

void call_the_roll(PeerState& peer, Time now) {
  peer.write(own_message(peer.roll_caller.call(peer.path.inbound, now)), now);
}

/// The kernel may end a connection that has no room, and a cut the call that stood in for it, and
/// the peer's queue may be full by then. Nobody else can answer a signed probe.
bool is_still_jammed(const PeerState& peer) {
  const Path& path = peer.path;
  return path.inbound.is_up() && path.inbound.connection()->is_signed() &&
         peer.jammed_at > std::max({path.inbound.heard_at(), path.outbound.moved_at(),
                                    path.outbound.opened_at()});
}

void update_callable(PeerState& peer, Time overdue_at, Time now) {
  const bool is_stalled = peer.calling(now).needs_call();
  if (is_stalled) {
    peer.data_check.try_calls(
        peer.path, [&] { return peer.calling(now).has_no_room(); }, now);
  } else {
    peer.data_check = {};
  }
  // Once the connection has broken, what takes a plain call may be a stranger.
  const bool is_ringing = peer.calling(now).signed_call() != nullptr ||
                          (peer.path.outbound.is_up() && peer.path.dialer.call().is_ringing());
  peer.status.is_jammed =
      (is_ringing && !peer.data_check.has_failed()) ||
      (now < overdue_at + peer.path.trips.latency() &&
       (peer.calling(now).has_no_room() ||
        (is_stalled && !is_ringing && !peer.data_check.is_in_doubt() && is_still_jammed(peer))));
  peer.status.may_take_no_data = peer.data_check.is_in_doubt();
  peer.status.is_callable = !is_stalled || peer.status.is_jammed;
  if (peer.status.is_jammed) {
    peer.jammed_at = now;
    peer.liveness.note_callable(now);
    peer.roll_answerer.note_delivery();
  } else if (peer.status.is_callable) {
    // A long timeout puts off the next call, but must not put off the news. Nor may a kernel that
    // answers again after a cut, for an agent that has died in it.
    const Time answered_at = std::max(peer.liveness.silent_since(), peer.status.answered_at);
    peer.liveness.note_callable(
        std::min({now - 1s, peer.path.outbound.unacknowledged_since(), answered_at}) + 1s);
  }
}

/// In a large job the pings must not all come in one moment. Nor must the probes, which a ping and
/// its reply put in step. See journal/2220-what-a-host-sends-in-the-background.md.
Time fresh_answer_due(const PeerState& peer) {
  const Duration timeout = peer.path.timing().timeout;
  const Time latest = peer.path.outbound.moved_at() + timeout;
  if (!is_among_many(peer)) return latest;
  // Agents' ids are random.
  constexpr int steps = 1024;
  const auto step = static_cast<int>((peer.context->self.id + 3 * peer.address.id) % steps);
  return rounded_up(latest - timeout / 4 / steps * step - look_interval, look_interval);
}

/// A ping's reply puts off the next probe, whose answer then takes a round trip too. Without time
/// for both, each ping on a slow path would call for the next.
Duration slack_of_a_slow_path(const PeerState& peer, Time now) {
  return may_fill_a_link(peer.context->peer_count) ? peer.path.trips.time_to_deliver(now) : 0s;
}

bool ping_if_due(PeerState& peer, const wire::Bytes& ping, Time ping_at, Time now) {
  const Timing& timing = peer.path.timing();
  const Outbound& outbound = peer.path.outbound;
  const bool was_probed = peer.path.inbound.end_early_probe(peer.liveness.is_urgent(), timing);
  if (!was_probed && now >= ping_at && peer.context->peer_count > most_peers_to_ping_freely &&
      outbound.is_all_acknowledged() && peer.path.inbound.probe_early(timing, now))
    return true;
  if (!outbound.is_clear()) return false;

  // If only this agent's own connection has worked lately, the peer's may have died.
  const bool is_one_way = peer.status.answered_at >= peer.path.inbound.alive_at() +
                                                         timing.keepalive + timing.grace() +
                                                         slack_of_a_slow_path(peer, now);
  // Keepalive does not show that a slow network has recovered.
  const bool may_be_faster =
      peer.path.trips.time_to_mend() > 0s && now >= outbound.received_at() + timing.timeout / 2;
  // The answer to a probe can be recorded and sent again, signed or not. That to a ping can't.
  const bool may_be_replayed = peer.path.signing.is_on() && now >= fresh_answer_due(peer);
  if (is_one_way && (now >= ping_at || now >= peer.roll_caller.called_at() + timing.keepalive)) {
    call_the_roll(peer, now);
  } else if (now >= ping_at || may_be_faster || may_be_replayed || outbound.is_backed_off()) {
    peer.write(ping, now);
  }
  return false;
}

void probe_for_a_pause(PeerState& peer, Time now) {
  peer.pause_probe.discount_trouble(peer.status.troubled_at);
  if (peer.pause_probe.phase() != PauseProbe::Phase::asking) return;
  const bool may_be_dead = peer.status.is_jammed && peer.path.outbound.is_up() &&
                           peer.calling(now).signed_call() == nullptr &&
                           !peer.challenge.is_passed(peer.path, now);
  if (may_be_dead) peer.challenge.make_if_due(peer.path, now);
  peer.pause_probe.weigh(peer.path, peer.status, may_be_dead, now);
  if (peer.pause_probe.phase() == PauseProbe::Phase::paused) {
    peer.roll_caller.note_pause();
  } else if (peer.path.outbound.is_clear() &&
             now >= peer.pause_probe.next_question(peer.roll_caller.called_at())) {
    call_the_roll(peer, now);
  }
}

void judge(PeerState& peer, Time now) {
  peer.status.unreachable =
      peer.liveness.judge({.path = peer.path,
                           .status = peer.status,
                           .roll_caller = peer.roll_caller,
                           .roll_answerer = peer.roll_answerer,
                           .is_signed_call_ringing = peer.calling(now).signed_call() != nullptr,
                           .takes_no_data = peer.data_check.has_failed(),
                           .has_failed_challenge = peer.challenge.is_failed(peer.path, now)},
                          now);
  // One that has no room for a ping can show only by a probe that it is paused, and not cut off.
  const bool needs_probes = peer.pause_probe.phase() != PauseProbe::Phase::idle &&
                            peer.status.is_jammed &&
                            now < peer.status.answered_at + longest_probing;
  peer.path.inbound.probe_often(peer.liveness.is_urgent() || needs_probes, peer.path.timing());
  const Duration interval = static_cast<int>(peer.context->peer_count) * time_per_probe;
  if (!peer.liveness.is_last_chance() || !peer.path.inbound.probe_now(interval, now)) return;
  if (peer.path.dialer.call().is_ringing()) peer.path.dialer.call().connection->probe_now();
}

std::optional<Time> last_worked_at(const PeerState& peer, Time now) {
  const Path& path = peer.path;
  if (!path.outbound.has_been_up() && peer.jammed_at == Time{}) return std::nullopt;
  const Time worked_at =
      std::min({peer.status.answered_at, peer.liveness.callable_at(),
                peer.roll_caller.is_held_up() ? path.inbound.alive_at() : never});
  return std::min(worked_at + path.trips.time_to_mend(),
                  peer.status.is_unreachable() ? now - path.timing().timeout : now);
}

}  // namespace

void look_at(PeerState& peer, const wire::Bytes& ping, Time now) {
  const Timing& timing = peer.path.timing();
  const Outbound& outbound = peer.path.outbound;
  peer.note_answers(now);
  const Time overdue_at = peer.status.answered_at + timing.keepalive + timing.grace();
  update_callable(peer, overdue_at, now);
  // Keepalive is tried only once, but TCP retries a ping. A short timeout can't wait for keepalive,
  // and still leave time for a lossy network's tries.
  const Time ping_at = std::min(overdue_at + slack_of_a_slow_path(peer, now),
                                peer.status.answered_at + timing.timeout / 4);
  const bool awaits_probe = ping_if_due(peer, ping, ping_at, now);

  // A paused peer may have no room for more, and is not late while its kernel answers.
  const Duration allowance = peer.path.trips.allowance();
  peer.status.is_late = (!outbound.is_up() || now - allowance >= outbound.unacknowledged_since()) &&
                        (!peer.status.is_jammed || now >= overdue_at + peer.path.trips.latency());
  if ((!outbound.is_up() && !peer.status.is_jammed) ||
      (peer.status.is_late && now >= overdue_at + allowance))
    peer.status.troubled_at = now;
  probe_for_a_pause(peer, now);
  peer.status.is_told = outbound.is_told();
  peer.status.has_small_packets = outbound.has_small_packets();
  peer.status.pending_since = peer.status.is_jammed ? never : outbound.unacknowledged_since();
  peer.status.has_lost_a_write =
      now - peer.path.trips.time_to_reply() >= peer.status.pending_since && outbound.is_up() &&
      !outbound.connection()->has_no_room();
  peer.status.may_only_be_slow = peer.path.may_only_be_slow(now);
  judge(peer, now);
  peer.status.worked_at = last_worked_at(peer, now);
  peer.roll_answerer.answer_if_held_up(peer.path, peer.status, peer.context->latency, now);

  if (awaits_probe) {
    peer.next_look = rounded_up(now + look_interval, look_interval);
  } else if (peer.status.is_told && outbound.is_all_acknowledged() &&
             peer.pause_probe.phase() != PauseProbe::Phase::asking) {
    peer.next_look = rounded_up(ping_at, std::min(timing.grace(), timing.timeout / 16));
    if (const Time due = fresh_answer_due(peer); is_among_many(peer) && due > now)
      peer.next_look = std::min(peer.next_look, due);
  } else {
    peer.next_look = rounded_up(now + 1ns, time_between_looks(peer));
  }
}

}  // namespace relay::detector
