#include "check/quorum.hpp"

namespace chaos {

Quorum::Quorum(const History& history, const Generation& generation)
    : history_(history),
      generation_(generation),
      nodes_(generation.lineup.nodes.begin(), generation.lineup.nodes.end()) {}

Nodes Quorum::nodes_of(const Ranks& ranks) const {
  Nodes nodes;
  for (const Rank rank : ranks) nodes.insert(generation_.lineup.nodes.at(rank));
  return nodes;
}

/// To exit after a refusal is not to leave in good order, or a minority would lower its own quorum.
Nodes Quorum::left_by(Seconds time) const {
  Nodes with_leavers;
  Nodes with_others;
  for (Rank rank = 0; rank < generation_.size(); ++rank) {
    const Member& member = generation_.members[rank];
    if (member.process != nullptr && member.process->killed.earliest <= time) continue;
    const bool has_left = member.process != nullptr &&
                          member.process->left_at <= time + history_.clock_skew() &&
                          member.agent_killed.latest > member.process->left_at &&
                          (member.stint == nullptr || !member.stint->refusal);
    (has_left ? with_leavers : with_others).insert(generation_.lineup.nodes[rank]);
  }
  return with_leavers - with_others;
}

bool Quorum::is_met(const Nodes& voters, const Nodes& left) const {
  const Nodes counted = nodes_ - left;
  const std::size_t votes = (voters & counted).size();
  if (2 * votes != counted.size()) return 2 * votes > counted.size();
  return counted.empty() || voters.contains(*counted.begin());
}

}  // namespace chaos
