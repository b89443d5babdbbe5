// Which commit a restore brings back, who owns which keys from then on, and who deals out each
// shard. Rank 0 decides, from what every process says that it holds.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "state/census.hpp"
#include "state/directory.hpp"
#include "state/repair_plan.hpp"
#include "state/store.hpp"

namespace relay::state {

enum class Source : std::uint8_t {
  nothing,
  /// Of a first state that is not whole. The program must have filled its containers alike, but a
  /// value may have outlived the attempt, and be as a phase left it.
  first_values,
  memory,
  disk,
  /// Shards that no process holds any more come from the disk, which has the whole commit.
  both
};

struct RestorePlan {
  struct Task {
    /// What is on `disk` may be among the DealtShards.
    enum class From : std::uint64_t { commit, disk };

    ShardId shard = 0;
    From from = From::commit;
    Extent extent = {};  ///< If it is on disk.
  };

  /// What all are told.
  struct Choice {
    Source source = Source::nothing;
    Manifest manifest;
    /// That of the manifest, unless only its values are used.
    HalfDone half_done = {};
    /// Who owns the keys from now on, as Manifest::owners.
    Bytes owners = {};
    /// By container: about how many entries the whole job has, if that is known.
    std::vector<std::uint64_t> entries = {};
    Claim writer = 0;  ///< If any of it is on disk.
    /// For the commits of this job.
    std::uint64_t next_serial = 0;
    /// Passed on, since the processes that saw it may all be replaced.
    Manifest first_state = {};
    /// Committed phases are gone, and the program may start afresh.
    bool goes_back = false;
    /// Of a commit from memory: the directory has its phases, so it need not be written again.
    bool is_written = false;
    /// The commit is repaired and gets a sequel. Otherwise all is committed anew.
    bool keeps_commit = false;
    /// The containers stay as they were made, so only another restore can heed the weights.
    bool must_weigh_again = false;

    /// Otherwise the containers stay as they were made.
    bool has_shards() const { return source != Source::nothing && source != Source::first_values; }

    static auto fields(auto& self) {
      return std::tie(self.source, self.manifest, self.half_done, self.owners, self.entries,
                      self.writer, self.next_serial, self.first_state, self.goes_back,
                      self.is_written, self.keeps_commit, self.must_weigh_again);
    }
  };

  /// What one process is told.
  struct Orders {
    std::vector<Task> tasks;
    RepairOrders repair;

    static auto fields(auto& self) { return std::tie(self.tasks, self.repair); }
  };

  Choice choice;
  /// WrittenCommit::name, if the choice is on disk.
  std::string name;
  std::vector<Orders> by_rank;
};

/// What rank 0 knows by itself.
struct Circumstances {
  std::vector<int> node_of_rank;
  CheckpointOptions options = {};
  /// By which the containers were made, as Manifest::owners.
  Bytes owners = {};
  std::vector<int> launcher_of_rank = node_of_rank;
};

/// Takes the newest commit that is whole, in memory or in the directory. Throws Error if that
/// would undo a phase that has been confirmed, unless the program may start afresh.
RestorePlan plan_restore(std::span<const Inventory> by_rank,
                         const std::optional<Directory>& directory, const Circumstances& job);

}  // namespace relay::state
