// What each process tells rank 0 of a Store, and what that makes of it. No block is listed here:
// see census.hpp. Processes that have been through the same give the same bytes.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "state/census.hpp"
#include "state/merged_reports.hpp"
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
  /// Stands for CheckpointOptions::name.
  std::uint64_t name = 0;
  std::uint64_t large_part_bytes = 0;
};

struct Inventory {
  struct Commit {
    std::uint64_t serial = 0;
    Claim writer = no_claim;
    /// If it has one: by how much HeldCommit::origin is above its rank.
    Rank origin_offset = 0;
    std::uint8_t has_origin = 0;
    std::uint8_t is_confirmed = 0;
    std::uint16_t has_blocks = 0;
  };
  static_assert(std::has_unique_object_representations_v<Commit>);

  std::vector<Commit> commits;
  /// As in the Store. An optional would have padding, in which equal ones may differ.
  bool knows_confirmed_phases = false;
  std::uint64_t confirmed_phases = 0;
  std::vector<Claim> claims = {};
  Setup setup = {};
  /// Only of a process that holds no commit, and has been in the job from its start: every claim
  /// that its side of the job has made, on any directory.
  bool knows_all_claims = false;
  std::vector<Claim> all_claims = {};
  /// Of Store::first_state.
  std::uint64_t first_serial = 0;
  std::uint64_t lineage = 0;
  bool has_dealt_shards = false;
  std::uint16_t weight = Checkpoints::default_weight;
  /// It has entries that the restore won't replace, so no key may change its owner.
  bool needs_same_owners = false;
  DirectoryProof directory_proof = DirectoryProof::none;
  int first_generation = 0;
  /// Of the newest commit in the directory that it sees, if it can only read that. Otherwise 0.
  std::uint64_t read_only_serial = 0;
  /// It has seen the job restore from some folder of the whole directory.
  bool has_used_directory = false;

  static auto fields(auto& self) {
    return std::tie(self.commits, self.knows_confirmed_phases, self.confirmed_phases, self.claims,
                    self.setup, self.knows_all_claims, self.all_claims, self.first_serial,
                    self.lineage, self.has_dealt_shards, self.weight, self.needs_same_owners,
                    self.directory_proof, self.first_generation, self.read_only_serial,
                    self.has_used_directory);
  }
};

/// Of the process with that rank. The Store's manifests and its counts of entries go to `reports`.
Inventory take_inventory(const Store& store, const Setup& setup, Rank rank, MergedReports& reports);
/// Adds what this process's share of the census says of whether commits are whole.
void report_census(const Censuses& censuses, MergedReports& reports);

/// These throw MisuseError if two processes differ.
void require_same_setup(const Setup& own, const Setup& other, Rank rank_of_other);
void require_same_setup(std::span<const Inventory> by_rank);

struct CommitSummary {
  Manifest manifest;
  bool is_confirmed = false;
  /// Each of its shards is held, or can be rebuilt.
  bool is_whole = false;
  Claim writer = no_claim;
  /// By origin: the rank that it has now, or nobody.
  std::vector<Rank> survivors;
  /// By container: the sum of what those had.
  std::vector<std::uint64_t> survivors_entries;
  /// Ascending. Empty if it has no pieces.
  std::vector<Rank> ranks_without_blocks;
};

struct StoreSummary {
  /// The commit that a restore without a directory would bring back, if any. It is no sequel.
  const CommitSummary* newest_whole() const;

  /// By serial, the newest first.
  std::map<std::uint64_t, CommitSummary, std::greater<>> commits;
  /// No restore may go back to fewer.
  std::optional<std::uint64_t> confirmed_phases;
  /// The latest.
  Manifest first_state;
};

/// A process that lacks the Store has an empty inventory.
StoreSummary summarize(std::span<const Inventory> by_rank, const MergedReports& reports);

}  // namespace relay::state
