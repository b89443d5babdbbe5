#include "membership/detector/calling.hpp"
#include "roster/crowd.hpp"

#include <utility>

namespace relay::detector {
namespace {

/// On a fast network that passes signed packets, this spares the plain call.
constexpr Duration head_start = 2ms;
/// The more peers are late, the further apart are the calls to each.
constexpr Duration time_per_call = 200ms;

}  // namespace

bool Calling::review(bool with_a_look) const {
  Dialer& dialer = path.dialer;
  const bool has_failed = dialer.collect_answers(path.trips, path.woken_at, now);
  dialer.give_up_if_unanswered(
      was_seen() || liveness.is_urgent() ? time_between_calls() : path.trips.patience(), now);
  if (dialer.call().is_ringing() && (with_a_look || has_failed)) review_ringing_call();
  return has_failed;
}

bool Calling::was_seen() const {
  return seen_at + 2 * path.trips.allowance() > path.dialer.call().made_at;
}

/// A peer that was seen lately should be within reach any moment now. The kernel's probes bring
/// such a sign as a cut heals, unless the connection was lost. The last tries are for that case.
Duration Calling::time_between_calls() const {
  const Duration least = path.trips.allowance();
  if (close_check.is_pending() || liveness.is_time_for_last_tries(path, now)) return least;
  const Duration among_late_peers = was_seen() ? 0s : context.late_peers * time_per_call;
  return std::clamp(std::max(among_late_peers, back_off()), least, path.trips.patience());
}

bool Calling::is_back_from_a_cut() const {
  return seen_at >= path.dialer.seen_before_call() + path.trips.patience();
}

/// Every other agent may be calling the same peer, whose link is only full. So calls that don't
/// help grow further apart, and the more so the more agents there are.
Duration Calling::back_off() const {
  constexpr int most_doublings = 4;
  if (is_back_from_a_cut() || !may_fill_a_link(context.peer_count)) return 0s;
  return std::min(path.trips.allowance() * (1 << std::min(path.dialer.repeats(), most_doublings)),
                  static_cast<int>(context.peer_count) * time_per_call);
}

void Calling::review_ringing_call() const {
  const Call& call = path.dialer.call();
  // A call that is taken at its address, and word from it after that, are an answer between them.
  // But last words may be late in coming, and a stranger may have the port by then.
  const std::optional<Time> answer = call.connection->last_answer(now);
  const Time heard_at = path.inbound.heard_at();
  if (path.outbound.is_up() && heard_at > call.made_at && !close_check.is_pending())
    liveness.note_answer(std::min(answer.value_or(call.made_at), heard_at));
  // If the peer is running, the handshake has lost a packet, and may be seconds in trying again.
  const Time overdue_at = call.made_at + 2 * path.trips.allowance();
  const bool has_stalled = liveness.is_urgent()
                               ? now >= overdue_at && heard_at >= liveness.silent_since()
                               : heard_at >= overdue_at && !needs_call();
  if ((path.outbound.is_up() && has_stalled) || is_welcome_overdue()) return path.dialer.hang_up();
  path.dialer.give_up_if_dropped(path.trips, answer, path.signing.is_on(), now);
}

/// A call is kept for a peer that is paused, but one that sent a challenge was not. If it is now,
/// the next call is kept. A first call gets longer, since all agents are busy as a job starts.
bool Calling::is_welcome_overdue() const {
  Call& call = path.dialer.call();
  if (!path.outbound.has_been_up() || !call.connection->is_challenged()) return false;
  // If the answer did not get there, DataCheck needs the call.
  if (!call.connection->carries_data()) return false;
  call.challenged_at = std::min(call.challenged_at, now);
  return now >= call.challenged_at + std::max(path.trips.allowance(), path.trips.time_to_reply());
}

void Calling::try_signing(bool with_a_look) const {
  if (!may_come_to_sign()) return;
  Signing& signing = path.signing;
  SigningScouts& scouts = context.scouts;
  if (context.is_leaving() && !needs_call()) return signing.drop_trial();
  if (auto call = signing.follow_trial(scouts, path.trips, path.woken_at, with_a_look, now))
    return path.dialer.adopt(std::move(*call));
  if (!signing.is_trial_due(now)) return;
  const bool is_new = signing.is_untried() && path.dialer.call().made_at == Time{};
  // A peer whose connection has failed can't wait for its turn.
  const bool may_try = scouts.has_answer() ||
                       (path.outbound.moved_at() != Time{} && needs_call()) ||
                       scouts.take_turn(now);
  if (is_new && (may_try || path.dialer.next_call() == Time{})) {
    path.dialer.schedule(now + head_start);
    context.step_by(now + head_start);
  }
  if (may_try) signing.start_trial(context.network.dial_signed(address), path.timing(), now);
}

bool Calling::is_call_due() const {
  const Duration interval = time_between_calls();
  const bool backs_off =
      (interval > path.trips.allowance() && now < path.dialer.call().made_at + interval) ||
      (path.may_only_be_slow(now) && !close_check.is_pending());
  return path.dialer.may_dial(now) && !backs_off && needs_call() &&
         !path.signing.awaits_trial(context.scouts, path.trips, now);
}

void Calling::dial() const {
  Network& network = context.network;
  path.dialer.count_call(!is_back_from_a_cut(), seen_at);
  path.dialer.dial(path.signing.is_on() ? network.dial_signed(address) : network.dial(address),
                   path.trips, now);
}

bool Calling::may_come_to_sign() const {
  return !path.signing.is_on() && address.signed_port != 0 && context.self.signed_port != 0;
}

/// After a cut, TCP may wait as long again before it retries. A new connection is quicker, and is
/// made as soon as there is a sign that the cut is over.
bool Calling::needs_call() const {
  const Outbound& outbound = path.outbound;
  if (!outbound.is_up() || close_check.is_deaf(path, now)) return true;
  // After a pause there may be no time left to wait for a ping.
  if (path.signing.is_on() && !outbound.is_all_acknowledged() &&
      now >= liveness.silent_since() + path.timing().timeout * 3 / 4)
    return true;
  const Duration round_trip = path.trips.allowance();
  return std::max(now - std::max<Duration>(path.timing().keepalive, round_trip),
                  seen_at - 2 * round_trip) >= outbound.unacknowledged_since();
}

const Call* Calling::signed_call() const {
  const bool signs = path.signing.is_on();
  const Call& call = signs ? path.dialer.call() : path.signing.trial();
  return call.is_ringing() && (signs || needs_call()) ? &call : nullptr;
}

bool Calling::has_no_room() const {
  const Outbound& outbound = path.outbound;
  // The kernel's tries may be minutes apart, so the last says little of a peer that has run since.
  return outbound.is_up() && needs_call() &&
         path.inbound.heard_at() - path.trips.allowance() <=
             std::max(outbound.moved_at(), outbound.unacknowledged_since()) &&
         outbound.connection()->has_no_room();
}

}  // namespace relay::detector
