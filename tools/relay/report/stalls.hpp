// Finds the stalls of a run: times when processes were inside an epoch, and next to nothing moved.
#pragma once

#include "report/stats.hpp"

namespace relay::tool {

struct Stall {
  double at_s = 0;
  double seconds = 0;
  /// Those that were away for half of it or more, in ascending order.
  std::vector<int> absent_ranks;
  /// A generation failed during it.
  bool has_failure = false;
};

/// In the order of time.
std::vector<Stall> find_stalls(const Stats& stats);

}  // namespace relay::tool
