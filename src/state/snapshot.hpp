// What a process keeps for itself of a resumable phase, when a commit would cost too much.
//
// A snapshot is a process's part of one container, at a stop. After a loss all go back to the
// commit, and those that have the snapshot load it. Its slices are made again, but only the updates
// for the others' keys are sent. That rests on slices that are alike each time, and on updates
// whose order does not matter. So the result counts only if all containers then have the very
// digest that they had at that stop. See journal/1872-snapshots-between-commits.md.
#pragma once

#include <cstdint>
#include <tuple>
#include <vector>

#include "state/commit_pace.hpp"
#include "state/half_done.hpp"

namespace relay::state {

/// The same in every process.
struct StopMark {
  /// Each later one on the same commit has a higher serial, or more finished slices.
  struct Id {
    /// Of the commit or sequel from which the attempt went on.
    std::uint64_t serial = 0;
    std::uint64_t slices_finished = 0;

    auto operator<=>(const Id&) const = default;
  };

  Id id;
  HalfDone half_done;
  Rank ranks = 0;
  /// As in an Attempt.
  detail::Bytes owner_rule = {};
  /// Of all kept containers, in all processes.
  std::uint64_t digest = 0;
  CommitPace::Figures pace = {};

  static auto fields(auto& self) {
    return std::tie(self.id, self.half_done, self.ranks, self.owner_rule, self.digest, self.pace);
  }
};

struct Snapshot {
  StopMark mark;
  /// This process's rank at that stop.
  Rank origin = 0;
  std::vector<detail::Bytes> shards = {};
  /// How many replays have begun with it.
  int replays = 0;
};

}  // namespace relay::state
