// The commits that a process holds for one job, through all its generations.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

namespace relay::state {

struct Store;

struct Custody {
  /// Of each Checkpoints that a State of this job has used, for as long as the program keeps it.
  std::vector<std::weak_ptr<Store>> stores;
  /// How many this process has named, as rank 0. See Store::lineage.
  std::uint32_t lineages = 0;
};

}  // namespace relay::state
