// Which commit a restore brings back, and who deals out each of its shards. Rank 0 decides, from
// what every process says that it holds.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "state/directory.hpp"
#include "state/store.hpp"

namespace relay::state {

/// What decides the steps of a commit, and so must be the same in every process.
struct Setup {
  std::uint64_t label = 0;
  /// Stands for the places of the containers that are kept, among all that were made.
  std::uint64_t places = 0;
  int copies = 0;
  std::uint16_t has_directory = 0;
  std::uint16_t may_start_afresh = 0;
};

/// A Store without the bytes.
struct Inventory {
  struct Commit {
    Manifest manifest;
    Rank origin = 0;
    std::vector<ShardId> shards;
    std::vector<Salvage> salvaged;
    bool is_confirmed = false;
    Claim writer = no_claim;

    bool has_salvaged(Rank part) const {
      return std::ranges::count(salvaged, part, &Salvage::origin) > 0;
    }

    static auto fields(auto& self) {
      return std::tie(self.manifest, self.origin, self.shards, self.salvaged, self.is_confirmed,
                      self.writer);
    }
  };

  std::vector<Commit> commits;
  std::optional<std::uint64_t> confirmed_phases;
  std::vector<Claim> claims = {};
  Setup setup = {};
  /// Only of a process that holds no commit, and has been in the job from its start: every claim
  /// that its side of the job has made, on any directory.
  bool knows_all_claims = false;
  std::vector<Claim> all_claims = {};
  Manifest first_state = {};
  std::uint64_t lineage = 0;
  /// See DealtShards.
  std::uint64_t dealt_serial = 0;
  Claim dealt_writer = no_claim;
  std::vector<ShardId> dealt_shards = {};

  static auto fields(auto& self) {
    return std::tie(self.commits, self.confirmed_phases, self.claims, self.setup,
                    self.knows_all_claims, self.all_claims, self.first_state, self.lineage,
                    self.dealt_serial, self.dealt_writer, self.dealt_shards);
  }
};

Inventory take_inventory(const Store& store, const Setup& setup);

/// Throws MisuseError if two processes differ.
void require_same_setup(std::span<const Inventory> by_rank);

/// No restore may go back to fewer phases.
std::optional<std::uint64_t> most_confirmed(std::span<const Inventory> by_rank);
Manifest latest_first_state(std::span<const Inventory> by_rank);

struct WholeCommit {
  Manifest manifest;
  bool is_confirmed = false;
};

/// The one that a restore without a directory would bring back.
std::optional<WholeCommit> newest_in_memory(std::span<const Inventory> by_rank);

enum class Source : std::uint8_t {
  nothing,
  /// Of a first state that is not whole. The program has made its containers again, but a value may
  /// have outlived the attempt, and be as a phase left it.
  first_values,
  memory,
  disk,
  /// Shards that no process holds any more come from the disk, which has the whole commit.
  both
};

struct RestorePlan {
  struct Task {
    ShardId shard = 0;
    /// Or among the DealtShards.
    std::uint64_t is_on_disk = 0;
    Extent extent = {};  ///< If so.
  };

  /// What all are told.
  struct Choice {
    Source source = Source::nothing;
    Manifest manifest;
    Claim writer = 0;  ///< If any of it is on disk.
    /// For the commits of this job.
    std::uint64_t next_serial = 0;
    /// Passed on, since the processes that saw it may all be replaced.
    Manifest first_state = {};
    /// 0 if no process has one yet.
    std::uint64_t lineage = 0;
    /// Committed phases are gone, and the program may start afresh.
    bool goes_back = false;
    /// Of a commit from memory: the directory has its phases, so it need not be written again.
    bool is_written = false;

    static auto fields(auto& self) {
      return std::tie(self.source, self.manifest, self.writer, self.next_serial, self.first_state,
                      self.lineage, self.goes_back, self.is_written);
    }
  };

  Choice choice;
  std::vector<std::vector<Task>> tasks_by_rank;
  /// The copies of the shards that had that rank, where the job has its old size.
  std::vector<std::vector<Copy>> copies_by_rank;
};

/// Takes the newest commit that is whole, in memory or in the directory. Throws Error if that
/// would undo a phase that has been confirmed, unless the program may start afresh.
RestorePlan plan_restore(std::span<const Inventory> by_rank,
                         const std::optional<Directory>& directory, bool may_start_afresh);

}  // namespace relay::state
