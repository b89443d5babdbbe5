#include "job/link_broker.hpp"

#include <algorithm>
#include <utility>

#include "membership/traffic_limits.hpp"
#include "os/sweep.hpp"
#include "os/text.hpp"

namespace relay {
namespace {

constexpr Duration look_interval = 100ms;
/// A longer gap between two looks was this process's own pause, in which it tried nothing.
constexpr Duration longest_gap = 500ms;
constexpr Duration time_for_a_last_attempt = 1s;
/// A peer that runs sends its challenge sooner.
constexpr Duration shortest_pause = 1s;
/// For a peer that runs to answer its agent.
constexpr Duration time_to_empty_a_queue = 250ms;
constexpr Duration longest_wait_to_ask = 500ms;
constexpr Duration longest_wait_to_ask_among_many = 2s;
/// On a lossy path a few attempts in a row fail by chance, and can take up a short timeout.
constexpr int fewest_neglected_attempts = 6;
/// For any network to answer a call, and between two mentions of one that it has not.
constexpr Duration time_to_answer = 250ms;
constexpr int most_slow_calls_put_off = 2;

/// Within a node, each end sends its doorbell's two descriptors, and its pool.
LinkParts parts_from(std::vector<os::Descriptor> descriptors) {
  descriptors.resize(3);
  return {.pool = std::move(descriptors[2]),
          .doorbell_memory = std::move(descriptors[0]),
          .doorbell_bell = std::move(descriptors[1])};
}

}  // namespace

LinkBroker::LinkBroker(Switchboard& switchboard, Generation& generation, const Doorbell& doorbell)
    : switchboard_(switchboard), generation_(generation), doorbell_(doorbell) {}

void LinkBroker::order(ConveyorId conveyor, std::uint64_t plan, const std::vector<LinkOrder>& links,
                       Time now) {
  conveyor_ = conveyor;
  plan_ = plan;
  ordered_ = links;
  for (const LinkOrder& link : links) {
    const Rank peer = link.id.peer;
    if (peer < generation_.self) continue;

    const Member& member = generation_.roster.members[peer];
    const Hello hello{generation_.own_entry().incarnation,
                      member.incarnation,
                      generation_.roster.id,
                      conveyor,
                      link.id.hop,
                      plan};
    const os::Address address = address_of(member, generation_.own_entry());
    calls_.emplace(link.id, Call{{switchboard_, address, hello, descriptors_for(link)}, now});
  }
  switchboard_.wake_by(now);
}

std::vector<int> LinkBroker::descriptors_for(const LinkOrder& link) const {
  if (!link.pool) return {};
  std::vector<int> descriptors = doorbell_.descriptors();
  descriptors.push_back(link.pool->number());
  return descriptors;
}

std::optional<std::map<LinkId, LinkParts>> LinkBroker::collect() {
  const auto is_finished = [&](const LinkOrder& link) { return finished_.contains(link.id); };
  if (!std::ranges::all_of(ordered_, is_finished)) return std::nullopt;
  conveyor_.reset();
  ordered_.clear();
  return std::exchange(finished_, {});
}

std::vector<Rank> LinkBroker::awaited_peers() const {
  std::vector<Rank> peers;
  for (const LinkOrder& link : ordered_) {
    // A peer on another node accepts a call whatever its application is doing.
    const bool needs_peer = link.pool || link.id.peer < generation_.self;
    if (needs_peer && !finished_.contains(link.id)) peers.push_back(link.id.peer);
  }
  return peers;
}

void LinkBroker::welcome(Rank rank, const Hello& request, std::unique_ptr<Channel> channel) {
  // If the last packet of TCP's handshake was lost, the kernel took the wait for the round trip,
  // and would retry that slowly on this link. A path may really be so slow, so the refusals are
  // few.
  const Duration slowest_retry = std::max<Duration>(timeout() / 4, 2s);
  if (!channel->socket().is_local() && channel->socket().peer_signs().first_retry > slowest_retry &&
      ++slow_calls_[{request.hop, rank}] <= most_slow_calls_put_off) {
    tell(*channel, Later{});
    return switchboard_.hang_up(std::move(channel), Clock::now());
  }
  slow_calls_.erase({request.hop, rank});
  Visit visit{.plan = request.plan};
  if (channel->socket().is_local()) {
    visit.parts = parts_from(channel->take_descriptors());
  } else {
    tell(*channel, Accepted{});
    visit.is_answered = true;
  }
  visit.channel = std::move(channel);
  visits_.insert_or_assign({request.conveyor, {request.hop, rank}}, std::move(visit));
}

bool LinkBroker::Call::is_overdue() const {
  return unanswered >= time_to_answer && !is_reported && !has_met_a_full_queue;
}

void LinkBroker::step(Time now) {
  // The first dead link halts the job. All that are nearly as old must be known too, or the wrong
  // ends might be blamed.
  const bool is_halted = generation_.ledger.is_halted();
  const Duration limit = timeout() + (is_halted ? 0s : time_for_a_last_attempt);
  for (auto& [id, call] : calls_) {
    const bool is_neglected = call.neglect.is_final || (is_halted && has_lasted(call.neglect));
    if ((is_neglected || std::max(call.unanswered, call.rebuffs.total()) >= limit) &&
        !std::exchange(call.is_reported, true))
      dead_links_.push_back(id.peer);
    if (call.is_overdue() && now >= call.next_mention) {
      call.next_mention = now + time_to_answer;
      unanswered_calls_.push_back(id.peer);
    }
  }
  if (is_halted) {
    // Younger ones run their course while the agents wait for them.
    const bool is_ruled = generation_.ledger.verdict().has_value();
    std::erase_if(calls_,
                  [&](const auto& entry) { return is_ruled || !entry.second.is_overdue(); });
    visits_.clear();
    finished_.clear();
    ordered_.clear();
  }
  sweep(calls_, [&](auto& entry) { return continue_call(entry.first, entry.second, now); });
  sweep(visits_, [&](auto& entry) {
    return continue_visit(entry.first.first, entry.first.second, entry.second, now);
  });
}

bool LinkBroker::continue_call(LinkId id, Call& call, Time now) {
  if (std::unique_ptr<Channel> channel = call.dialer.step(now)) {
    LinkParts& parts = finished_[id];
    if (channel->socket().is_local()) {
      parts = parts_from(channel->take_descriptors());
    } else {
      channel->leave_poller();
      parts.connection = std::move(channel);
    }
    return true;
  }

  const Duration waited = std::min(now - std::exchange(call.last_look, now), longest_gap);
  count_silence(id.peer, call, waited);
  count_rebuffs(id.peer, call, waited);
  count_neglect(id.peer, call, waited, now);
  const Duration failing = std::max(call.unanswered, call.rebuffs.total());
  const bool has_time = failing + longest_gap < timeout() && !call.neglect.shown_of;
  switchboard_.wake_by(now + (has_time ? longest_gap / 2 : look_interval));
  return false;
}

/// Only the peer's agent can tell a full queue from a dead link, and it may be paused too. So the
/// clock never runs far ahead of its word, which leaves time for another attempt once both wake.
void LinkBroker::count_silence(Rank peer, Call& call, Duration waited) {
  if (call.dialer.is_answered()) {
    call.unanswered = call.unexplained = 0s;
    return;
  }
  const Duration lead = timeout() / 2;
  call.unanswered = std::min(call.unanswered + waited, call.unexplained + lead);
  if (call.unanswered >= call.unexplained + lead / 2 &&
      !std::exchange(call.awaits_queue_state, true))
    queue_queries_.push_back(peer);
}

/// A queue that overflows can lose a call that seemed to have connected. So the peer's agent is
/// asked often, and the clock stands while its answer is overdue.
///
/// An attempt that waits for its challenge may be with a paused peer, so the wait counts only once
/// it has proved short. A longer one shows that calls are no longer being cut off.
void LinkBroker::count_rebuffs(Rank peer, Call& call, Duration waited) {
  Rebuffs& rebuffs = call.rebuffs;
  const std::optional<Dialer::Ending> ending = call.dialer.take_ending();
  const bool is_held = call.dialer.is_held();
  const Duration held = std::exchange(call.held, is_held ? call.held + waited : 0s);
  const bool was_pause = held >= std::max<Duration>(timeout() / 8, shortest_pause);
  if (was_pause) rebuffs = {};
  if (ending == Dialer::Ending::put_off) {
    rebuffs = {};
    call.neglect = {};
    call.unanswered = call.unexplained = 0s;
    return;
  }
  const Duration query_interval = timeout() / 8;
  if (rebuffs.has_begun && (rebuffs.since_query += waited) >= query_interval) {
    if (!std::exchange(call.awaits_queue_state, true)) {
      queue_queries_.push_back(peer);
      rebuffs.since_query = 0s;
    } else if (rebuffs.since_query >= 2 * query_interval) {
      return;
    }
  }
  if (is_held) return;
  if (ending || call.dialer.is_answered()) {
    rebuffs.standing += was_pause ? waited : held + waited;
  } else if (rebuffs.has_begun) {
    rebuffs.past += waited;
  }
  if (!ending) return;
  rebuffs.past = rebuffs.total();
  rebuffs.allowance = std::min(std::exchange(rebuffs.standing, 0s), timeout() / 2);
  rebuffs.has_begun = true;
}

/// To the caller, a paused peer looks just like a path that passes no challenge. So the peer's
/// agent is asked twice, and the peer must have emptied its queue in between.
void LinkBroker::count_neglect(Rank peer, Call& call, Duration waited, Time now) {
  Neglect& neglect = call.neglect;
  const std::optional<Dialer::Awaited> awaited = call.dialer.awaited();
  if (neglect.shown_of) {
    const bool has_got_further = call.dialer.is_past_handshake() || awaited > neglect.shown_of;
    // The fault may have ended while the peer was paused.
    const bool is_stale = neglect.pending >= std::max<Duration>(timeout() / 8, 2 * shortest_pause);
    if (has_got_further || is_stale) neglect = {};
  }
  if (awaited || neglect.shown_of) neglect.pending += waited;
  // An agent whose answer is late may be paused with its whole host.
  const bool is_late = call.awaits_queue_state && neglect.since_query >= time_to_empty_a_queue;
  if ((neglect.shown_of || neglect.first_count) && !is_late) neglect.countable += waited;
  // A peer that runs only for moments may need one for each of the two.
  if (std::exchange(neglect.awaited, awaited) != awaited) {
    neglect.first_count.reset();
    if (!neglect.shown_of) neglect.countable = 0s;
  }
  if (!awaited) return;
  if (neglect.first_count && neglect.last_count > *neglect.first_count) {
    Neglect next;
    next.shown = neglect.shown + (neglect.may_have_paused ? 0s : neglect.countable);
    next.shown_of = std::max(neglect.shown_of, awaited);
    next.attempts = neglect.attempts + 1;
    next.is_final = has_lasted(neglect);
    neglect = next;
    return call.dialer.probe(now);
  }
  neglect.since_query += waited;
  // Most calls need no question, and in a pause questions grow rare.
  Duration wanted = neglect.shown_of && !neglect.first_count ? 0s : time_to_empty_a_queue;
  if (!neglect.shown_of) {
    // A node shakes hands with every other at once, which takes seconds among hundreds, and each
    // question adds to the agents' work. See journal/361-what-a-regroup-costs.md.
    const bool are_many = generation_.shape.node_count() > most_hosts_of_a_small_job;
    const Duration first = are_many ? longest_wait_to_ask_among_many : longest_wait_to_ask;
    const Duration rare = neglect.first_count ? neglect.pending / 4 : first;
    wanted = std::max(wanted, std::min(rare, timeout() / 16));
  }
  if (neglect.since_query < wanted || std::exchange(call.awaits_queue_state, true)) return;
  queue_queries_.push_back(peer);
  neglect.since_query = 0s;
}

bool LinkBroker::has_lasted(const Neglect& neglect) const {
  return neglect.shown >= timeout() && neglect.attempts >= fewest_neglected_attempts;
}

void LinkBroker::hear(const QueueState& state) {
  for (auto& [id, call] : calls_) {
    if (id.peer != state.rank || !std::exchange(call.awaits_queue_state, false)) continue;
    if (state.is_full) {
      call.has_met_a_full_queue = true;
      call.unanswered = 0s;
      call.rebuffs = {};
      call.neglect = {};
    } else if (call.neglect.awaited && call.neglect.awaited == call.dialer.awaited()) {
      if (call.neglect.first_count == state.times_emptied) call.neglect.may_have_paused = true;
      call.neglect.first_count = call.neglect.first_count.value_or(state.times_emptied);
      call.neglect.last_count = state.times_emptied;
    }
    call.unexplained = call.unanswered;
  }
}

bool LinkBroker::continue_visit(ConveyorId conveyor, LinkId id, Visit& visit, Time now) {
  if (!visit.is_answered && conveyor == conveyor_ && visit.plan == plan_) {
    const auto order = std::ranges::find(ordered_, id, &LinkOrder::id);
    if (order == ordered_.end()) return false;
    tell(*visit.channel, Accepted{}, descriptors_for(*order));
    visit.is_answered = true;
  }
  if (visit.channel && visit.is_answered) {
    if (!visit.channel->flush()) {
      switchboard_.wake_by(now + 2ms);
      return false;
    }
    std::unique_ptr<Channel> channel = std::move(visit.channel);
    channel->leave_poller();
    if (!channel->socket().is_local()) visit.parts.connection = std::move(channel);
  }
  if (conveyor != conveyor_) return false;
  if (visit.plan != plan_) {
    generation_.ledger.raise_alarm(
        {Reason::misuse,
         concat(
             "ranks ", id.peer, " and ", generation_.self, " made conveyor ", conveyor,
             " with different item sizes or options, such as RELAY_FABRIC or RELAY_MEMORY_BYTES, "
             "or for containers of different kinds, types or sizes. Make the same ones in the "
             "same order in every process")});
    return false;
  }
  finished_.insert_or_assign(id, std::move(visit.parts));
  return true;
}

}  // namespace relay
