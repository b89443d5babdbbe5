// The epochs in which the processes of a job claim a directory, and write a commit to it.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "state/contents.hpp"
#include "state/directory.hpp"
#include "state/inventory.hpp"
#include "state/own_files.hpp"

namespace relay::state {

class Keeper::DiskWriter {
 public:
  DiskWriter(Job& job, Store& store, Exchange& exchange, const Contents& contents);

  const std::optional<Directory>& directory() const { return directory_; }
  Claim claim() const { return claim_; }

  void describe_directory(Inventory& own) const;
  /// Throws Error unless some process has reason to take its directory for the job's.
  void require_proof(std::span<const Inventory> by_rank) const;
  /// Only rank 0 has the inventories.
  void claim_directory(std::span<const Inventory> by_rank);
  /// All call it before a commit. The restore may have found the directory read-only.
  void claim_if_writable_again();
  /// Leaves a first state in the directory only if this Store has written it.
  void discard_stale_first_state(const StoreSummary& held) const;
  /// Throws MisuseError if the commit is another job's, and this one was not told to go on from it.
  void require_own_or_resumed(const WrittenCommit& written) const;
  /// The same for one that the job is about to read. One without a name gets that of the Store.
  void take_up(WrittenCommit& written) const;
  /// Whether the rest of this job has gone on without this process, as the claim shows.
  bool is_left_behind() const;
  /// The directory's claim, if another job has made it and then ended without a commit.
  Claim find_stray_claim() const;
  /// It does nothing without a directory.
  void write(const HeldCommit& commit);
  bool try_to_replace(const HeldCommit& commit);

 private:
  struct TakeOver;

  TakeOver plan_take_over(std::span<const Inventory> by_rank) const;
  /// Returns false, in all processes, if the directory must be looked at again.
  bool take_over(TakeOver order);
  void settle_claim(const TakeOver& order);
  void require_no_successor() const;
  bool has_heard(Claim claim) const;
  [[noreturn]] void report_other_directory(Rank claimer) const;
  /// Only rank 0 gets the extents.
  WrittenCommit gather_written(const HeldCommit& commit, const std::vector<Extent>& extents);

  Job& job_;
  Store& store_;
  Exchange& exchange_;
  const Contents& contents_;
  std::optional<Directory> directory_;
  Claim claim_ = no_claim;
  /// The TakeOver that a read-only directory has kept from being made, if any.
  Bytes put_off_;
  /// Of the last commit that was published under that claim.
  OwnFiles files_;
};

}  // namespace relay::state
