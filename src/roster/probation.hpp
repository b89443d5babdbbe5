// Which members have yet to show that they work, and which applicants have failed to. It is part of
// the roster, so all agree on it. See journal/1000-newcomers-are-on-probation.md.
#pragma once

#include <tuple>
#include <vector>

#include "roster/rank_set.hpp"

namespace relay {

/// A new host is on probation until the job has made progress with it, and in a job without
/// checkpoints for one generation at the most. A
/// replacement on an old host is not, since it may die of the work that killed the last. Ranks are
/// those that programs see.
struct Probation {
  /// After so many, new hosts wait.
  static constexpr int most_failed_admissions = 3;

  struct Record {
    Rank launch_rank = 0;
    int failures = 0;

    bool operator==(const Record&) const = default;
    static auto fields(auto& self) { return std::tie(self.launch_rank, self.failures); }
  };

  RankSet ranks;
  /// The launch ranks whose last processes were lost on probation.
  std::vector<Record> records;
  /// The regroups since the last progress that only dropped newcomers.
  int failed_admissions = 0;
  /// The regroup that led here was one of those.
  bool follows_a_failure = false;

  int failures_of(Rank launch_rank) const;
  /// Whether that loss leaves a job of that size with all the members that had made progress.
  bool covers(const RankSet& lost, int size) const {
    return !lost.empty() && ranks.includes(lost) && ranks.count() < size;
  }
  void note_failure(Rank launch_rank);
  void note_success(Rank launch_rank);
  bool fits(int size, int generation) const;

  bool operator==(const Probation&) const = default;
  static auto fields(auto& self) {
    return std::tie(self.ranks, self.records, self.failed_admissions, self.follows_a_failure);
  }
};

}  // namespace relay
