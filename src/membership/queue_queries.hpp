// Passes a process's QueueQuery to the agent of the rank that it can't call, and the answer back.
#pragma once

#include "membership/agent_context.hpp"

namespace relay {

class QueueQueries {
 public:
  /// Whether the kernel's queue of calls is full, for a process on this host.
  using Gauge = std::function<bool(const Member&)>;

  QueueQueries(const AgentContext& context, Gauge is_queue_full)
      : context_(context), is_queue_full_(std::move(is_queue_full)) {}

  void ask(std::uint64_t process, Rank rank, Time now);
  /// Any other message is ignored.
  void hear(AgentId from, const PeerMessage::Body& message, Time now);
  /// Sends that agent what it may have missed.
  void repeat_to(AgentId peer, Time now);
  void answer_for_the_gone();
  void close_generation();

 private:
  QueueState queue_state(Rank rank);
  void pass_on(QueueState state);

  AgentContext context_;
  Gauge is_queue_full_;
  /// The processes that wait to hear of each rank's queue, and what other agents have asked.
  std::map<Rank, std::set<std::uint64_t>> queue_askers_;
  std::map<AgentId, RankSet> queues_asked_by_;
};

}  // namespace relay
