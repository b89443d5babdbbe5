// One process's steps in a commit, a restore and a resumable phase, for one generation of the job.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "relay/state/detail/feed.hpp"
#include "relay/state/detail/kept_values.hpp"
#include "relay/updates/updates.hpp"
#include "state/dealer.hpp"
#include "state/directory.hpp"
#include "state/exchange.hpp"
#include "state/kept_types.hpp"
#include "state/receipts.hpp"
#include "state/restore_plan.hpp"
#include "state/saver.hpp"
#include "state/step_times.hpp"
#include "state/store.hpp"

namespace relay::state {

/// Its calls throw EpochFailed, or another exception with which the caller must abort the job.
class Keeper {
 public:
  Keeper(const std::shared_ptr<Store>& store, Updates& updates, detail::KeptValues values);
  Keeper(const Keeper&) = delete;
  Keeper& operator=(const Keeper&) = delete;
  ~Keeper() { salvage_unresumed(); }

  void restore();
  void commit();
  /// Runs a resumable phase and commits it. If that fails, it salvages what has been applied here.
  void run_feed(const detail::Feed& feed);
  /// Salvages half a phase that has been restored and not resumed, which only its container has.
  void salvage_unresumed() noexcept;

  std::uint64_t phases() const { return phases_; }

 private:
  void run_restore();
  /// Returns whether it must be done again.
  bool restore_once();
  Inventory own_inventory();
  std::pair<RestorePlan::Choice, RestorePlan::Orders> agree_on_plan();
  void adopt(const RestorePlan::Choice& choice);
  void empty_containers(const RestorePlan::Choice& choice);
  void add_sequel(const RestorePlan::Choice& choice, Dealer& dealer);
  void commit_anew(const RestorePlan::Choice& choice, Dealer& dealer);
  void list_parts();
  void align_values();
  void require_unchanged() const;
  void require_types_of(const WrittenCommit& written) const;
  void require_same_order(std::span<const std::uint64_t> saved_names) const;
  /// Only rank 0 has the inventories.
  void claim_directory(std::span<const Inventory> by_rank);
  std::vector<Claim> find_predecessors(std::span<const Inventory> by_rank) const;
  std::size_t index_of(const detail::KeptPart& part) const;

  Progress start_feed(const detail::Feed& feed) const;
  void require_same_feed(const Progress& progress);
  /// Returns the digest of the updates that this process has skipped.
  std::uint64_t run_rounds(const detail::Feed& feed, Progress& progress);
  void require_same_updates(std::uint64_t skipped_digest);
  void salvage(Progress progress, std::span<const detail::Tally> applied_by_sender);
  void commit_phase();
  void note_progress();

  /// The steps of a commit.
  HeldCommit start_commit(std::uint64_t phases, std::vector<Attempt> attempts);
  HeldCommit& save(std::uint64_t phases, std::vector<Attempt> attempts);
  std::vector<Extent> write_own_shards(const HeldCommit& commit) const;
  /// Only rank 0 gets the extents.
  WrittenCommit gather_written(const HeldCommit& commit, const std::vector<Extent>& extents);
  void write_to_disk(const HeldCommit& commit);
  bool try_to_replace_on_disk(const HeldCommit& commit);
  void confirm(HeldCommit& commit);
  /// Frees every commit but that one, and the one of which it is a sequel.
  void free_all_but(std::uint64_t serial);

  std::shared_ptr<Store> shared_store_;
  Store& store_;
  Updates& updates_;
  Job job_;
  detail::KeptValues values_;
  /// The program's, as the restore found them.
  std::map<std::size_t, const detail::KeptPart*> parts_by_number_;
  /// Those and the receipts, in a commit's order.
  std::vector<const detail::KeptPart*> parts_;
  KeptTypes types_;
  StepTimes times_;
  Exchange exchange_;
  Saver saver_;
  std::vector<Rank> makers_;
  std::optional<Directory> directory_;
  Receipts receipts_;
  /// Null once it has been freed for the next.
  HeldCommit* last_commit_ = nullptr;
  /// KeptPart::life of a container that alone has the work of earlier attempts.
  std::weak_ptr<const void> unresumed_;
  std::uint64_t seen_at_restore_ = 0;
  /// In the finished rounds of the running attempt.
  std::uint64_t updates_applied_ = 0;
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
