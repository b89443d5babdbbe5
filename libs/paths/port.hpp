// A segment is a stretch of a path that one process holds. It is joined to others by its two ends.
#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>

#include "relay/base/rank.hpp"

namespace relay::paths {

/// The ends of a segment, by number.
inline constexpr int front = 0;
inline constexpr int back = 1;

/// Names one end of one segment, anywhere in the job.
class Port {
 public:
  Port() = default;
  Port(Rank rank, std::size_t index, int end)
      : bits_(static_cast<std::uint64_t>(rank) << rank_shift | index << 1 | end) {}

  Rank rank() const { return static_cast<Rank>(bits_ >> rank_shift); }
  std::size_t index() const { return (bits_ & ((std::uint64_t{1} << rank_shift) - 1)) >> 1; }
  int end() const { return static_cast<int>(bits_ & 1); }
  /// False if it was made without arguments.
  bool exists() const { return *this != Port{}; }
  Port opposite() const { return {rank(), index(), 1 - end()}; }

  std::strong_ordering operator<=>(const Port&) const = default;
  bool operator==(const Port&) const = default;

 private:
  static constexpr int rank_shift = 40;

  std::uint64_t bits_ = ~std::uint64_t{0};
};

}  // namespace relay::paths
