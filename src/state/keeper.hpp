// One process's steps in a commit, a restore and a resumable phase, for one generation of the job.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "relay/state/detail/feed.hpp"
#include "relay/state/detail/kept_values.hpp"
#include "relay/updates/updates.hpp"
#include "state/copies.hpp"
#include "state/directory.hpp"
#include "state/exchange.hpp"
#include "state/kept_types.hpp"
#include "state/receipts.hpp"
#include "state/restore_plan.hpp"
#include "state/store.hpp"

namespace relay::state {

/// Its calls throw EpochFailed, or another exception with which the caller must abort the job.
class Keeper {
 public:
  Keeper(const std::shared_ptr<Store>& store, Updates& updates, detail::KeptValues values);

  void restore();
  void commit();
  /// Runs a resumable phase and commits it. If that fails, it salvages what has been applied here.
  void run_feed(const detail::Feed& feed);

  std::uint64_t phases() const { return phases_; }

 private:
  void run_restore();
  void list_parts();
  void align_values();
  void require_unchanged() const;
  void require_types_of(const WrittenCommit& written) const;
  void require_same_order(std::span<const std::uint64_t> saved_names) const;
  /// Only rank 0 has the inventories.
  void claim_directory(std::span<const Inventory> by_rank);
  std::vector<Claim> find_predecessors(std::span<const Inventory> by_rank) const;
  std::size_t index_of(const detail::KeptPart& part) const;
  void deal_out(const RestorePlan::Choice& choice, std::span<const RestorePlan::Task> tasks);
  const Bytes& read_once(const RestorePlan::Choice& choice, ShardId id, const Extent& extent);
  void keep_dealt(const Manifest& manifest, std::span<const RestorePlan::Task> tasks);
  void send_dealt(std::size_t container, std::span<Bytes> by_owner);

  Progress start_feed(const detail::Feed& feed) const;
  void require_same_feed(const Progress& progress);
  /// Returns the digest of the updates that this process has skipped.
  std::uint64_t run_rounds(const detail::Feed& feed, Progress& progress);
  void require_same_updates(std::uint64_t skipped_digest);
  void salvage(Progress progress, const detail::Feed& feed);
  void commit_phase();
  void note_progress();

  /// The steps of a commit.
  HeldCommit& save(std::uint64_t phases, std::vector<Attempt> attempts);
  void save_part(const Manifest& manifest, const detail::KeptPart& part,
                 std::map<ShardId, Bytes>& shards) const;
  void send_copies(HeldCommit& commit, Base base);
  std::vector<Extent> write_own_shards(const HeldCommit& commit) const;
  /// Only rank 0 gets the extents.
  WrittenCommit gather_written(const HeldCommit& commit, const std::vector<Extent>& extents);
  void write_to_disk(const HeldCommit& commit);
  bool try_to_replace_on_disk(const HeldCommit& commit);
  void confirm(HeldCommit& commit);

  Store& store_;
  Updates& updates_;
  Job job_;
  detail::KeptValues values_;
  /// The program's, as the restore found them.
  std::map<std::size_t, const detail::KeptPart*> parts_by_number_;
  /// Those and the receipts, in a commit's order.
  std::vector<const detail::KeptPart*> parts_;
  KeptTypes types_;
  Exchange exchange_;
  std::vector<std::vector<Rank>> holders_by_shard_;
  std::vector<Rank> makers_;
  std::optional<Directory> directory_;
  Receipts receipts_;
  HeldCommit* last_commit_ = nullptr;
  /// By container.
  std::vector<std::uint64_t> sent_at_last_commit_;
  std::uint64_t phases_ = 0;
  std::uint64_t next_serial_ = 0;
  Claim claim_ = no_claim;
  /// Of those that the Store has seen.
  std::uint64_t restore_number_ = 0;
  bool has_gone_back_ = false;
};

}  // namespace relay::state
