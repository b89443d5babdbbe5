#include "link/deafness_watch.hpp"

#include <algorithm>
#include <utility>

namespace relay {
namespace {

/// One may be lost by chance, and one may meet a cut too short to be noticed.
constexpr int fair_tries_to_fail = 3;
/// No run of cuts explains so many in a row, over so many times the patience. Without this limit, a
/// host that is often late would hide a deaf connection for ever.
constexpr int hopeless_tries = 32;
constexpr int hopeless_patiences = 10;
/// One that is running takes a step at least every 1.25 s.
constexpr Duration agents_pause = 2s;

/// The agent has noticed a cut by then: it asks ten times in a timeout, or once a second.
Duration time_to_notice(Duration patience) {
  return std::max<Duration>(patience / 10, 3s);
}

/// Hurried retries may all fall into one spell of congestion, so they get as long as the kernel
/// would have taken over so many.
Duration time_for_slowing_retries(int retries, const os::PeerSigns& signs, Duration patience) {
  Duration time{};
  for (int retry = 0; retry < retries; ++retry)
    time += std::min(signs.first_retry * (1 << retry), DeafnessWatch::longest_back_off(patience));
  return time;
}

}  // namespace

Duration DeafnessWatch::longest_back_off(Duration patience) {
  return std::max<Duration>(patience / 2, 30s);
}

/// About as often as the agent asks, so that cuts which it misses can't meet them all.
Duration DeafnessWatch::retry_interval(Duration patience) {
  return std::max<Duration>(std::chrono::floor<std::chrono::seconds>(patience / 20), 1s);
}

Duration DeafnessWatch::back_off_limit(const os::PeerSigns& signs, Duration patience) {
  const Duration usual = longest_back_off(patience);
  if (signs.is_resending && signs.silence >= look_interval / 2) {
    // On a slow path, retries that overtake their answers would only fill it.
    return std::min(std::max(retry_interval(patience), 3 * signs.round_trip), usual);
  }
  // If the peer has no room, Linux gives up after a silence of twice the limit.
  return signs.backlog_bytes > 0 ? std::max(usual, signs.silence * 2 / 3) : usual;
}

bool DeafnessWatch::examine(os::Socket& socket, Duration patience) {
  const os::PeerSigns signs = socket.peer_signs();
  const Duration limit = back_off_limit(signs, patience);
  if (std::exchange(back_off_limit_, limit).value_or(longest_back_off(patience)) != limit)
    socket.limit_back_off(limit);
  const Time now = Clock::now();
  const bool is_deaf = look(signs, patience, now);
  // After a probe the kernel waits for the longer of its two intervals, even if that was answered.
  const bool is_idle = !signs.is_waiting && signs.backlog_bytes == 0;
  if (take_probe(signs, patience, now) || (is_idle && signs.silence >= look_interval))
    socket.probe_now();
  if (!on_trouble_) return is_deaf;
  if (congestion_.look(signs.totals)) on_trouble_(Trouble::congested);
  if (waiting_since_ < now) {
    on_trouble_(socket.limit_back_off(limit) ? Trouble::stalled
                                             : Trouble::stalled_with_rare_retries);
  }
  return is_deaf;
}

/// Keepalive by itself asks so seldom that chance may lose every probe. But a cut must hold few,
/// since they count towards tcp_retries2. So these begin only once keepalive has asked in vain for
/// a whole timeout, and stop while the host is late.
bool DeafnessWatch::take_probe(const os::PeerSigns& signs, Duration patience, Time now) {
  if (waiting_since_ == never || !signs.is_waiting || signs.backlog_bytes > 0) return false;
  constexpr int probes_in_a_timeout = 5;
  if (signs.unanswered < probes_in_a_timeout) return false;
  if (was_host_late_ || now - late_at_seen_ < agents_pause) return false;
  if (now - std::max(waiting_since_, probed_at_) < patience / 40) return false;
  probed_at_ = now;
  return true;
}

void DeafnessWatch::report_silence() const {
  if (on_silence_) on_silence_();
}

bool DeafnessWatch::look(const os::PeerSigns& signs, Duration patience, Time now) {
  const Time late_at = host_late_at_ != nullptr ? host_late_at_->load() : Time{};
  const bool is_agent_paused =
      agent_ran_at_ != nullptr && now - agent_ran_at_->load() >= agents_pause;
  was_host_late_ = std::exchange(late_at_seen_, late_at) != late_at || is_agent_paused;
  const int tries_before = std::exchange(tries_seen_, signs.tries);

  // The kernel counts in ticks, so an old acknowledgement seems to move a little from look to look.
  const Time heard_at = now - signs.silence;
  const bool is_news = heard_at > std::exchange(mid_silence_, now - signs.silence / 2);
  // An answer may have come within a tick of the look that began the wait.
  const bool is_idle = !signs.is_waiting && signs.backlog_bytes == 0;
  if (waiting_since_ == never || is_idle || (is_news && heard_at > waiting_since_)) {
    waiting_since_ = signs.is_waiting ? now : never;
    // A packet that acknowledges nothing new shows that the peer is heard, but leaves the kernel's
    // count of retries as it was, and the next one far off.
    needs_fair_tries_ = tries_before > 0 && signs.tries >= tries_before;
    tried_at_ = never;
    fair_tries_ = 0;
  }
  if (waiting_since_ == never) return false;

  // One at a time, so that the quick retries within one unnoticed cut count once.
  if (was_host_late_) {
    needs_fair_tries_ = true;
    tried_at_ = never;
  } else {
    if (tried_at_ != never && now - tried_at_ >= time_to_notice(patience)) {
      tried_at_ = never;
      ++fair_tries_;
    }
    if (tried_at_ == never && signs.tries != tries_before) tried_at_ = now;
  }

  // The packet may have left just after the look before.
  const Duration waited = now - waiting_since_ + look_interval;
  const bool had_its_chance = !needs_fair_tries_ || fair_tries_ >= fair_tries_to_fail;
  const bool has_tried_enough =
      signs.unanswered >= fair_tries_to_fail &&
      (!signs.is_resending ||
       signs.silence >= time_for_slowing_retries(fair_tries_to_fail, signs, patience));
  if (had_its_chance && waited >= patience / 2 && has_tried_enough) report_silence();
  if (!signs.is_deaf(patience) || waited < patience) return false;
  if (signs.is_resending &&
      waited < time_for_slowing_retries(os::PeerSigns::most_unanswered, signs, patience))
    return false;
  return had_its_chance ||
         (signs.unanswered >= hopeless_tries && waited / hopeless_patiences >= patience);
}

}  // namespace relay
