#include "membership/detour/detour.hpp"

#include <algorithm>
#include <utility>

namespace relay::detour {
namespace {

/// A first call, or the one after a reset, has opened by then.
constexpr Duration time_to_call_again = 200ms;

/// The route works, so the peer is neither late nor unreachable.
PeerStatus better_of(const PeerStatus& direct, PeerStatus routed) {
  routed.answered_at = std::max(routed.answered_at, direct.answered_at);
  routed.is_connected |= direct.is_connected;
  routed.is_told |= direct.is_told;
  routed.has_closed = direct.has_closed;
  return routed;
}

/// One that is itself behind a dead path is none, though it has yet to time out.
bool is_any_third_in_reach(DirectPaths& paths, AgentId peer) {
  for (int member = 0; member < paths.members->size(); ++member) {
    const AgentId id = (*paths.members)[member].id;
    const detector::Peer* const third = id == peer ? nullptr : paths.find(id);
    if (third != nullptr && is_sound(third->status())) return true;
  }
  return false;
}

}  // namespace

/// A paused peer that has no room is late for a moment, and would have none for a third either.
bool Detour::calls_for_a_third(const PeerStatus& direct) const {
  return is_troubled(direct) &&
         (!direct.is_connected || (direct.has_lost_a_write && !direct.may_only_be_slow) ||
          direct.may_take_no_data || direct.is_held_up || direct.is_unreachable());
}

void Detour::note_parcel(AgentId third, Time now) {
  note_working_path(third, now);
  // Two routes must not keep each other going once the path has healed.
  if (!route_) troubled_at_ = now;
  has_had_parcel_ = true;
}

void Detour::note_working_path(AgentId third, Time time) {
  const bool was_the_last = std::exchange(worked_at_[third], time) == last_worked_at_;
  if (!was_the_last) return void(last_worked_at_ = std::max(last_worked_at_, time));
  last_worked_at_ = time;
  for (const auto& [other, its_time] : worked_at_)
    last_worked_at_ = std::max(last_worked_at_, its_time);
}

void Detour::send(const wire::Bytes& message, Time now) {
  if (route_) route_->send(message, now);
  status_.is_told = false;
}

bool Detour::hear(AgentId third, const Sighting& sighting, Time asked_at, DirectPaths& paths,
                  Search& search, Time now) {
  const Time in_time_until = paths.in_time_until(third, asked_at);
  const Time seen_at = std::min(now, in_time_until);
  if (sighting.worked_ms_ago) note_working_path(third, seen_at - *sighting.worked_ms_ago * 1ms);
  if (sighting.detoured_ms_ago)
    alive_at_ = std::max(alive_at_, std::optional{seen_at - *sighting.detoured_ms_ago * 1ms});
  if (sighting.is_unsure || now > in_time_until) return false;
  if (asked_at >= last_round_ && answered_round_ == never) answered_round_ = asked_at;
  if (route_ || !is_wanted_) return false;
  if (!sighting.is_sound) {
    search.take_tip(sighting.reached_through);
    return false;
  }
  // The third may not have noticed yet that the peer has died.
  if (now - sighting.answered_ms_ago * 1ms >= lost_at_) return true;
  search.suggest(third);
  return false;
}

Time Detour::timeout_ends_at(Duration timeout, const Search& search, Time now) const {
  Time end = worked_at_.empty() ? Time{} : last_worked_at_ + timeout;
  if (alive_at_ && search.has_mute_third(peer_, now)) end = std::max(end, *alive_at_ + timeout);
  return end;
}

bool Detour::review(const PeerStatus& direct, DirectPaths& paths, Search& search, Time now) {
  if (route_ && route_->has_failed(paths, now)) {
    // Each new route repeats everything, which a peer that all thirds keep losing has no room for.
    is_wanted_ = !route_->has_third_lost_the_peer() || ++lost_routes_ == 1;
    route_.reset();
    lost_at_ = now;
    if (is_wanted_) search.hurry();
  }
  const bool was_in_trouble = std::exchange(is_in_trouble_, is_troubled(direct));
  has_relapsed_ |= is_in_trouble_ && !was_in_trouble && answered_at_;
  (is_in_trouble_ ? troubled_at_ : lost_at_) = now;

  const Time due = !route_ && direct.is_unreachable()
                       ? timeout_ends_at(paths.context.timing.timeout, search, now)
                       : never;
  const bool was_due = std::exchange(is_due_, now >= due);
  if (!is_due_) paths.context.step_by(due);
  if (!is_due_) {
    last_round_ = answered_round_ = never;
    is_ruled_out_ = false;
  }

  const Duration back_off = time_to_call_again * (1 << std::min(2 * lost_routes_, 8));
  const Time wanted_at =
      lost_at_ + std::min(back_off, paths.context.timing.timeout / 4) + 2 * direct.latency;
  const bool was_wanted = is_wanted_;
  is_wanted_ = !route_ && calls_for_a_third(direct) && (was_wanted || is_due_ || now >= wanted_at);
  if (!route_ && !is_wanted_ && now < wanted_at) paths.context.step_by(wanted_at);
  if ((is_wanted_ && !was_wanted) || (is_due_ && !was_due)) search.hurry();
  return is_wanted_;
}

void Detour::note_round(Time now) {
  if (is_due()) last_round_ = std::min(last_round_, now);
}

void Detour::weigh_last_round(const DirectPaths& paths, Search& search, Time now) {
  if (!search.has_possible_third(peer_)) {
    is_ruled_out_ = true;
  } else if (paths.context.is_leaving()) {
    // No pause limit runs for a leaver, and it names nobody.
    is_ruled_out_ = last_round_ != never && search.is_round_over(last_round_, now);
  } else if (answered_round_ != never) {
    is_ruled_out_ =
        search.is_round_over(answered_round_, now) && !search.needs_the_mute(now, answered_round_);
  }
}

void Detour::judge(const PeerStatus& direct, DirectPaths& paths, Search& search, Time now) {
  if (is_due()) weigh_last_round(paths, search, now);
  status_ = direct;
  if (direct.is_gone) return;
  if (route_) {
    const PeerStatus routed = route_->status(paths.peers.at(route_->third()).status());
    answered_at_ = std::max(answered_at_, std::optional{routed.answered_at});
    if (is_troubled(direct) || !direct.is_told) status_ = better_of(direct, routed);
  }
  status_.answered_at = std::max(status_.answered_at, answered_at_.value_or(Time{}));
  if (!is_ruled_out_) status_.unreachable.reset();
  // The job is ending, and the hosts that bridged this path have left. They had its farewell, or
  // nothing could bring it now.
  if (paths.context.is_leaving() && !paths.must_be_heard && answered_at_ && !route_ &&
      is_troubled(direct) && !is_any_third_in_reach(paths, peer_))
    status_.is_told = true;
}

bool Detour::is_needless(const PeerStatus& direct, const detector::Timing& timing, Time now) const {
  if (direct.is_gone) return true;
  if (is_troubled(direct)) return false;
  // In an idle job the third's answers are always the newer, since its pings wait for no probe.
  const bool has_long_worked = direct.answered_at >= troubled_at_ + timing.keepalive;
  if (direct.answered_at < answered_at_ && !has_long_worked) return false;
  // A bad path may seem sound for a moment, such as after each new call or a pause of this agent.
  return worked_at_.empty() ||
         (now >= troubled_at_ + timing.keepalive && (!route_ || direct.is_told));
}

}  // namespace relay::detour
