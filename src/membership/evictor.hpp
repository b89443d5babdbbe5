// This agent's requests to remove hosts before their timeout, and the answers to the operator.
#pragma once

#include "membership/agent_context.hpp"
#include "membership/deaf_links.hpp"
#include "membership/eviction.hpp"

namespace relay {

class Evictor {
 public:
  /// What it refers to must outlive this.
  explicit Evictor(const AgentContext& context) : context_(context) {}

  /// That member gets a reply once the job has decided, or at once if there is a plain objection.
  void take(std::uint64_t process, const Order& order, Time now);

  // At every step while the agent has members: before the membership's, and after it.
  void make_requests(Time now);
  void hear_ruling(Time now);
  Time deadline() const;

  void close_generation(Time now);
  void open_generation(Time now);
  /// Peers that the job went on without, before their timeout, and since when.
  const std::map<AgentId, Time>& dropped_early() const { return dropped_early_; }
  /// The job has gone on without this agent, on request.
  bool was_removed() const { return was_removed_; }
  /// A process here has a silent link with one of that agent's.
  void note_silent_link(AgentId peer, Time now);
  /// One has a link that no connection carries.
  void note_dead_link(AgentId peer);

 private:
  struct Eviction {
    std::uint64_t process = 0;
    Order order;
    Time expires_at;
    /// Unless it is forced: when its hosts were asked for a sign of life. It is requested only once
    /// they have had time to give one.
    std::optional<Time> asked_at;
    /// It is no longer requested, but a ballot that is under way may yet grant it.
    bool has_expired = false;
  };

  /// Those of them that are still in the job.
  AgentSet targets_of(const Order& order) const;
  std::optional<std::string> plain_objection_to(const Order& order) const;
  Time end_of_wait(const Eviction& eviction) const;
  /// Returns whether it has been refused, and is over.
  bool refuse_if_answered(Eviction& eviction, Time now);
  std::optional<RemovalRequest> apply_short_timeout(Time now);
  std::optional<RemovalRequest> judge_silent_links(Time now);
  /// Whether one agent is named, for a dead link of which only this one has complained.
  bool is_named_on_own_word(const AgentSet& named) const;
  /// Call only at a decision. Returns whether it has replied, and that order is over.
  bool settle(const Eviction& eviction, const std::optional<std::string>& objection, Time now);
  void note_removal(const AgentSet& agents, Time now);

  AgentContext context_;
  ShortTimeout short_timeout_;
  DeafLinks deaf_links_;
  /// Set as the generation fails.
  std::optional<AgentSet> failing_peers_;
  bool is_sole_accuser_ = false;
  AgentSet ends_of_dead_links_;
  std::vector<Eviction> evictions_;
  bool has_heard_ruling_ = false;
  bool was_removed_ = false;
  std::map<AgentId, Time> dropped_early_;
  /// The same, of this generation.
  std::map<AgentId, Time> removed_;
};

}  // namespace relay
