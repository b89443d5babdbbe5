// Which commit a restore brings back, and who owns which keys from then on. Rank 0 decides, from a
// summary of what the processes hold.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "state/directory.hpp"
#include "state/inventory.hpp"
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
    /// If there is nothing to restore, and all have told what their containers hold.
    std::optional<FirstContents> first_contents = {};
    /// Committed phases are gone, and the program may start afresh.
    bool goes_back = false;
    /// Of a commit from memory: the directory has its phases, so it need not be written again.
    bool is_written = false;
    /// If it restores redundancy, the commit gets a sequel. Otherwise all is committed anew.
    RepairTerms repair = {};
    /// Of a commit on disk: some process may hold shards of it, which need not be read.
    bool is_partly_held = false;
    /// The containers stay as they were made, so only another restore can heed the weights.
    bool must_weigh_again = false;

    bool keeps_commit() const { return repair.restores_redundancy; }
    bool uses_memory() const { return source == Source::memory || source == Source::both; }
    bool uses_disk() const { return source == Source::disk || source == Source::both; }
    /// Otherwise the containers stay as they were made.
    bool has_shards() const { return source != Source::nothing && source != Source::first_values; }

    static auto fields(auto& self) {
      return std::tie(self.source, self.manifest, self.half_done, self.owners, self.entries,
                      self.writer, self.next_serial, self.first_state, self.first_contents,
                      self.goes_back, self.is_written, self.repair, self.is_partly_held,
                      self.must_weigh_again);
    }
  };

  Choice choice;
  /// If the choice uses the disk.
  WrittenCommit written = {};
};

/// What rank 0 knows by itself.
struct Circumstances {
  CheckpointOptions options = {};
  /// By which the containers were made, as Manifest::owners.
  Bytes owners = {};
  /// As FailureDomains::count().
  int nodes = 1;
};

/// Takes the newest commit that is whole, in memory or in the directory. Throws Error if that
/// would undo a phase that has been confirmed, unless the program may start afresh.
RestorePlan plan_restore(std::span<const Inventory> by_rank, const StoreSummary& store,
                         const std::optional<Directory>& directory, const Circumstances& job);

/// A shard that a process deals out from the directory, or from its DealtShards.
struct Reading {
  ShardId shard = 0;
  Extent extent = {};
};

/// What one process knows of the shards of a commit on disk.
struct ShardsAtHand {
  /// Those in its share of the census.
  std::vector<ShardId> in_memory;
  /// Among its DealtShards.
  std::vector<ShardId> dealt;

  static auto fields(auto& self) { return std::tie(self.in_memory, self.dealt); }
};

/// By rank. A shard on disk is what its copies were. Only those that nobody holds are read, so that
/// damage to the others costs nothing.
std::vector<std::vector<Reading>> plan_readings(const WrittenCommit& commit,
                                                std::span<const ShardsAtHand> by_rank);

/// Which of so many takes that shard. They get runs, so that a file has few readers. Containers
/// differ in size, so each is shared out.
std::size_t spread_shard(const Manifest& manifest, ShardId shard, std::size_t takers);

}  // namespace relay::state
