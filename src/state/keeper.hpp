// One process's steps in a commit, a restore and a resumable phase, for one generation of the job.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "relay/state/detail/kept.hpp"
#include "state/directory.hpp"
#include "state/exchange.hpp"
#include "state/receipts.hpp"
#include "state/restore_plan.hpp"
#include "state/store.hpp"

namespace relay::state {

/// Its calls throw EpochFailed, or another exception with which the caller must abort the job.
class Keeper {
 public:
  Keeper(Store& store, const Job& job, detail::Kept kept);

  void restore();
  void commit();
  /// Runs a resumable phase and commits it. If that fails, it salvages what has been applied here.
  void run_feed(Updates& updates, const detail::Feed& feed);

  std::uint64_t phases() const { return phases_; }

 private:
  void deal_out(const RestorePlan::Choice& choice, std::span<const RestorePlan::Task> tasks);

  Progress start_feed(const detail::Feed& feed) const;
  void run_rounds(Updates& updates, const detail::Feed& feed, Progress& progress);
  void salvage(const Progress& progress, std::span<const std::uint64_t> applied_by_sender);
  void commit_phase();

  /// The steps of a commit. The first makes one with empty shards.
  HeldCommit& open_commit(std::uint64_t phases, std::vector<Attempt> attempts);
  void save_container(HeldCommit& commit, std::size_t container) const;
  void save_containers(HeldCommit& commit) const;
  void send_copies(HeldCommit& commit);
  void write_to_disk(const HeldCommit& commit);
  void confirm(HeldCommit& commit);

  Store& store_;
  Job job_;
  detail::Kept kept_;
  Exchange exchange_;
  std::optional<Directory> directory_;
  Receipts receipts_;
  HeldCommit* last_commit_ = nullptr;
  /// By container.
  std::vector<std::uint64_t> sent_at_last_commit_;
  std::uint64_t phases_ = 0;
  std::uint64_t next_serial_ = 0;
  std::uint64_t writer_ = 0;
};

}  // namespace relay::state
