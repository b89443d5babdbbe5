#include "membership/evictor.hpp"

#include <algorithm>
#include <utility>

#include "membership/removals.hpp"
#include "os/text.hpp"

namespace relay {
namespace {

/// For an agent that runs to answer a ping, with TCP's second and third try.
constexpr Duration time_to_show_life = 1s;

}  // namespace

void Evictor::take(std::uint64_t process, const Order& order, Time now) {
  // This agent may have been paused since.
  const Time given_at = order.received_at().value_or(now);
  Eviction eviction{process, order, std::min(given_at, now) + Order::life_of_an_eviction};
  if (settle(eviction, plain_objection_to(order), now)) return;
  if (order.is_trial) return context_.processes.tell({{process}, OrderReply{order.id}});
  if (!order.is_forced) {
    eviction.asked_at = now;
    for (const int agent : targets_of(order).ranks()) context_.membership->send(agent, Ping{}, now);
  }
  evictions_.push_back(eviction);
}

Time Evictor::end_of_wait(const Eviction& eviction) const {
  Duration latency{};
  for (const int agent : targets_of(eviction.order).ranks())
    latency = std::max(latency, context_.membership->status_of(agent).latency);
  return eviction.asked_at.value() + time_to_show_life + 2 * latency;
}

/// A host that is evicted hands nothing over, and so uses up a copy that a drain would keep.
bool Evictor::refuse_if_answered(Eviction& eviction, Time now) {
  if (!eviction.asked_at) return false;
  AgentSet running;
  for (const int agent : targets_of(eviction.order).ranks()) {
    if (context_.membership->known().heard_at[agent] > *eviction.asked_at) running.insert(agent);
  }
  if (running.empty()) {
    if (now >= end_of_wait(eviction)) eviction.asked_at.reset();
    return false;
  }
  const Roster& roster = context_.roster();
  const RankSet ranks = roster.shown_ranks(context_.electorate().ranks_of(running));
  return settle(eviction,
                concat("the host of ", name_ranks(roster.shown(), ranks.ranks()),
                       " answers. Use `relay drain`, which hands its state over first. If its "
                       "program is stuck, add --force, which uses up a spare copy"),
                now);
}

AgentSet Evictor::targets_of(const Order& order) const {
  AgentSet agents;
  for (const AgentId id : order.to_evict) {
    if (const std::optional<int> agent = context_.electorate().number_of(id)) agents.insert(*agent);
  }
  if (!context_.membership || !context_.membership->decision()) return agents;
  return agents - context_.membership->decision()->named;
}

std::optional<std::string> Evictor::plain_objection_to(const Order& order) const {
  const std::optional<Membership>& membership = context_.membership;
  if (!membership ||
      (membership->decision() && membership->decision()->named.contains(membership->self())))
    return "the host that was asked is no longer in the job";
  const AgentSet agents = targets_of(order);
  if (agents.empty()) return std::nullopt;
  if (agents.contains(membership->self())) return "a host can't evict itself";
  const auto would_give_up = [](const auto& entry) {
    return entry.second.is_member() && entry.second.flags().would_give_up;
  };
  if (std::ranges::any_of(context_.processes, would_give_up))
    return "the job would end, since it has used up its max_regroups. Try again after a commit";
  return objection_to_losing(agents, *membership, context_.processes.spare_nodes());
}

bool Evictor::settle(const Eviction& eviction, const std::optional<std::string>& objection,
                     Time now) {
  OrderReply reply{eviction.order.id};
  if (!targets_of(eviction.order).empty()) {
    if (!objection && now < eviction.expires_at) return false;
    reply.objection = objection.value_or("the order expired before the job could decide on it");
  }
  context_.processes.tell({{eviction.process}, std::move(reply)});
  return true;
}

void Evictor::make_requests(Time now) {
  for (auto next = evictions_.begin(); next != evictions_.end();)
    next = refuse_if_answered(*next, now) ? evictions_.erase(next) : next + 1;
  std::vector<RemovalRequest> requests;
  for (Eviction& eviction : evictions_) {
    eviction.has_expired = now >= eviction.expires_at;
    if (!eviction.has_expired && !eviction.asked_at)
      requests.push_back({targets_of(eviction.order), "was evicted"});
  }
  if (auto request = apply_short_timeout(now)) requests.push_back(std::move(*request));
  if (!requests.empty())
    context_.processes.raise_alarm(
        {Reason::regrouping, "was to drop a host, which stays after all"});
  if (auto request = judge_silent_links(now)) requests.push_back(std::move(*request));
  context_.membership->own_report().requests = std::move(requests);
}

void Evictor::note_silent_link(AgentId peer, Time now) {
  if (!failing_peers_) deaf_links_.note_silence(peer, now);
}

void Evictor::note_dead_link(AgentId peer) {
  const std::optional<int> agent = context_.electorate().number_of(peer);
  if (!agent || has_heard_ruling_) return;
  ends_of_dead_links_.insert(*agent);
}

bool Evictor::is_named_on_own_word(const AgentSet& named) const {
  if (named.count() != 1 || named != ends_of_dead_links_) return false;
  const Findings& known = context_.membership->known();
  return std::ranges::none_of(context_.electorate().everyone().ranks(), [&](int agent) {
    return agent != known.self && known.report_of(agent).unreachable.includes(named);
  });
}

std::optional<RemovalRequest> Evictor::judge_silent_links(Time now) {
  const Findings& known = context_.membership->known();
  if (!known.own.cause) return std::nullopt;
  if (!failing_peers_) {
    const int generation = context_.roster().generation;
    if (context_.processes.have_progressed()) deaf_links_.note_progress();
    failing_peers_.emplace();
    for (const AgentId peer : deaf_links_.judge(generation, now)) {
      if (const auto agent = context_.electorate().number_of(peer)) failing_peers_->insert(*agent);
    }
    failing_peers_->erase(known.self);
    context_.membership->own_report().is_suspect =
        !(*failing_peers_ | ends_of_dead_links_).empty() &&
        deaf_links_.is_under_suspicion(generation);
  }
  // Another loss is reason enough to regroup, and a job that is aborted needs no better links.
  if (failing_peers_->empty() || !known.lost.empty() || known.told || known.is_ending())
    return std::nullopt;
  is_sole_accuser_ = failing_peers_->count() == 1 && known.requesting.count() <= 1;
  return RemovalRequest{
      .agents = *failing_peers_, .why = deafness_cause().detail, .is_for_either_end = true};
}

std::optional<RemovalRequest> Evictor::apply_short_timeout(Time now) {
  std::optional<Duration> limit;
  for (const auto& [incarnation, process] : context_.processes) {
    const Duration own =
        process.flags().has_checkpoints ? process.flags().short_timeout.load() : 0s;
    if (process.is_member()) limit = std::min(own, limit.value_or(own));
  }
  // No request could be granted before they wake, and they may then bridge the path.
  if (limit > 0s && context_.mesh.needs_paused_thirds(now)) short_timeout_.restart();
  const AgentSet overdue = short_timeout_.review(*context_.membership, limit.value_or(0s),
                                                 context_.processes.spare_nodes(), now) -
                           context_.membership->known().given_up;
  if (overdue.empty()) return std::nullopt;
  return RemovalRequest{overdue,
                        concat("did not answer the network for ", to_seconds(limit.value()),
                               " s, and the job can recover without it"),
                        /*is_for_silence=*/true};
}

void Evictor::hear_ruling(Time now) {
  Membership& membership = *context_.membership;
  if (!membership.decision() || std::exchange(has_heard_ruling_, true)) return;
  note_removal(membership.decision()->removed, now);
  if ((is_sole_accuser_ && membership.decision()->removed == failing_peers_) ||
      is_named_on_own_word(membership.decision()->named))
    deaf_links_.note_doubtful_blame(context_.roster().generation);
  // An order that only came too late for the ruling is left to the succession.
  std::erase_if(evictions_, [&](const Eviction& eviction) {
    std::optional<std::string> objection = plain_objection_to(eviction.order);
    if (!objection) {
      objection = objection_to_removing(targets_of(eviction.order),
                                        membership.decision()->named | membership.unheard(now),
                                        membership.known());
    }
    return settle(eviction, objection, now);
  });
}

Time Evictor::deadline() const {
  Time deadline = short_timeout_.deadline();
  for (const Eviction& eviction : evictions_) {
    if (!eviction.has_expired) deadline = std::min(deadline, eviction.expires_at);
    if (eviction.asked_at) deadline = std::min(deadline, end_of_wait(eviction));
  }
  return deadline;
}

void Evictor::note_removal(const AgentSet& agents, Time now) {
  was_removed_ |= agents.contains(context_.membership->self());
  for (const int agent : agents.ranks())
    removed_.try_emplace(context_.electorate().id_of(agent), now);
}

void Evictor::close_generation(Time now) {
  if (const std::optional<Succession>& succession = context_.membership->succession())
    note_removal(succession->removed, now);
  dropped_early_.merge(std::exchange(removed_, {}));
  short_timeout_ = {};
  failing_peers_.reset();
  ends_of_dead_links_ = {};
  has_heard_ruling_ = is_sole_accuser_ = false;
}

void Evictor::open_generation(Time now) {
  std::erase_if(dropped_early_, [&](const auto& entry) {
    return context_.electorate().number_of(entry.first).has_value();
  });
  // Its processes have yet to count what the commits have lost, so the order can't be judged again.
  for (const Eviction& eviction : std::exchange(evictions_, {}))
    settle(eviction, "the job has regrouped meanwhile, and kept it. Try again", now);
}

}  // namespace relay
