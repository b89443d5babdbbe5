// What an agent remembers of its processes' deaf links, from one generation to the next.
//
// One deaf connection may be chance, and the new ones of a regroup mend it. If the same two nodes
// have another, then the path between them is at fault, though the agents' small messages get
// through, and the job would fail for ever unless one of them goes. Congestion starves some
// connections too, but it lets a large packet through now and then, which such a path never does.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "os/clock.hpp"
#include "roster/roster.hpp"

namespace relay {

class DeafLinks {
 public:
  /// A process here has a silent link with one of that agent's.
  void note_silence(AgentId peer, Time now, bool is_full_packet = false);
  /// One has carried a large packet in this generation. Only a full one makes up for a full one.
  void note_proof(AgentId peer, bool is_full_packet = false);
  /// Call once in each generation, as it fails. Returns the agents whose links count as dead: all
  /// that are silent and unproven, if any has been silent before, since the node that has the most
  /// should be the one to go.
  std::vector<AgentId> judge(int generation, Time now);

  /// Another node has gone on no evidence but a link with this one, so it may have been the wrong
  /// one.
  void note_doubtful_blame(int generation) { blamed_in_ = generation; }
  /// If so, this node goes first where a further dead link may be either end's fault, or it might
  /// cost the job every other in turn.
  bool is_under_suspicion(int generation) const;

 private:
  std::map<AgentId, Time> silent_at_;
  std::set<AgentId> proven_;
  std::map<AgentId, Time> full_packet_waited_at_;
  std::set<AgentId> proven_in_full_;
  /// The last generation that failed while a link with that agent was silent.
  std::map<AgentId, int> silent_in_;
  std::optional<int> blamed_in_;
};

}  // namespace relay
