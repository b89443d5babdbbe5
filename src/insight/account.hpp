// One process's contribution to the statistics file. Its figures do not grow as a run goes on.
#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <vector>

#include "insight/timeline.hpp"
#include "membership/roster.hpp"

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

/// Every process that has been a member since some generation, in the order of admission.
struct PastMembers {
  int since = 0;
  /// How many of them that generation had.
  int first_size = 0;
  std::vector<Member> members;

  bool is_well_formed() const {
    return since >= 0 && first_size > 0 && first_size <= std::ssize(members);
  }
  /// If there is none, every member has seen that generation for itself.
  bool has_newcomers() const { return std::ssize(members) > first_size; }

  static auto fields(auto& self) { return std::tie(self.since, self.first_size, self.members); }
};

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
  /// A few accounts have this, for a writer that has joined since the launch.
  std::optional<PastMembers> past;

  static auto fields(auto& self) {
    return std::tie(self.incarnation, self.timeline, self.flows, self.absences, self.incidents,
                    self.past);
  }
};

}  // namespace relay::insight
