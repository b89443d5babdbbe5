// A host that has handed over serves as a third until the other leavers have said farewell, and
// passes those farewells on, if it bridges for them or the rest need them for a quorum. It may be
// the only bridge of another's dead path, whether or not anybody has noticed that path yet.
// third_release.hpp lets it go sooner. See journal/2200-leavers-pass-on-farewells.md.
#pragma once

#include <set>

#include "membership/agent_context.hpp"

namespace relay {

class FarewellForwarder {
 public:
  explicit FarewellForwarder(const AgentContext& context) : context_(context) {}

  /// Call while the membership of the old generation still stands.
  void close_generation();

  /// Call before this agent sends its `own` farewell, in which this says whether it stays.
  void begin(Farewell& own, Time now);
  void hear(const PeerMessage& message);
  void step(Time now);
  void repeat_to(AgentId peer, Time now);
  /// The receivers' kernels may not have everything yet.
  bool is_over() const { return awaited_.empty(); }
  Time deadline() const { return is_over() ? never : given_up_at_; }

 private:
  /// Those that have notice, or whose processes all asked for this generation's hand-over.
  AgentSet leavers() const;
  void choose_receivers(const AgentSet& staying);
  void forward(AgentId leaver, AgentId receiver, Time now);

  AgentContext context_;
  /// In the generation before.
  std::set<AgentId> asked_to_hand_over_;

  std::set<AgentId> awaited_;
  std::vector<AgentId> forwarded_;
  std::vector<AgentId> receivers_;
  Time given_up_at_ = never;
};

}  // namespace relay
