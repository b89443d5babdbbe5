// The commits that a process holds for one job, through all its generations.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

namespace relay::state {

struct Store;

struct Custody {
  /// If so, newcomers must catch up.
  bool knows_of_checkpoints() const { return !stores.empty(); }

  /// This generation begins with a catch-up, which has not been done.
  bool awaits_catch_up = false;
  /// Of each Checkpoints that a State of this job has used, for as long as the program keeps it.
  std::vector<std::weak_ptr<Store>> stores;
  /// The job's first, if leavers have given it to this process before its first restore.
  std::shared_ptr<Store> inherited;
  /// How many the job has named, as far as this process knows. See Store::lineage.
  std::uint32_t lineages = 0;
  /// Its host has joined or come back since the start, perhaps with an old or empty disk.
  bool is_host_new = false;
};

}  // namespace relay::state
