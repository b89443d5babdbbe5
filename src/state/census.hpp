// Who holds what of each commit, as rank 0 learns it from all processes.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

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

/// A Store without the bytes.
struct Inventory {
  struct Row {
    Stripe stripe;
    std::uint32_t row = 0;

    static auto fields(auto& self) { return std::tie(self.stripe, self.row); }
  };

  struct Commit {
    Manifest manifest;
    Rank origin = 0;
    std::vector<ShardId> shards;
    bool is_confirmed = false;
    Claim writer = no_claim;
    std::vector<Row> parities = {};
    std::vector<std::uint64_t> entries = {};

    static auto fields(auto& self) {
      return std::tie(self.manifest, self.origin, self.shards, self.is_confirmed, self.writer,
                      self.parities, self.entries);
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
    return std::tie(self.commits, self.confirmed_phases, self.claims, self.setup,
                    self.knows_all_claims, self.all_claims, self.first_state, self.lineage,
                    self.dealt_serial, self.dealt_writer, self.dealt_shards, self.weight,
                    self.needs_same_owners, self.directory_proof, self.first_generation,
                    self.read_only_serial, self.has_used_directory);
  }
};

Inventory take_inventory(const Store& store, const Setup& setup);

/// These throw MisuseError if two processes differ.
void require_same_setup(const Setup& own, const Setup& other, Rank rank_of_other);
void require_same_setup(std::span<const Inventory> by_rank);

/// No restore may go back to fewer phases.
std::optional<std::uint64_t> most_confirmed(std::span<const Inventory> by_rank);
Manifest latest_first_state(std::span<const Inventory> by_rank);

constexpr Rank nobody = -1;

struct Census {
  Manifest manifest;
  bool is_confirmed = false;
  Claim writer = no_claim;
  /// By origin: the rank that it has now, or nobody.
  std::vector<Rank> survivors;
  /// By container: the sum of what those had.
  std::vector<std::uint64_t> survivors_entries;
  /// By shard.
  std::vector<std::vector<Rank>> shard_holders;
  std::map<BlockId, std::vector<Rank>> parity_holders;
  /// By name: those whose members are all held or can be rebuilt.
  std::map<ShardId, Stripe> stripes;
  /// By shard: whether it is a member of one of those.
  std::vector<bool> is_in_stripe;

  std::span<const Rank> holders_of(const BlockId& block) const;
  bool has(ShardId shard) const { return !shard_holders[shard].empty() || is_in_stripe[shard]; }
  bool is_whole() const;
};

/// By serial, the newest first.
using Censuses = std::map<std::uint64_t, Census, std::greater<>>;

Censuses take_census(std::span<const Inventory> by_rank);

/// The commit that a restore without a directory would bring back, if any. It is no sequel.
const Census* newest_whole(const Censuses& censuses, std::optional<std::uint64_t> confirmed);

}  // namespace relay::state
