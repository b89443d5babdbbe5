// Which rank owns a key of a hash map, or an index of an array, under a PartitionMap.
// Half-finished phases on disk depend on both rules. See journal/132-moving-only-what-was-lost.md.
#pragma once

#include <cstdint>
#include <limits>
#include <utility>

#include "relay/updates/detail/divisor.hpp"
#include "relay/updates/detail/partition_map.hpp"
#include "relay/updates/key.hpp"

namespace relay::detail {

/// Where a key lives: in which process, and under which name in that one's part.
template <typename Key>
struct Place {
  Rank owner;
  Key local_key;
};

class HashOwners {
 public:
  explicit HashOwners(SharedPartitionMap map)
      : map_(std::move(map)), fresh_ranks_(map_->is_fresh() ? map_->homes() : 0) {}
  // One that is moved from still has its map.
  HashOwners(const HashOwners&) = default;
  /// A part that is given another's entries goes on placing keys as its container does.
  // NOLINTNEXTLINE(cert-oop54-cpp,bugprone-unhandled-self-assignment)
  HashOwners& operator=(const HashOwners& /*other*/) { return *this; }
  ~HashOwners() = default;

  void follow(const SharedPartitionMap& map) {
    map_ = map;
    fresh_ranks_ = HashOwners{map}.fresh_ranks_;
  }

  const SharedPartitionMap& map() const { return map_; }

  template <KeyType Key>
  [[gnu::always_inline]] Rank owner_of(const Key& key) const {
    const std::uint64_t hash = placement_hash(key);
    if (fresh_ranks_ != 0) [[likely]] {
      return static_cast<Rank>(range_of(hash, fresh_ranks_));
    }
    return map_->owner_of(hash);
  }

 private:
  SharedPartitionMap map_;
  /// 0 once a partition has moved.
  std::uint64_t fresh_ranks_;
};

/// Index i is in row i / homes of home i % homes. A partition is a range of a home's rows.
class IndexOwners {
 public:
  IndexOwners(SharedPartitionMap map, std::uint64_t array_size)
      : map_(std::move(map)),
        homes_(map_->homes()),
        row_scale_(array_size == 0 ? 1
                                   : std::numeric_limits<std::uint64_t>::max() /
                                         ((array_size - 1) / map_->homes() + 1)),
        is_fresh_(map_->is_fresh()) {}
  IndexOwners(const IndexOwners&) = default;
  IndexOwners& operator=(const IndexOwners&) = default;
  ~IndexOwners() = default;

  const SharedPartitionMap& map() const { return map_; }
  const Divisor& homes() const { return homes_; }

  [[gnu::always_inline]] Rank owner_of(std::uint64_t index) const {
    if (is_fresh_) [[likely]] {
      return static_cast<Rank>(homes_.remainder_of(index));
    }
    return map_->owner_of_partition(partition_of(index));
  }

  [[gnu::always_inline]] std::uint64_t row_of(std::uint64_t index) const {
    return index < homes_.dividend_limit() ? homes_.quotient_of(index) : index / homes_.value();
  }
  [[gnu::always_inline]] std::uint64_t partition_of(std::uint64_t index) const {
    const std::uint64_t row = row_of(index);
    const int bits = map_->partition_bits();
    return (index - row * homes_.value()) << bits | row * row_scale_ >> (64 - bits);
  }
  /// Of the partition with that place in its home. It may lie past the home's end.
  std::uint64_t first_row_of(std::uint64_t place) const {
    const __uint128_t start = __uint128_t{place} << (64 - map_->partition_bits());
    return static_cast<std::uint64_t>((start + row_scale_ - 1) / row_scale_);
  }

 private:
  SharedPartitionMap map_;
  Divisor homes_;
  /// A row times this is how far into its home it lies, in units of 2^-64.
  std::uint64_t row_scale_;
  bool is_fresh_;
};

}  // namespace relay::detail
