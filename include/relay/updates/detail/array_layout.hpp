// Where an array's elements lie: with which rank, and at which place in its part.
//
// Under a fresh map, rank r of n has r, r + n, r + 2n... Once partitions have moved, a part is the
// rank's partitions one after the other, in the order of their numbers.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "relay/updates/detail/key_owners.hpp"

namespace relay::detail {

class ArrayLayout {
 public:
  /// Neighbours in a part, whose indices are step() apart.
  struct Run {
    std::uint64_t first_index = 0;
    std::uint64_t first_local = 0;
    std::uint64_t count = 0;
  };

  ArrayLayout(SharedPartitionMap map, Rank rank, std::uint64_t array_size);
  // One that is moved from stays as it was.
  ArrayLayout(const ArrayLayout&) = default;
  ArrayLayout& operator=(const ArrayLayout&) = default;
  ~ArrayLayout() = default;

  const IndexOwners& owners() const { return owners_; }
  Rank rank() const { return rank_; }
  std::uint64_t array_size() const { return array_size_; }
  std::uint64_t step() const { return owners_.homes().value(); }
  /// Of this rank's part, in its order. There is at least one.
  std::span<const Run> runs() const { return runs_; }
  std::uint64_t local_size() const { return runs_.back().first_local + runs_.back().count; }

  /// Throws MisuseError for an index beyond the array.
  Place<std::uint64_t> place_of(std::uint64_t index) const {
    if (index < shifted_indices_) {
      return {static_cast<Rank>(index & (step() - 1)), index >> rank_bits_};
    }
    if (index >= quick_indices_) [[unlikely]] {
      if (index >= array_size_) reject(index);
      return look_up(index);
    }
    const std::uint64_t local = owners_.homes().quotient_of(index);
    return {static_cast<Rank>(index - local * step()), local};
  }

  [[gnu::always_inline]] std::uint64_t index_of(std::uint64_t local) const {
    const bool is_in_longest = local - longest_run_.first_local < longest_run_.count;
    const Run& run = is_in_longest ? longest_run_ : run_of(local);
    return run.first_index + (local - run.first_local) * step();
  }

 private:
  void add_rows(Rank owner, std::uint64_t home, std::uint64_t first_row, std::uint64_t count);
  [[gnu::pure]] Place<std::uint64_t> look_up(std::uint64_t index) const noexcept;
  [[gnu::pure]] const Run& run_of(std::uint64_t local) const noexcept;
  [[noreturn]] void reject(std::uint64_t index) const;

  IndexOwners owners_;
  Rank rank_;
  int rank_bits_;
  std::uint64_t array_size_;
  /// All of them if the map is fresh and the job's size a power of two, and otherwise none.
  std::uint64_t shifted_indices_ = 0;
  /// All of them if the map is fresh, unless the array's size times the job's exceeds 64 bits.
  std::uint64_t quick_indices_ = 0;
  Run longest_run_;
  std::vector<Run> runs_;
  /// By the map's cell: what turns a row into its place in the owner's part. Empty if that is
  /// fresh.
  std::vector<std::uint64_t> offsets_;
};

}  // namespace relay::detail
