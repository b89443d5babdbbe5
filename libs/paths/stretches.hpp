// The local half of contraction: joins the nodes that one process has into stretches, without any
// traffic. Each stretch is a segment of some path.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "crew/attendant.hpp"
#include "relay/paths.hpp"
#include "relay/updates/detail/huge_pages.hpp"

namespace relay::paths {

/// In place of `front` or `back`, where a node names no neighbour.
inline constexpr std::uint8_t no_end = 2;

/// The end `end` of node `index` has the place 2 * index + end.
struct OwnNodes {
  detail::LargeVector<std::uint64_t> ids;
  /// By place: the end that it names.
  detail::LargeVector<std::uint64_t> neighbours;
  detail::LargeVector<std::uint8_t> neighbours_ends;
};

inline constexpr std::size_t most_own_nodes = (std::size_t{1} << 31) - 2;

struct Stretch {
  /// Its part of Stretches::entries.
  std::uint32_t begin = 0;
  std::uint32_t size = 0;
  /// Whether the node at its front, and that at its back, names one that this process lacks.
  std::array<bool, 2> leads_away{};
  bool is_cycle = false;
};

struct Stretches {
  /// For each step of each stretch, the place by which it enters its node.
  detail::LargeVector<std::uint32_t> entries;
  detail::LargeVector<Stretch> all;

  std::span<const std::uint32_t> entries_of(const Stretch& stretch) const {
    return std::span{entries}.subspan(stretch.begin, stretch.size);
  }
};

/// Both throw MisuseError if a node is there twice.
void require_distinct(crew::Attendant& attendant, std::span<const std::uint64_t> ids);
Stretches find_stretches(crew::Attendant& attendant, const OwnNodes& nodes);

}  // namespace relay::paths
