#include "membership/queue_queries.hpp"

#include <utility>

namespace relay {

void QueueQueries::ask(std::uint64_t process, Rank rank, Time now) {
  if (rank < 0 || rank >= context_.roster().size()) return;
  const bool is_first = !queue_askers_.contains(rank);
  queue_askers_[rank].insert(process);
  const AgentId agent = context_.roster().members[rank].agent;
  if (agent == context_.mesh.self().id) return pass_on(queue_state(rank));
  if (is_first) context_.lineage.send(agent, QueueQuery{rank}, now);
}

void QueueQueries::hear(AgentId from, const PeerMessage::Body& message, Time now) {
  const auto is_of = [&](AgentId agent, Rank rank) {
    return rank >= 0 && rank < context_.roster().size() &&
           context_.roster().members[rank].agent == agent;
  };
  if (const auto* const query = std::get_if<QueueQuery>(&message)) {
    if (!is_of(context_.mesh.self().id, query->rank)) return;
    queues_asked_by_[from].insert(query->rank);
    context_.lineage.send(from, queue_state(query->rank), now);
  } else if (const auto* const state = std::get_if<QueueState>(&message)) {
    if (is_of(from, state->rank)) pass_on(*state);
  }
}

void QueueQueries::repeat_to(AgentId peer, Time now) {
  for (const auto& [rank, askers] : queue_askers_) {
    if (context_.roster().members[rank].agent == peer)
      context_.lineage.send(peer, QueueQuery{rank}, now);
  }
  if (!queues_asked_by_.contains(peer)) return;
  for (const Rank rank : queues_asked_by_.at(peer).ranks())
    context_.lineage.send(peer, queue_state(rank), now);
}

QueueState QueueQueries::queue_state(Rank rank) {
  const Member& member = context_.roster().members[rank];
  QueueState state{rank, is_queue_full_ && is_queue_full_(member)};
  if (!context_.processes.contains(member.incarnation)) return state;
  LocalProcess& process = context_.processes.at(member.incarnation);
  if (process.is_present && !std::exchange(process.is_asked_about_queue, true))
    context_.processes.tell({{member.incarnation}, QueueQuery{rank}});
  state.times_emptied = process.times_emptied;
  if (process.is_member() && !process.ledger->header().is_halted)
    state.done = process.ledger->read().done;
  return state;
}

void QueueQueries::pass_on(QueueState state) {
  state.third = context_.mesh.third_to(context_.roster().members[state.rank].agent).value_or(0);
  const auto askers = queue_askers_.extract(state.rank);
  if (askers) context_.processes.tell({{askers.mapped().begin(), askers.mapped().end()}, state});
}

/// An agent that has left in good order raises no alarm, and will never answer.
void QueueQueries::answer_for_the_gone() {
  for (auto next = queue_askers_.begin(); next != queue_askers_.end();) {
    const Rank rank = next++->first;
    if (context_.mesh.status_of(context_.roster().members[rank].agent).is_gone) pass_on({rank});
  }
}

void QueueQueries::close_generation() {
  queue_askers_.clear();
  queues_asked_by_.clear();
}

}  // namespace relay
