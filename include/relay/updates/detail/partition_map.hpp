// Who owns a key: key -> hash -> partition -> rank. See journal/141-keys-partitions-and-owners.md.
//
// The hashes are cut into equal ranges called homes, one for each rank of the job as it first was,
// and each home into equal partitions. A key never changes its home, and only partitions move.
// The hash is hash_key() of the key, or of whatever should keep keys together, such as a minimizer.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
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

  /// Nothing unless the numbers are from to_numbers() of a map for that many ranks.
  static std::optional<PartitionMap> from_numbers(std::span<const Rank> numbers, Rank ranks);
  /// A fresh map has none.
  std::vector<Rank> to_numbers() const;

  bool operator==(const PartitionMap&) const = default;

  /// Whether rank r owns home r, and nothing else.
  bool is_fresh() const { return by_home_.empty(); }
  Rank ranks() const { return ranks_; }
  std::uint64_t homes() const { return homes_; }
  /// A home has two to the power of this many partitions.
  int partition_bits() const { return partition_bits_; }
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

  /// Between 0 and 1.
  double share_of(Rank rank) const;

  // For a map that is not fresh. A cell is a home that has one owner, or a partition of a shared
  // one.
  bool is_shared(std::uint64_t home) const { return by_home_[home] < 0; }
  std::size_t cells() const { return by_home_.size() + by_partition_.size(); }
  [[gnu::always_inline]] std::size_t cell_of(std::uint64_t partition) const {
    const std::uint64_t home = partition >> partition_bits_;
    const Rank entry = by_home_[home];
    return entry >= 0 ? home : homes_ + ~entry + (partition - (home << partition_bits_));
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
  /// Empty while the map is fresh.
  std::vector<Rank> by_home_;
  std::vector<Rank> by_partition_;
};

using SharedPartitionMap = std::shared_ptr<const PartitionMap>;

inline SharedPartitionMap fresh_map(Rank ranks) {
  return std::make_shared<const PartitionMap>(ranks);
}

}  // namespace relay::detail
