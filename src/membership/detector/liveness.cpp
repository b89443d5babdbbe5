#include "membership/detector/liveness.hpp"

namespace relay::detector {
namespace {

/// For so long before the timeout, at the most, the kernel has probes enough for one a second.
constexpr Duration longest_urgency = 60s;
/// For so long before the timeout, a silent peer is probed at each look. Linux answers two probes a
/// second at the most, so this leaves time for one answer to be lost.
constexpr Duration last_chance = 700ms;
/// The kernel's timers may be an eighth late.
constexpr Duration time_for_three_probes = 3500ms;

/// It would have said by now that it has timed out, had that connection lasted.
bool is_shut_out(const Path& path, const RollCaller& roll_caller, Time now) {
  const Duration limit = path.trips.limit();
  return roll_caller.is_held_up() && !path.outbound.is_up() &&
         now >= roll_caller.held_up_since() + limit - path.timing().timeout / 2 &&
         now >= path.inbound.alive_at() + limit;
}

}  // namespace

/// Nobody called again meanwhile. And the kernel does not know when it last had an answer if it had
/// nothing to probe, or data came last: only that it had none after that.
void Liveness::discount(Duration pause, const Path& path, Time now) {
  const Inbound& inbound = path.inbound;
  const Call& call = path.dialer.call();
  const bool has_kernel_called = call.is_connecting() && path.dialer.tried_at() == call.made_at &&
                                 now < call.made_at + 2 * path.trips.allowance();
  if (!has_kernel_called) callable_at_ = std::min(now, callable_at_ + pause);
  if (!inbound.last_answer(now)) {
    const bool was_probed = inbound.is_up() && inbound.accepted_at() < now;
    const Time latest = was_probed ? inbound.connection()->last_data(now) : now;
    // A long pause may hide many answers, which leaves nothing of the silence before it.
    const bool may_hide_answers = inbound.is_up() && pause >= path.timing().timeout / 2;
    silent_since_ =
        std::clamp(latest, silent_since_, may_hide_answers ? never : silent_since_ + pause);
  }
  if (!inbound.is_up()) broken_since_ = inbound.alive_at();
  const Time due = std::min(silent_since_, broken_since_) + path.trips.limit();
  if (path.dialer.tried_at() < due - path.trips.allowance()) retried_at_ = now;
}

bool Liveness::is_time_for_last_tries(const Path& path, Time now) const {
  const Time due = std::min({silent_since_, broken_since_, callable_at_}) + path.trips.limit();
  return !has_verdict_ && now >= due - 2 * path.trips.allowance();
}

std::optional<Unreachable> Liveness::judge(const Evidence& evidence, Time now) {
  const Path& path = evidence.path;
  const PeerStatus& status = evidence.status;
  silent_since_ = std::clamp(silent_since_, std::min(status.answered_at, now), now);
  // What broke during a pause has been broken since then, unless a call shows that it has healed.
  if (status.answered_at >= path.woken_at || path.dialer.call().is_ringing() ||
      evidence.is_signed_call_ringing)
    broken_since_ = never;

  const Duration limit = path.trips.limit();
  const Time due = silent_since_ + limit;
  const bool is_spared = now >= due && may_have_lost_probes(evidence, now);
  const std::optional<Unreachable> why = find_reason(evidence, is_spared, now);
  has_verdict_ = why.has_value();
  is_urgent_ = status.is_late && !why &&
               now >= due - std::min(limit - path.timing().timeout / 2, longest_urgency);
  is_last_chance_ = is_urgent_ && now >= due - last_chance && (now < due || is_spared);
  return why;
}

std::optional<Unreachable> Liveness::find_reason(const Evidence& evidence, bool is_spared,
                                                 Time now) const {
  if (!is_spared && is_silent(evidence, now)) return Unreachable::silent;
  if (is_uncallable(evidence, now)) return Unreachable::uncallable;
  if (is_shut_out(evidence.path, evidence.roll_caller, now)) return Unreachable::shut_out;
  if (is_broken(evidence, now)) return Unreachable::broken_in_a_pause;
  if (evidence.takes_no_data) return Unreachable::takes_no_data;
  if (evidence.roll_caller.has_timed_out()) return Unreachable::timed_out_there;
  if (evidence.has_failed_challenge) return Unreachable::reset_when_challenged;
  return std::nullopt;
}

/// A paused peer with no room for a ping answers only probes, and a short timeout spans just one or
/// two. What answers on a plain call may be a stranger, so that earns it only a little more time.
bool Liveness::may_have_lost_probes(const Evidence& evidence, Time now) const {
  const Path& path = evidence.path;
  const Call& call = path.dialer.call();
  return path.inbound.is_up() && evidence.status.is_jammed &&
         now < silent_since_ + time_for_three_probes && call.is_ringing() &&
         call.connection->last_answer(now) > now - path.timing().timeout;
}

bool Liveness::is_silent(const Evidence& evidence, Time now) const {
  const Path& path = evidence.path;
  const Time due = silent_since_ + path.trips.limit();
  // However old the last answer that this agent saw, a ping must have failed too.
  if (!evidence.status.is_late || now < due) return false;
  // Its connections may have been lost while this agent was paused, and could not call.
  if (path.signing.is_on() && now < retried_at_ + path.time_to_try_again()) return false;
  const Time rung_at = path.dialer.call().made_at;
  const bool is_ringing =
      evidence.status.is_jammed && rung_at < due && now < rung_at + path.trips.patience();
  // It may have been taken by a stranger, which is more likely if the peer has said nothing.
  const bool may_be_the_peer =
      path.inbound.heard_at() + path.timing().timeout > now || now < due + time_to_call;
  return !is_ringing || !may_be_the_peer;
}

/// Only the end that accepted a connection knows when it last worked, and only this one can tell
/// that new calls have failed too. The other's clock runs on while this one is paused.
bool Liveness::is_uncallable(const Evidence& evidence, Time now) const {
  const Path& path = evidence.path;
  const Duration limit = path.trips.limit();
  if (now >= callable_at_ + limit) return true;
  return now >= callable_at_ + limit - path.timing().timeout / 2 &&
         now - limit >= evidence.roll_answerer.unheard_since() && !path.is_just_after_waking(now);
}

bool Liveness::is_broken(const Evidence& evidence, Time now) const {
  const Path& path = evidence.path;
  return evidence.status.is_late && now - path.trips.limit() >= broken_since_ &&
         now >= retried_at_ + time_to_call + path.trips.time_to_mend();
}

}  // namespace relay::detector
