// Where a rank stands in its shell's loop, under srun, mpirun or mpiexec. All the programs of one
// step have one name, and the ranks of one job may run different commands. So it is only a program
// that started and never got into a job that shows a rank to be ahead of the others.
#pragma once

#include <cstdint>
#include <tuple>
#include <vector>

#include "relay/base/rank.hpp"

namespace relay::bootstrap {

struct RankTurn {
  /// Fingerprints: of the command, and then of that with each thing that may pass it a sample.
  std::vector<std::uint64_t> marks;
  /// Those that this rank's programs had that never got into a job, and that this one has not.
  std::vector<std::uint64_t> left_behind;
  /// How many other commands were killed before they joined, or could not, since its last job.
  std::uint32_t missed_jobs = 0;

  static auto fields(auto& self) {
    return std::tie(self.marks, self.left_behind, self.missed_jobs);
  }
};

/// Those that have gone on from a job that others are still at, ascending.
std::vector<Rank> ranks_ahead(const std::vector<RankTurn>& by_rank);

}  // namespace relay::bootstrap
