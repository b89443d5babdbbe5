// Where a rank stands in its shell's loop, under srun, mpirun or mpiexec. All the programs of one
// step have one name, and the ranks of one job may run different commands. So it is only a program
// that started and never got into a job that shows a rank to be ahead of the others.
#pragma once

#include <algorithm>
#include <cstdint>
#include <set>
#include <tuple>
#include <vector>

#include "relay/base/rank.hpp"

namespace relay::bootstrap {

/// Fingerprints of commands. There are none if the job has a name.
struct RankTurn {
  std::uint64_t command = 0;
  /// The other commands of this rank that have missed their jobs since it was last in one.
  std::vector<std::uint64_t> left_behind;

  static auto fields(auto& self) { return std::tie(self.command, self.left_behind); }
};

/// Those that have gone on from a command that another is still at, ascending.
inline std::vector<Rank> ranks_ahead(const std::vector<RankTurn>& by_rank) {
  std::set<std::uint64_t> commands;
  for (const RankTurn& turn : by_rank) commands.insert(turn.command);
  const auto is_current = [&](std::uint64_t command) { return commands.contains(command); };
  std::vector<Rank> ahead;
  for (Rank rank = 0; rank < std::ssize(by_rank); ++rank) {
    if (std::ranges::any_of(by_rank[rank].left_behind, is_current)) ahead.push_back(rank);
  }
  return ahead;
}

}  // namespace relay::bootstrap
