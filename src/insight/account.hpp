// One process's contribution to the statistics file. It does not grow as a run goes on.
#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "insight/timeline.hpp"

namespace relay::insight {

/// What a process sent to one neighbour, over all conveyors and hops.
struct Flow {
  Rank launch_rank = 0;
  /// Items and tags, before packing.
  std::uint64_t bytes = 0;
  Microseconds full = 0;

  static auto fields(auto& self) { return std::tie(self.launch_rank, self.bytes, self.full); }
};

/// A long time inside an epoch without a call of advance().
struct Absence {
  Rank launch_rank = 0;
  Microseconds start = 0;
  Microseconds length = 0;

  static auto fields(auto& self) { return std::tie(self.launch_rank, self.start, self.length); }
};

inline void keep_longest(std::vector<Absence>& absences, std::size_t count) {
  std::ranges::stable_sort(absences, std::greater{}, &Absence::length);
  absences.resize(std::min(absences.size(), count));
}

struct Account {
  static constexpr std::size_t max_absences = 8;
  static constexpr std::size_t max_incidents = 16;

  std::uint64_t incarnation = 0;
  Timeline timeline;
  std::vector<Flow> flows;
  /// The longest.
  std::vector<Absence> absences;
  /// The latest.
  std::vector<Incident> incidents;

  static auto fields(auto& self) {
    return std::tie(self.incarnation, self.timeline, self.flows, self.absences, self.incidents);
  }
};

}  // namespace relay::insight
