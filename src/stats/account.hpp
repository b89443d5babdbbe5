// One process's figures for RELAY_STATS. They do not grow as a run goes on.
#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "stats/timeline.hpp"

namespace relay::insight {

/// What a process sent to one neighbour, over all conveyors and hops.
struct Flow {
  Rank launch_rank = 0;
  /// Items and tags, before packing.
  std::uint64_t bytes = 0;
  Microseconds full = 0;
};

/// A long time inside an epoch without a call of advance().
struct Absence {
  Microseconds start = 0;
  Microseconds length = 0;
};

/// Of absences, or of what is derived from them.
template <typename Entry>
void keep_longest(std::vector<Entry>& absences, std::size_t count) {
  std::ranges::stable_sort(absences, std::greater{}, &Absence::length);
  absences.resize(std::min(absences.size(), count));
}

struct Account {
  static constexpr std::size_t max_absences = 8;
  static constexpr std::size_t max_incidents = 16;

  Timeline timeline;
  std::vector<Flow> flows;
  /// The longest.
  std::vector<Absence> absences;
  /// The latest.
  std::vector<Incident> incidents;
};

}  // namespace relay::insight
