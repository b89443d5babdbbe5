// Finds a split whole, in a mesh where each agent watches only a few.
//
// A silent neighbour may be one of many, and their clocks must start now, or the news would take a
// second timeout. So its watcher asks the hubs, which then watch everyone. If no hub says that it
// does, they are paused or on the other side, and the watcher calls and watches everyone itself.
#pragma once

#include <set>

#include "membership/mesh.hpp"

namespace relay {

class Survey {
 public:
  /// `mesh` must outlive this.
  explicit Survey(Mesh& mesh) : mesh_(mesh) {}

  /// Returns whether the message was for this.
  bool hear(AgentId from, const PeerMessage::Body& message, Time now);
  /// Sends that agent what it may have missed.
  void repeat_to(AgentId peer, Time now);
  void step(Time now);
  Time deadline() const {
    return std::min(answer_due_, mesh_.has_suspect() ? next_request_ : never);
  }

 private:
  void ask_the_hubs(Time now);
  void watch_everyone(Time now);

  Mesh& mesh_;
  /// One request at a time, so that none pile up in front of a paused hub.
  std::set<AgentId> asked_;
  Time answer_due_ = never;
  Time next_request_{};
  Time next_survey_{};
};

}  // namespace relay
