// Which losses a commit with so many copies is sure to outlive. docs/state.md has the promise.
#pragma once

#include <set>

#include "roster/roster.hpp"

namespace relay {

/// `spare_nodes` is as in RecoveryFlags. The `holders` are left, and had their share of the copies.
bool is_within_budget(const Roster& roster, const RankSet& lost, const RankSet& holders,
                      int spare_nodes);

/// What is left of one commit's copies, from one generation to the next.
class LossBudget {
 public:
  explicit LossBudget(int copies) : spare_nodes_(copies) {}

  template <typename AnyRoster>
  void note_losses(const AnyRoster& roster, const RankSet& lost);
  int spare_nodes() const { return spare_nodes_; }

 private:
  int spare_nodes_;
  std::set<std::uint64_t> counted_;
};

}  // namespace relay
