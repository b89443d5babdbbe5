// The containers and values that a State keeps, and the checks that they stay the same.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "state/keeper.hpp"
#include "state/kept_types.hpp"
#include "state/later_containers.hpp"
#include "state/receipts.hpp"
#include "state/restored_shards.hpp"
#include "state/saver.hpp"

namespace relay::state {

class Keeper::Contents {
 public:
  Contents(Store& store, Updates& updates, detail::KeptValues values);

  /// From now on, no older State on the same Store may go on.
  void count_restore() { restore_number_ = ++store_.restores; }
  bool is_of_last_restore() const { return restore_number_ == store_.restores; }
  void list_parts();
  void align_values(Exchange& exchange) const;

  /// For a restore: makes places for the commit's later containers.
  void take_up(const RestorePlan::Choice& choice);
  /// Keeps and fills the containers that are new, and returns their places.
  std::vector<std::size_t> add_new(Exchange& exchange);

  /// Replaces the start of the phase with what the restored commit has of its slices.
  void take_in_slices(Exchange& exchange);

  /// Notes the later containers that have been destroyed, and returns the parts that are not kept.
  LaterContainers::PartsByNumber find_new_parts();
  /// Throws MisuseError if there are any.
  void require_unchanged();
  void require_types_of(const WrittenCommit& written) const;
  void require_same_order(std::span<const std::uint64_t> saved_names) const;

  /// In a commit's order: the program's first containers, the receipts, and its later ones.
  Parts parts() const { return parts_; }
  /// The places of the program's containers that exist.
  std::vector<std::size_t> containers() const;
  LaterContainers& later() { return later_; }
  RestoredShards& restored() { return restored_; }
  /// The number of parts, if it is none of them.
  std::size_t index_of(const detail::KeptPart& part) const;
  std::uint64_t digest_of_places() const;
  /// The sum over the job does not depend on who owns which.
  std::uint64_t digest() const;
  std::uint64_t digest_of_values() const;
  FirstContents sum_up() const;

  Updates& updates() const { return updates_; }
  const detail::KeptValues& values() const { return values_; }
  const KeptTypes& types() const { return types_; }
  Receipts& receipts() { return receipts_; }
  /// The ranks in the order in which slices are dealt out to them.
  std::span<const Rank> makers() const { return makers_; }

 private:
  void list_later_parts();

  Store& store_;
  Updates& updates_;
  detail::KeptValues values_;
  /// The program's, as the restore found them.
  std::map<std::size_t, const detail::KeptPart*> parts_by_number_;
  std::vector<const detail::KeptPart*> parts_;
  KeptTypes types_;
  std::vector<Rank> makers_;
  Receipts receipts_;
  LaterContainers later_;
  RestoredShards restored_;
  /// Of those that the Store has seen.
  std::uint64_t restore_number_ = 0;
};

}  // namespace relay::state
