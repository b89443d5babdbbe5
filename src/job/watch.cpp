#include "job/watch.hpp"

#include <algorithm>

namespace relay {
namespace {

/// The kernel's timers are coarse, and an answer takes a round trip.
constexpr Duration keepalive_grace = 250ms;
constexpr Duration look_in_silence = 100ms;
/// However long the silence, as after this process's own pause, some probes must have failed too.
constexpr int fewest_looks_in_silence = 6;
/// A scout starts over a second into a partition. Allowing for part of that keeps the list on time.
constexpr Duration longest_head_start = 750ms;

/// Once the looks that count have been had, all silent watches fall into step and share a wake-up.
Time next_look_in_silence(Time now, int looks_so_far) {
  const Time next = now + look_in_silence;
  return looks_so_far < fewest_looks_in_silence ? next
                                                : next - next.time_since_epoch() % look_in_silence;
}

std::chrono::seconds keepalive_for(Watch::Pace pace, Duration timeout) {
  // The kernel gives up after 127 probes, and that must not come before the timeout.
  const int probes_per_timeout = pace == Watch::Pace::lazy ? 10 : 100;
  return std::chrono::ceil<std::chrono::seconds>(timeout / probes_per_timeout);
}

}  // namespace

Watch::Watch(Switchboard& switchboard, const os::Address& address, const Hello& hello, Pace pace,
             Time now, Duration hesitation)
    : switchboard_(switchboard),
      address_(address),
      keepalive_(keepalive_for(pace, switchboard.timeouts.timeout)),
      hesitation_(hesitation),
      line_(switchboard, address, hello, {.keepalive = keepalive_}),
      start_(now) {
  const Duration timeout = switchboard.timeouts.timeout;
  if (pace == Pace::scouting) {
    start_ -= std::max(hesitation, std::min(longest_head_start, timeout / 4));
    if (hesitation > Duration{}) presumed_until_ = now + timeout;
    next_look_ = now + look_in_silence;
    looks_in_silence_ = 1;
  } else {
    // The first packets between two hosts can be slow, so the first look is in no hurry.
    next_look_ = now + timeout / 4;
  }
}

void Watch::look(Time now) {
  // The first answer sets the pace of the looks that follow.
  if (!last_answer_) last_answer_ = line_.last_answer(now);
  const Duration overdue_after = keepalive_ + keepalive_grace;
  const bool was_on_time = looks_in_silence_ == 0 && !is_hesitating_;
  if (last_answer_ && was_on_time) {
    // A process that is awake anyway takes an answer that has come, and so saves a wake-up.
    if (now >= *last_answer_ + keepalive_) collect_answers(now);
    next_look_ = *last_answer_ + overdue_after;
  }
  if (now >= next_look_) {
    // A late first look means a pause, which may have come before the first call was made.
    if (!last_answer_ && was_on_time) start_ += now - next_look_;
    collect_answers(now);
    const bool is_on_time = last_answer_ && now < *last_answer_ + overdue_after;
    const Time hesitations_end = last_answer_.value_or(start_) + hesitation_;
    is_hesitating_ = !is_on_time && now < hesitations_end;
    if (is_on_time || is_hesitating_) {
      // Looks send nothing, and must go on: a reset takes the time of the last answer with it.
      next_look_ =
          is_on_time ? *last_answer_ + overdue_after : std::min(now + keepalive_, hesitations_end);
      looks_in_silence_ = 0;
      probe_.reset();
    } else {
      next_look_ = next_look_in_silence(now, looks_in_silence_);
      ++looks_in_silence_;
      send_probe(now);
    }
    has_timed_out_ = looks_in_silence_ >= fewest_looks_in_silence &&
                     now >= last_answer_.value_or(start_) + switchboard_.timeouts.timeout;
  }
  switchboard_.wake_by(next_look_);
}

void Watch::note_call_taken(Time made_at) {
  if (line_.is_port_taken()) return;
  last_answer_ = std::max<std::optional<Time>>(last_answer_, made_at);
  has_timed_out_ = false;
}

void Watch::collect_answers(Time now) {
  last_answer_ = std::max(last_answer_, line_.last_answer(now));
  if (probe_) follow_probe(now);
}

void Watch::follow_probe(Time now) {
  const os::Connecting result = probe_->answer();
  if (result == os::Connecting::connected) note_call_taken(probed_at_);
  if (result == os::Connecting::refused) line_.redial_if_older(probed_at_, now);
  if (result != os::Connecting::in_progress) probe_.reset();
}

/// One lost keepalive packet costs a second, which a short timeout can't spare on a lossy network.
void Watch::send_probe(Time now) {
  const Duration gap = std::min<Duration>(switchboard_.timeouts.timeout / 20, 500ms);
  if (now < probed_at_ + gap) return;
  probe_.emplace(switchboard_.poller, address_);
  probed_at_ = now;
}

}  // namespace relay
