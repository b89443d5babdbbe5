// Who owns a key: key -> hash -> partition -> rank. See journal/141-keys-partitions-and-owners.md.
//
// The hashes are cut into equal ranges called homes, one for each rank of the job as it first was,
// and each home into equal partitions. A key never changes its home, and only partitions move.
// The hash is hash_key() of the key, or of whatever should keep keys together, such as a minimizer.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "relay/base/rank.hpp"

namespace relay::detail {

/// Which of `ranges` equal ranges a hash is in. Half-finished phases on disk depend on this.
[[gnu::always_inline]] constexpr std::uint64_t range_of(std::uint64_t hash, std::uint64_t ranges) {
  return (hash >> 32) * ranges >> 32;
}

/// The least hash of that range. A hash less this needs log2(ranges) bits fewer.
constexpr std::uint64_t first_hash_of(std::uint64_t range, std::uint64_t ranges) {
  return ((range << 32) + ranges - 1) / ranges << 32;
}

/// Processes that make the same calls have the same map.
class PartitionMap {
 public:
  /// A rank of the job after a change.
  struct Member {
    /// Nothing for a newcomer.
    std::optional<Rank> previous_rank;
    /// Shares are in proportion to this. With 0 it owns nothing.
    std::uint16_t weight = 1;
  };

  static constexpr std::size_t most_ranks = std::size_t{1} << 20;

  /// Rank r owns home r. Throws std::invalid_argument unless there are 1 to most_ranks.
  explicit PartitionMap(Rank ranks);

  std::uint64_t partitions() const { return homes_ << partition_bits_; }
  std::uint64_t partition_of(std::uint64_t hash) const { return range_of(hash, partitions()); }

  [[gnu::always_inline]] Rank owner_of_partition(std::uint64_t partition) const {
    const std::uint64_t home = partition >> partition_bits_;
    if (by_home_.empty()) return static_cast<Rank>(home);
    const Rank entry = by_home_[home];
    return entry >= 0 ? entry : by_partition_[~entry + (partition - (home << partition_bits_))];
  }
  [[gnu::always_inline]] Rank owner_of(std::uint64_t hash) const {
    return owner_of_partition(partition_of(hash));
  }

  /// The map for these members, by their new ranks. Each gets its share to within one partition,
  /// and gives up only what it must for that. Partitions are halved if there are too few.
  /// Throws std::invalid_argument if a previous rank is unknown or comes twice, or nobody has
  /// weight.
  [[nodiscard]] PartitionMap rebalanced(std::span<const Member> members) const;

  std::size_t memory_bytes() const {
    return (by_home_.size() + by_partition_.size()) * sizeof(Rank);
  }

 private:
  /// Takes the owner of every partition.
  void assign(std::span<const Rank> owners);

  std::uint64_t homes_;
  Rank ranks_;
  int partition_bits_ = 6;
  /// A home's only owner, or the complement of where its partitions start in by_partition_.
  /// Empty until the first change.
  std::vector<Rank> by_home_;
  std::vector<Rank> by_partition_;
};

}  // namespace relay::detail
