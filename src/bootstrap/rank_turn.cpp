#include "bootstrap/rank_turn.hpp"

#include <algorithm>
#include <limits>
#include <set>

namespace relay::bootstrap {

std::vector<Rank> ranks_ahead(const std::vector<RankTurn>& by_rank) {
  const auto has_no_past = [](const RankTurn& turn) {
    return turn.left_behind.empty() && turn.missed_jobs == 0;
  };
  if (std::ranges::all_of(by_rank, has_no_past)) return {};

  std::set<std::uint64_t> marks;
  std::set<std::uint64_t> commands;
  std::uint32_t fewest_missed = std::numeric_limits<std::uint32_t>::max();
  for (const RankTurn& turn : by_rank) {
    if (turn.marks.empty()) continue;
    marks.insert(turn.marks.begin(), turn.marks.end());
    commands.insert(turn.marks.front());
    fewest_missed = std::min(fewest_missed, turn.missed_jobs);
  }
  const auto is_current = [&](std::uint64_t mark) { return marks.contains(mark); };
  std::vector<Rank> ahead;
  for (Rank rank = 0; rank < std::ssize(by_rank); ++rank) {
    const RankTurn& turn = by_rank[rank];
    // Ranks with one command are in step again, in whatever way each one's last program ended.
    const bool has_missed_more = commands.size() > 1 && turn.missed_jobs > fewest_missed;
    if (has_missed_more || std::ranges::any_of(turn.left_behind, is_current)) ahead.push_back(rank);
  }
  return ahead;
}

}  // namespace relay::bootstrap
