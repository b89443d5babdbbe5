#include "job/vigil.hpp"

#include <algorithm>

namespace relay {

Vigil::Vigil(const Timeouts& timeouts, const Attendance& attendance)
    : timeouts_(timeouts),
      attendance_(attendance),
      long_wait_(std::clamp<Duration>(timeouts.timeout, 2s, 10s)),
      interval_(std::min(long_wait_ / 8, timeouts.pause_limit.value_or(long_wait_) / 8)) {}

Vigil::Findings Vigil::review(const std::vector<Rank>& neighbours, Time now) {
  const Duration lapse = std::max<Duration>(4 * interval_, 500ms);
  const bool was_paused_too = now > last_review_ + lapse;
  last_review_ = now;
  const bool is_waiting = now < attendance_.last_call.load(std::memory_order_relaxed) + lapse;
  const bool is_busy =
      !timeouts_.pause_limit &&
      now < attendance_.last_progress.load(std::memory_order_relaxed) + 2 * interval_;

  Findings findings{.reported_absence = Duration::max()};
  for (const Rank rank : neighbours) {
    Neighbour& neighbour =
        neighbours_.try_emplace(rank, Neighbour{now, false, long_wait_}).first->second;
    // Nobody is at fault for a time in which this process was not waiting.
    const bool asks = is_waiting && !(is_busy && now < neighbour.vouched_at + long_wait_);
    if (!asks || was_paused_too) neighbour.seen_running = now;
    const Duration absence = now - neighbour.seen_running;

    if (asks && !neighbour.is_pinged) findings.to_ping.push_back(rank);
    neighbour.is_pinged |= asks;
    if (absence < long_wait_) neighbour.next_report = long_wait_;
    if (absence >= neighbour.next_report) {
      findings.to_report.push_back(rank);
      findings.reported_absence = std::min(findings.reported_absence, absence);
      neighbour.next_report = 2 * absence;
    }
    // What is known of a neighbour is one interval old, even when it answers at once.
    const Duration pause = std::min(absence, now - neighbour.path_doubted_at);
    if (timeouts_.pause_limit && pause >= *timeouts_.pause_limit + interval_) {
      findings.past_pause_limit.push_back(rank);
    }
  }
  return findings;
}

void Vigil::doubt_path(Rank rank, Time now) {
  if (const auto found = neighbours_.find(rank); found != neighbours_.end()) {
    found->second.path_doubted_at = now;
  }
}

void Vigil::hear_pong(Rank rank, Duration away, Time now) {
  const auto found = neighbours_.find(rank);
  if (found == neighbours_.end()) return;
  found->second.seen_running = std::max(found->second.seen_running, now - away);
  if (away < interval_) found->second.vouched_at = now;
  found->second.is_pinged = false;
}

void Vigil::forget_ping(Rank rank) {
  if (const auto found = neighbours_.find(rank); found != neighbours_.end()) {
    found->second.is_pinged = false;
  }
}

}  // namespace relay
