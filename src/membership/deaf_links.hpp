// What an agent remembers of its processes' deaf links, from one generation to the next. Only
// links over UCX go deaf, since those over TCP dial again.
//
// One deaf connection may be chance, and the new ones of a regroup mend it. If the same two nodes
// have another before the job has made any progress, then the path between them is at fault,
// though the agents' small messages get through, and the job would fail for ever unless one goes.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "os/clock.hpp"
#include "roster/roster.hpp"

namespace relay {

class DeafLinks {
 public:
  /// A process here has a silent link with one of that agent's.
  void note_silence(AgentId peer, Time now) { silent_at_[peer] = now; }
  /// The job gets on in spite of the failures so far.
  void note_progress() { silent_in_.clear(); }
  /// Call once in each generation, as it fails. Returns the agents whose links keep failing: all
  /// that are silent, if any has been silent before, since the node that has the most should be the
  /// one to go.
  std::vector<AgentId> judge(int generation, Time now);

  /// Another node has gone on no evidence but a link with this one, so it may have been the wrong
  /// one.
  void note_doubtful_blame(int generation) { blamed_in_ = generation; }
  /// If so, this node goes first where a further dead link may be either end's fault, or it might
  /// cost the job every other in turn.
  bool is_under_suspicion(int generation) const;

 private:
  std::map<AgentId, Time> silent_at_;
  /// The last generation that failed while a link with that agent was silent.
  std::map<AgentId, int> silent_in_;
  std::map<AgentId, int> failures_in_a_row_;
  std::optional<int> blamed_in_;
};

}  // namespace relay
