// The contract's rule of quorum, for one generation: more than half of its nodes, or half with the
// lowest. Ranks and nodes are those of that generation.
#pragma once

#include "check/history.hpp"

namespace chaos {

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
};

}  // namespace chaos
