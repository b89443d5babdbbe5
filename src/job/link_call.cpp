#include "job/link_call.hpp"

#include <algorithm>
#include <utility>

#include "membership/traffic_limits.hpp"

namespace relay {
namespace {

constexpr Duration look_interval = 100ms;
/// A longer gap between two looks was this process's own pause, in which it tried nothing.
constexpr Duration longest_gap = 500ms;
constexpr Duration time_for_a_last_attempt = 1s;
/// For a round of thirds to fail.
constexpr Duration length_of_the_last_try = 4s;
/// The fault may have ended during a longer one, so the count begins again.
constexpr Duration shortest_pause = 1s;
/// For a peer that runs to answer its agent.
constexpr Duration shortest_query_interval = 250ms;
constexpr Duration longest_query_interval = 500ms;
/// A node shakes hands with every other at once, which takes seconds among hundreds, and each
/// question adds to the agents' work. See journal/361-what-a-regroup-costs.md.
constexpr Duration longest_query_interval_among_many = 2s;
/// For any network to answer a call, and between two mentions of one that it has not.
constexpr Duration time_to_answer = 250ms;

}  // namespace

Dialer::Request request_to(const Generation& generation, Rank peer) {
  const Member member = generation.roster.members[peer];
  return {.peer = peer,
          .host = member.agent,
          .incarnation = member.incarnation,
          .address = address_of(member, generation.own_entry())};
}

LinkCall::LinkCall(Switchboard& switchboard, const Generation& generation,
                   std::vector<FromProcess>& for_agent, Dialer::Request request, Time now)
    : switchboard_(switchboard),
      generation_(generation),
      for_agent_(for_agent),
      peer_(request.peer),
      is_local_(request.address.is_local()),
      dialer_(switchboard, std::move(request), now),
      last_look_(now) {}

std::optional<Dialer::Answer> LinkCall::step(Time now) {
  if (std::optional<Dialer::Answer> answer = dialer_.step(now)) return answer;

  const Duration waited = std::min(now - std::exchange(last_look_, now), longest_gap);
  unjudged_ += waited;
  unheld_ = dialer_.is_held() ? 0s : unheld_ + waited;
  refused_ = dialer_.is_refused() ? refused_ + waited : 0s;
  // The peer has heard this call, or is a neighbour, to which there is no path to lose.
  if (dialer_.take_ending() == Attempt::Stage::put_off || (is_local_ && dialer_.is_held()))
    restart_clock(now);
  if (!asked_at_ && unjudged_ >= query_interval() && unjudged_ >= rest_on_a_slow_path(now)) {
    asked_at_ = now;
    for_agent_.emplace_back(QueueQuery{peer_});
  }
  report(now);
  switchboard_.wake_by(is_local_ || is_host_silent(now) ? Switchboard::next_look(now)
                                                        : now + look_interval);
  return std::nullopt;
}

void LinkCall::restart_clock(Time now) {
  counted_ = unjudged_ = unheld_ = refused_ = 0s;
  last_look_ = now;
  dialer_.end_last_try();
}

bool LinkCall::is_host_silent(Time now) const {
  return asked_at_ && now >= *asked_at_ + shortest_pause;
}

/// Every host may be asking about the same slow one, and the questions share its link.
Duration LinkCall::rest_on_a_slow_path(Time now) const {
  const Duration delay = dialer_.usual_delay(now);
  return delay < longest_query_interval ? 0s : std::min(4 * delay, timeout() / 4);
}

Duration LinkCall::query_interval() const {
  // The search for a third waits for the first answer.
  const bool is_pressing = !has_been_answered_ && unheld_ >= shortest_query_interval;
  const bool are_many = generation_.shape.node_count() > most_hosts_of_a_small_job && !is_pressing;
  return std::clamp(timeout() / 16, shortest_query_interval,
                    are_many ? longest_query_interval_among_many : longest_query_interval);
}

void LinkCall::hear(const QueueState& state, Time now) {
  if (state.rank != peer_ || !asked_at_) return;
  has_been_answered_ = true;
  dialer_.note_answer(state.third, *std::exchange(asked_at_, std::nullopt), now);
  count_time(state, now);
  if (counted_ > 0s && counted_ >= timeout() - length_of_the_last_try) {
    dialer_.begin_last_try(now);
  } else {
    dialer_.end_last_try();
  }
}

void LinkCall::count_time(const QueueState& state, Time now) {
  const Duration span = std::exchange(unjudged_, 0s);
  const std::optional<std::uint64_t> progress = dialer_.held_progress();
  const bool has_stood_still = std::exchange(held_progress_, progress) == progress && progress;
  if (!has_stood_still) moved_at_ = now;
  const bool has_run = std::exchange(times_emptied_, state.times_emptied) != state.times_emptied;
  has_met_a_full_queue_ |= state.is_full;

  if (state.is_full || (has_stood_still && !has_run)) {
    explained_ += span;
    if (state.is_full || explained_ >= shortest_pause) counted_ = 0s;
    return;
  }
  explained_ = 0s;
  // A detour has two legs, so its answer may take longer than the agent's.
  if (has_stood_still && now >= moved_at_ + 2 * switchboard_.round_trip()) dialer_.distrust(now);
  const Duration usual_span = 2 * query_interval() + shortest_pause;
  // A path may be so slow that no answer is prompt. A call on it is held long before the timeout.
  const bool is_only_slow =
      !progress && !has_met_a_full_queue_ &&
      span <= usual_span + rest_on_a_slow_path(now) + dialer_.usual_delay(now);
  if (span <= usual_span || is_only_slow) {
    counted_ += span;
  } else if (!progress) {
    // The agent was paused, perhaps with its whole host, whose queue may only just have emptied.
    counted_ = std::min(counted_ + std::min(span, timeout() / 2), timeout() - shortest_pause);
  } else {
    counted_ = 0s;
  }
}

void LinkCall::report(Time now) {
  // The first dead link halts the job, and all that are nearly as old must be known too.
  const Duration limit =
      timeout() + (generation_.ledger.is_halted() ? 0s : time_for_a_last_attempt);
  if (counted_ >= limit && !is_reported_ && dialer_.has_last_try_failed(now)) {
    is_reported_ = true;
    for_agent_.emplace_back(
        switchboard_.path_to(generation_.roster.members.agent_of(peer_)).dead_link_to(peer_, now));
  }
  if (refused_ >= timeout() && !is_refusal_reported_ && dialer_.is_refused_everywhere(now) &&
      generation_.roster.members.agent_of(peer_) != generation_.own_entry().agent) {
    is_refusal_reported_ = true;
    for_agent_.emplace_back(DeadLink{peer_, /*is_refused=*/true});
  }
  // It matters only once the job has halted, and only of a host that answers.
  if (now >= next_mention_ && (!is_host_silent(now) || generation_.ledger.is_halted()) &&
      is_overdue()) {
    next_mention_ = now + time_to_answer;
    for_agent_.emplace_back(UnansweredCall{peer_});
  }
}

bool LinkCall::is_overdue() const {
  return (unheld_ >= time_to_answer || dialer_.loses_full_packets()) && !is_reported_ &&
         !has_met_a_full_queue_ && !dialer_.awaits_a_paused_third();
}

}  // namespace relay
