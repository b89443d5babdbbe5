// The buckets whose k-mers are too many for their process to glue. Barcodes between constant flanks
// make those, since most of their k-mers share a few minimizers.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "team/team.hpp"

namespace kmer {

class CrowdedBuckets {
 public:
  /// Collective. `sizes` are those of this process's buckets once all k-mers are at home. For now
  /// it holds `held_kmers`, of `entry_bytes` each.
  CrowdedBuckets(Team& team, std::span<const std::uint64_t> sizes, std::uint64_t held_kmers,
                 std::uint64_t entry_bytes);

  bool contains(relay::Rank rank, std::size_t bucket) const {
    return std::ranges::binary_search(names_, name_of(rank, bucket));
  }

 private:
  static std::uint64_t name_of(relay::Rank rank, std::size_t bucket) {
    return static_cast<std::uint64_t>(rank) << 32 | bucket;
  }

  /// Ascending, and the same in all processes.
  std::vector<std::uint64_t> names_;
};

}  // namespace kmer
