#include "roster/loss_budget.hpp"

#include <algorithm>
#include <functional>
#include <string>

#include "roster/ledger.hpp"
#include "roster/shared_roster.hpp"

namespace relay {
namespace {

std::uint64_t machine_of(const Member& member) {
  return std::hash<std::string>{}(member.host) ^ member.kernel_key;
}

/// No two copies share both a kernel and a host name, so each such pair counts as a node, unless
/// the job has only one. Copies may share a kernel, if a job had too few when they were placed.
template <typename AnyRoster>
std::set<std::uint64_t> nodes_of(const AnyRoster& roster, const RankSet& ranks) {
  bool spans_machines = false;
  for (Rank rank = 1; rank < roster.size() && !spans_machines; ++rank) {
    spans_machines = machine_of(roster.members[rank]) != machine_of(roster.members[0]);
  }
  std::set<std::uint64_t> nodes;
  for (const Rank rank : ranks.ranks()) {
    const Member& member = roster.members[rank];
    nodes.insert(spans_machines ? machine_of(member) : member.node_key);
  }
  return nodes;
}

int count_nodes(const Roster& roster, const RankSet& ranks) {
  return static_cast<int>(nodes_of(roster, ranks).size());
}

}  // namespace

bool is_within_budget(const Roster& roster, const RankSet& lost, const RankSet& holders,
                      int spare_nodes) {
  if (holders.empty()) return false;
  if (lost.count() <= spare_nodes) return true;
  const int nodes = count_nodes(roster, lost);
  return nodes <= spare_nodes && nodes < count_nodes(roster, lost | holders);
}

template <typename AnyRoster>
void LossBudget::note_losses(const AnyRoster& roster, const RankSet& lost) {
  if (lost.empty() || spare_nodes_ == RecoveryFlags::any_number) return;
  RankSet all;
  for (Rank rank = 0; rank < roster.size(); ++rank) all.insert(rank);
  // In so small a job, copies share nodes.
  const bool is_small = std::ssize(nodes_of(roster, all)) <= spare_nodes_;
  for (const std::uint64_t node : nodes_of(roster, lost))
    spare_nodes_ -= counted_.insert(node).second ? 1 : 0;
  if (is_small || spare_nodes_ < 0) *this = LossBudget{0};
}

template void LossBudget::note_losses(const Roster&, const RankSet&);
template void LossBudget::note_losses(const SharedRoster&, const RankSet&);

}  // namespace relay
