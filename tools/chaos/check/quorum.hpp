// The contract's rule of quorum, for one generation: more than half of its nodes, or half with the
// lowest. But of two, one on probation loses the tie, since every client has a Checkpoints.
// Ranks and nodes are those of that generation.
#pragma once

#include "check/history.hpp"

namespace chaos {

/// The seats of an interim: veterans that were lost before it was formed, never joined it, and are
/// in every list of it.
Ranks find_seats(const History& history, const Generation& generation);

class Quorum {
 public:
  Quorum(const History& history, const Generation& generation);

  const Nodes& nodes() const { return nodes_; }
  Nodes nodes_of(const Ranks& ranks) const;
  /// Those with no member running by then, of whose members at least one had left in good order.
  Nodes left_by(Seconds time) const;

  /// The nodes in `left` neither vote nor count.
  bool is_met(const Nodes& voters, const Nodes& left = {}) const;

 private:
  const History& history_;
  const Generation& generation_;
  Nodes nodes_;
  /// It wins a tie in place of the lowest.
  std::optional<int> preferred_;
};

}  // namespace chaos
