// One process's steps in a commit and in a restore, for one generation of the job.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "relay/state/detail/kept.hpp"
#include "state/directory.hpp"
#include "state/exchange.hpp"
#include "state/restore_plan.hpp"
#include "state/store.hpp"

namespace relay::state {

/// Its calls throw EpochFailed, or another exception with which the caller must abort the job.
class Keeper {
 public:
  Keeper(Store& store, const Job& job, detail::Kept kept);

  void restore();
  void commit();

  std::uint64_t phases() const { return phases_; }

 private:
  void deal_out(const RestorePlan::Choice& choice, std::span<const RestorePlan::Task> tasks);

  /// The steps of a commit. The first makes one with empty shards.
  HeldCommit& open_commit(std::uint64_t phases);
  void save_container(HeldCommit& commit, std::size_t container) const;
  void save_containers(HeldCommit& commit) const;
  void send_copies(HeldCommit& commit);
  void write_to_disk(const HeldCommit& commit);
  void confirm(const HeldCommit& commit);

  Store& store_;
  Job job_;
  detail::Kept kept_;
  Exchange exchange_;
  std::optional<Directory> directory_;
  std::uint64_t phases_ = 0;
  std::uint64_t next_serial_ = 0;
  std::uint64_t writer_ = 0;
};

}  // namespace relay::state
