// What an agent does for two others that can't reach each other: it passes their messages on, and
// tells each what its own connections show of the other. What it has only heard is marked so.
#pragma once

#include <set>
#include <utility>

#include "membership/detour/detour.hpp"

namespace relay::detour {

/// By their ends. Each comes in both directions.
using Paths = std::set<std::pair<AgentId, AgentId>>;

class Third {
 public:
  /// The references must outlive this. The detours are this agent's own.
  Third(DirectPaths& paths, const std::map<AgentId, Detour>& detours)
      : paths_(paths), detours_(detours) {}

  void answer(AgentId asker, const SightingQuery& query, const wire::Bytes& ping, Time now);
  void answer(AgentId asker, const RelayRequest& request, const wire::Bytes& ping, Time now);

  /// What was sent to that peer may have been lost, and it has room again.
  void note_loss(AgentId peer);
  /// One that asks gets it, since the leaver may never have known that their path was dead.
  void note_farewell(AgentId peer, wire::Bytes farewell) { farewells_[peer] = std::move(farewell); }
  /// Null if it has said none.
  const wire::Bytes* farewell_of(AgentId peer) const;
  /// Those whose routes have been used since then.
  Paths paths_served(Time since) const;
  void note_own_pause(Time now) { woken_at_ = now; }
  void forget(AgentId peer);

 private:
  /// From one agent to another.
  struct Route {
    std::uint64_t first = 0;
    /// The numbers below these have been passed on, and are with the peer's kernel.
    std::uint64_t passed_until = 0;
    std::uint64_t told_until = 0;
    /// The peer had no room for some. note_loss() follows once it has.
    bool has_missed = false;
    bool is_broken = false;
    std::uint64_t pause_question = 0;
    Time pause_asked_at{};
    Time used_at{};
  };

  Sighting sight(AgentId id, const wire::Bytes& ping, Time now);

  DirectPaths& paths_;
  const std::map<AgentId, Detour>& detours_;
  /// By the peer, and then by the sender.
  std::map<AgentId, std::map<AgentId, Route>> routes_;
  std::map<AgentId, wire::Bytes> farewells_;
  Time woken_at_{};
};

}  // namespace relay::detour
