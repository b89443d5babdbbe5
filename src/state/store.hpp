// What a commit is made of, and what one process holds of it.
#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <exception>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <type_traits>
#include <vector>

#include "relay/base/rank.hpp"
#include "relay/state/checkpoints.hpp"
#include "relay/updates/detail/encoding.hpp"
#include "roster/rank_set.hpp"
#include "state/chain.hpp"
#include "state/claim.hpp"
#include "state/commit_pace.hpp"
#include "state/frozen_bytes.hpp"
#include "state/half_done.hpp"
#include "state/snapshot.hpp"
#include "state/spare_buffers.hpp"
#include "state/stripe.hpp"

namespace relay {
class State;
}

namespace relay::state {

using detail::Bytes;

/// A process saves its share of each piece as this many shards, whose copies go to as many
/// processes. So a commit uses all of a node's gateways, and many serve a loss.
constexpr std::size_t shards_per_part = 16;

/// One that was made after the restore: see later_containers.hpp.
struct LaterContainer {
  /// As in its StoredType, and its KeptPart.
  std::string description;
  std::string operation;
  std::string given_name;
  std::uint64_t label = 0;
  bool is_destroyed = false;
  /// A restore fills it. That is so unless it is destroyed, but for a commit of slices, where it
  /// says whether the phase's start has it.
  bool is_restored = false;

  static auto fields(auto& self) {
    return std::tie(self.description, self.operation, self.given_name, self.label,
                    self.is_destroyed, self.is_restored);
  }
};

/// Of run() or run_resumable(), or their like in Python.
struct Call {
  /// It runs no phase from this one on.
  std::uint64_t end = 0;
  bool is_resumable = false;
  /// Another call with the same end may then follow.
  bool may_break_off = false;
};

/// Of the call that has committed the last phase. The end is 0 if a retry can't know it by that.
struct CallRecord {
  std::uint64_t end = 0;
  bool is_resumable = false;
};

static_assert(std::has_unique_object_representations_v<Piece> &&
              std::has_unique_object_representations_v<WitnessSlice>);

/// The same in every process, byte for byte. A plain struct is encoded whole, so one with padding
/// must be taken apart in fields().
struct Manifest {
  /// Later commits have higher ones, whether or not the earlier were done.
  std::uint64_t serial = 0;
  /// How many phases it covers. What a restore commits has the number that it found.
  std::uint64_t phases = 0;
  /// The size of the job that made it.
  Rank ranks = 0;
  std::uint64_t containers = 0;
  std::uint64_t label = 0;
  Bytes values;
  /// What it has of the phase that comes next.
  HalfDone half_done;
  /// The PartitionMap of the job that made it: see owners.hpp. It is not written to disk.
  Bytes owners = {};
  /// A restore that keeps a commit adds a sequel, which has that one's serial here. A sequel has
  /// the ranks and the owners of the new job, and no shards.
  std::uint64_t sequel_of = 0;
  /// Of what the containers held in the first state. It is not written to disk.
  std::uint64_t first_digest = 0;
  /// The program had put something into them. Nor is this written.
  bool was_filled = false;
  /// The program's own labels, by container. A file of an earlier release may lack these two.
  std::vector<std::uint64_t> names = {};
  /// Of the values, and then of each container: see StoredType.
  std::vector<std::string> operations = {};
  /// By value of the program's own. A file may lack these too.
  std::vector<std::string> value_names = {};
  /// The chains of the containers, in turn. One that is empty in the whole job has none.
  std::vector<Piece> pieces = {};
  /// It is of formats 1 to 4, whose shards are plain bytes and not sections.
  bool is_plain = false;
  /// The last of the containers. The label does not stand for these.
  std::vector<LaterContainer> later = {};
  /// On how many its pieces were placed. It is not written to disk.
  int nodes = 0;
  CallRecord call = {};

  static auto fields(auto& self) {
    return std::tie(self.serial, self.phases, self.ranks, self.containers, self.label, self.values,
                    self.half_done, self.owners, self.sequel_of, self.first_digest, self.was_filled,
                    self.names, self.operations, self.value_names, self.pieces, self.is_plain,
                    self.later, self.nodes, self.call.end, self.call.is_resumable);
  }

  /// Its place among the containers.
  std::uint64_t receipts() const { return containers - later.size() - 1; }
  bool is_sequel() const { return sequel_of != 0; }

  /// The state as the program made it. A new job makes its own, and discards any on disk.
  bool is_untouched() const { return phases == 0 && half_done.empty(); }
  bool is_worth_writing() const { return !is_untouched() || was_filled; }

  std::uint64_t shards_per_rank() const { return pieces.size() * shards_per_part; }
  std::uint64_t shard_count() const { return ranks * shards_per_rank(); }
  Rank origin_of(ShardId shard) const { return static_cast<Rank>(shard / shards_per_rank()); }
  std::size_t piece_of(ShardId shard) const { return shard / shards_per_part % pieces.size(); }
  std::size_t container_of(ShardId shard) const { return pieces[piece_of(shard)].container; }
  ShardId first_shard(Rank origin, std::size_t piece) const {
    return origin * shards_per_rank() + piece * shards_per_part;
  }
};

/// What the containers held in the first state: see Manifest.
struct FirstContents {
  std::uint64_t digest = 0;
  /// Only a job with a directory looks.
  bool is_filled = false;
  /// An array always has some.
  bool has_entries = true;

  static auto fields(auto& self) { return std::tie(self.digest, self.is_filled, self.has_entries); }
};

struct Parity {
  Stripe stripe;
  FrozenBytes bytes;
};

constexpr Rank no_origin = -1;

struct HeldCommit {
  Manifest manifest;
  /// This process's rank in the job that made the commit, or no_origin if it has only inherited.
  Rank origin = 0;
  /// Its own and others'. Each that is here is whole.
  std::map<ShardId, FrozenBytes> shards = {};
  std::map<BlockId, Parity> parities = {};
  /// It was done for this process, so the program may have gone on from it.
  bool is_confirmed = false;
  /// With the serial, it names the commit's folder, if there is one.
  Claim writer = no_claim;
  /// By container: how many this process had.
  std::vector<std::uint64_t> entries = {};
  /// By piece: this process's share of Piece::plain_bytes.
  std::vector<std::uint64_t> plain_bytes = {};
  /// Of a resumable phase that has gone on from it.
  std::optional<Snapshot> snapshot = {};
  /// By shard: the name of the stripe that it was sent to. All its holders know that, even if the
  /// stripe is gone, since it says who counts the shard: see census.hpp.
  std::map<ShardId, ShardId> stripe_of = {};

  bool has_blocks() const { return !shards.empty() || !parities.empty(); }
};

/// Shards of the directory's commit, which a restore has dealt out and cut anew. What it made of
/// them does not mix with the files, so only these can stand in for one that is damaged later.
struct DealtShards {
  /// They name the commit's folder.
  std::uint64_t serial = 0;
  Claim writer = no_claim;
  std::map<ShardId, FrozenBytes> shards = {};
};

/// A hash table as this process last saved it.
struct SavedTable {
  std::uint64_t entries = 0;
  std::uint64_t slot_order = 0;
};

/// Why a process takes the directory that it sees for the job's. The best reason comes last.
enum class DirectoryProof : std::uint8_t {
  none,
  /// As in a new job: its host was there at the start, or the job has committed nothing there.
  presumed,
  /// The directory has a claim that was drawn after this process was admitted.
  fresh_claim,
  /// It has been through a restore's claim.
  proven
};

constexpr int default_copies = 2;

inline int copies_in(const CheckpointOptions& options) {
  return options.copies.value_or(default_copies);
}

struct Store {
  /// The commit of that manifest. It is added, with nothing in it, if this process had none of it.
  HeldCommit& hold(const Manifest& manifest) {
    if (const auto held = commits.find(manifest.serial); held != commits.end()) return held->second;
    return commits.emplace(manifest.serial, HeldCommit{manifest, no_origin}).first->second;
  }

  std::size_t bytes_of_commits() const {
    std::size_t bytes = 0;
    for (const auto& [serial, commit] : commits) {
      for (const auto& [id, shard] : commit.shards) bytes += shard.share_of_size();
      for (const auto& [id, parity] : commit.parities) bytes += parity.bytes.share_of_size();
    }
    return bytes;
  }

  /// The directory is its own folder: see launch_settings.hpp.
  CheckpointOptions options;
  /// The one that was given, which has the folders of all names.
  std::filesystem::path whole_directory;
  std::uint16_t weight = Checkpoints::default_weight;
  /// The same in every process, and never that of another Store of the job. 0 before a restore.
  std::uint64_t lineage = 0;
  /// Of its Checkpoints: see checkpoint_numbers.hpp.
  std::int64_t number = 0;
  /// As Custody::is_new, for this Store alone. It is so only if the job had it first.
  bool is_new = false;
  DirectoryProof directory_proof = DirectoryProof::none;
  bool has_launch_directory = false;
  /// The generation in which its last restore began.
  std::optional<int> restored_in;
  /// The last that has begun a restore, while it exists.
  State* state = nullptr;
  /// State::run() has committed its last phase, so it is no error if all leave.
  bool has_run_to_the_end = false;
  /// The outermost run_with_recovery() has ended since its last restore, so no retry needs it.
  bool has_outlived_its_attempt = false;
  /// By serial. One whose epoch failed is kept too, since it may have been done for a lost process.
  std::map<std::uint64_t, HeldCommit> commits;
  /// Of the last commit: see Partners. Empty if a restore has kept that, since a repair puts copies
  /// anywhere.
  RankSet partners;
  /// Kept until the directory has a newer commit.
  DealtShards dealt;
  /// No restore may go back to fewer phases. Empty in a newcomer that has not been told.
  std::optional<std::uint64_t> confirmed_phases;
  /// Of the last commit of no phases, or of the state that the job had before it read a directory.
  /// A fresh start takes its values, when the commit is long gone.
  /// Its serial is 0 if none is known.
  Manifest first_state;
  /// By container.
  std::map<std::size_t, SavedTable> tables;
  /// What this process's parts took at the last commit or restore, and the job's size then.
  std::uint64_t bytes_of_parts = 0;
  Rank sharers = 0;
  SpareBuffers spares;
  LossRate losses;
  /// Of the last phase that has ended in commit(), without that.
  std::optional<Duration> last_phase_time;
  /// Of the last call of run_resumable(): its phase, and as in Standing.
  std::uint64_t phase_of_last_call = 0;
  std::uint64_t changed_before_last_call = 0;
  /// A replay of slices has come out otherwise, so snapshots are of no use to this program.
  bool has_failed_replay = false;
  /// One has taken most of the time that its slices had, so they are of none to that phase.
  std::optional<std::uint64_t> phase_of_dear_replay;
  /// In that phase, it has been refused the memory for a commit of slices.
  std::optional<std::uint64_t> phase_without_room;
  /// The directory's claim is one of these, unless another job or side has taken it.
  std::vector<Claim> claims;
  /// In rank 0: see ClaimFolder::hold().
  os::Descriptor held_claim;
  /// Of the directory's commit that this job has gone on from.
  Claim resumed_writer = no_claim;
  /// The last that another job had left behind, and that has cost this one a phase.
  Claim stray_claim = no_claim;
  /// How many have begun. Only the State of the last may go on, since each frees what is older.
  std::uint64_t restores = 0;
  /// An error of this process's that the job has not been told of, because a loss came first.
  std::exception_ptr untold_error;
};

}  // namespace relay::state
