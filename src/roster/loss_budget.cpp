#include "roster/loss_budget.hpp"

#include <algorithm>
#include <unordered_set>

#include "roster/ledger.hpp"
#include "roster/shared_roster.hpp"

namespace relay {
namespace {

int count_nodes(const Roster& roster, const RankSet& ranks) {
  std::unordered_set<std::uint64_t> nodes;
  for (const Rank rank : ranks.ranks()) nodes.insert(roster.members[rank].node_key);
  return static_cast<int>(nodes.size());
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
  // In so small a job, copies share nodes.
  const bool is_small = roster.shape().node_count() <= spare_nodes_;
  for (const Rank rank : lost.ranks())
    spare_nodes_ -= counted_.insert(roster.members[rank].node_key).second ? 1 : 0;
  if (is_small || spare_nodes_ < 0) *this = LossBudget{0};
}

template void LossBudget::note_losses(const Roster&, const RankSet&);
template void LossBudget::note_losses(const SharedRoster&, const RankSet&);

}  // namespace relay
