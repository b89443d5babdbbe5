// Gets a farewell to all the agents of a sparse mesh, without a call from the leaver to each.
//
// The leaver hands its last words to the lowest agent that is still there. That passes them on,
// many in one message, and gives a receipt once the kernels have them. The leaver itself tells
// those that were missed. Without a receipt it asks more and more others, and in the end itself.
// So, as in a whole mesh, an agent ends only once every other has its farewell.
#pragma once

#include <map>
#include <set>

#include "membership/mesh.hpp"

namespace relay {

class FarewellRelay {
 public:
  /// `mesh` must outlive this.
  explicit FarewellRelay(Mesh& mesh) : mesh_(mesh) {}

  // As a leaver.

  /// Nobody waits for those of the mesh's members that are `lost`.
  void leave(LastWords words, AgentSet lost, Time now);
  void hear(AgentId from, const FarewellReceipt& receipt);
  /// Once it has come: the agents that this one has to tell itself, before the next step.
  const std::optional<std::set<AgentId>>& missed() const { return missed_; }

  // For others.

  void take(LastWords words, Time now);

  /// Sends that agent what it may have missed.
  void repeat_to(AgentId peer, Time now);
  void step(Time now);
  Time deadline() const { return deadline_; }

 private:
  struct Round {
    std::vector<AgentId> authors;
    /// Those whose kernels are not known to have it.
    std::vector<AgentId> missed;
  };

  bool can_relay(AgentId peer) const;
  void ask_more(Time now);
  void await_receipt(Time now);
  void start_round(Time now);
  void follow_round(Time now);
  void tell(const std::vector<AgentId>& peers, const std::vector<AgentId>& authors, Time now);

  Mesh& mesh_;
  Time deadline_ = never;

  std::optional<LastWords> own_;
  AgentSet lost_;
  Time left_at_{};
  std::set<AgentId> asked_;
  Time receipt_due_{};
  std::optional<std::set<AgentId>> missed_;
  bool has_told_the_missed_ = false;

  /// All that it was ever handed, and those of them that have yet to be passed on.
  std::map<AgentId, LastWords> words_;
  std::set<AgentId> waiting_;
  Time taken_at_{};
  Time next_round_{};
  std::optional<Round> round_;
};

}  // namespace relay
