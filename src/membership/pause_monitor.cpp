#include "membership/pause_monitor.hpp"

#include <algorithm>
#include <limits>
#include <utility>

#include "os/text.hpp"

namespace relay {

PauseMonitor::PauseMonitor(const Roster& roster, Membership& membership, const Timeouts& timeouts)
    : roster_(roster),
      membership_(membership),
      limit_(timeouts.pause_limit),
      time_to_resend_(timeouts.for_one_connection() - timeouts.timeout),
      long_wait_(std::clamp<Duration>(timeouts.timeout, 2s, 10s)),
      next_warning_(long_wait_),
      interval_(std::min(long_wait_, limit_.value_or(long_wait_)) / 8) {}

std::optional<std::string> PauseMonitor::review(const Presence& own, Time now) {
  const bool was_paused_too = now > last_review_ + std::max(4 * interval_, lapse);
  last_review_ = now;
  if (was_paused_too || !own.is_any_waiting) waiting_since_ = now;
  if (!own.is_any_waiting) return std::nullopt;

  awaited_ = {};
  longest_absence_ = {};
  const AgentSet needed = membership_.known().vacant_but_needed();
  unawaited_ = membership_.lost() - membership_.electorate().ranks_of(needed);
  const int self = membership_.self();
  hear(self, own, now);
  judge(self, now);
  // Once the next agent falls short all are asked, or a run of paused ones would take long to find.
  // Without a limit that only delays the log, and on busy hosts every agent would ask every other.
  constexpr int fewest_to_ask = 8;
  bool is_covered = false;
  int last_step = std::numeric_limits<int>::max();
  const int agents = membership_.electorate().size();
  for (int step = 1; step < agents && !(is_covered && step == 2); ++step) {
    if (is_covered && !limit_) last_step = std::min(last_step, std::max(2 * step, fewest_to_ask));
    if (step > last_step) break;
    const int agent = (self + step) % agents;
    const RankSet& ranks = membership_.electorate().ranks_of(agent);
    if (ranks.empty() || !membership_.lost().includes(ranks)) {
      is_covered = is_covered || judge(agent, now);
    } else if (!needed.contains(agent)) {
      // Nobody looks at what holds up its answer meanwhile, so this time must not count later.
      peers_[agent].counts_from = now;
      continue;
    } else if (!is_covered && peers_[agent].asked_at != never) {
      // Only its silence matters. It has no caller, and covers nobody.
      judge(agent, now);
    }
    if (peers_[agent].asked_at != never) continue;
    peers_[agent].asked_at = now;
    membership_.send(agent, PresenceQuery{}, now);
  }

  if (awaited_.empty()) next_warning_ = long_wait_;
  if (longest_absence_ < next_warning_) return std::nullopt;
  next_warning_ = 2 * longest_absence_;
  return concat("waiting for ", name_ranks(roster_.shown(), roster_.shown_ranks(awaited_).ranks()),
                ": stopped, cut off or busy outside Relay for ", longest_absence_ / 1s, " s");
}

bool PauseMonitor::judge(int agent, Time now) {
  Peer& peer = peers_[agent];
  const PeerStatus& status = membership_.status_of(agent);
  const RankSet& ranks = membership_.electorate().ranks_of(agent);
  if (peer.asked_at == never) {
    if (now > peer.answered_at + 2 * interval_) return true;
    for (const auto& [rank, milliseconds] : peer.presence.absences) {
      if (!ranks.contains(rank)) continue;
      const Duration absence =
          std::min<Duration>(milliseconds * 1ms, peer.answered_at - waiting_since_);
      note_absence(rank, absence);
      if (limit_ && absence >= *limit_) membership_.own_report().expelled.insert(rank);
    }
    return peer.presence.is_any_waiting;
  }
  const Time silent_since = std::max(peer.asked_at, waiting_since_);
  for (const Rank rank : ranks.ranks()) note_absence(rank, now - silent_since);
  peer.discount_trouble(status, silent_since, now);
  const Time due = limit_ && !status.is_late
                       ? std::max(peer.counts_from + *limit_,
                                  peer.troubled_at + std::min(*limit_, time_to_resend_))
                       : never;
  // Only a kernel that still answers shows that this is a pause, and not a cut.
  // On a slow network, its answer may be held up for longer than the limit by a cut that is over.
  const bool is_slow = status.latency > 0s;
  // So it may by losses. One that is running then says so at a roll call, which restarts its time.
  const bool has_ignored_the_roll = !is_slow && due != never && now >= due - *limit_ * 3 / 4 &&
                                    membership_.is_paused(agent, due - *limit_ * 3 / 4, now);
  // Where reports go through a leader, little else is written that would show a stalled connection.
  const bool is_plain = has_ignored_the_roll || membership_.is_broadcasting();
  const bool is_paused =
      now >= due && (is_slow ? membership_.is_paused(agent, due, now) : is_plain);
  if (is_paused && status.answered_at >= due) {
    membership_.own_report().given_up.insert(agent);
  } else if (now >= due) {
    membership_.send(agent, Ping{}, now);
  }
  return false;
}

void PauseMonitor::Peer::discount_trouble(const PeerStatus& status, Time silent_since, Time now) {
  // Its time runs from when it could have answered.
  const bool is_pending = status.pending_since <= asked_at;
  if (std::exchange(was_pending, is_pending) || is_pending) counts_from = now;
  counts_from = std::max(counts_from, silent_since);
  // A cut may have caught only the answer, and then shows in a later write, such as the roll call.
  const bool is_losing = std::exchange(was_losing, status.has_lost_a_write) || was_losing;
  const Time until = is_losing ? now : status.troubled_at;
  if (until > troubled_at) {
    const Time since = std::max({troubled_at, worked_at, counts_from});
    counts_from += std::max(until - since, Duration{});
    troubled_at = until;
  }
  worked_at = std::min(status.answered_at, now);
}

void PauseMonitor::note_absence(Rank rank, Duration absence) {
  if (absence < long_wait_ || unawaited_.contains(rank)) return;
  awaited_.insert(rank);
  longest_absence_ = std::max(longest_absence_, absence);
}

void PauseMonitor::hear(int agent, const Presence& presence, Time now) {
  peers_[agent] = {.answered_at = now, .presence = presence};
}

void PauseMonitor::ask_again(int agent, Time now) {
  if (peers_[agent].asked_at == never) return;
  peers_[agent].counts_from = now;
  membership_.send(agent, PresenceQuery{}, now);
}

}  // namespace relay
