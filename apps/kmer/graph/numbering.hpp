// Gives the unitigs numbers and an order that depend on their texts alone, and finds their edges.
// That makes the output the same, byte for byte, on any number of processes.
#pragma once

#include <compare>
#include <cstdint>
#include <vector>

#include "graph/segments.hpp"
#include "team/team.hpp"

namespace kmer {

/// One end of a unitig, by the unitig's number.
class NumberedEnd {
 public:
  NumberedEnd() = default;
  NumberedEnd(std::uint64_t unitig, int end) : bits_(unitig << 1 | end) {}

  std::uint64_t unitig() const { return bits_ >> 1; }
  int end() const { return static_cast<int>(bits_ & 1); }

  auto operator<=>(const NumberedEnd&) const = default;

 private:
  std::uint64_t bits_ = 0;
};

struct Edge {
  NumberedEnd from;
  NumberedEnd to;

  auto operator<=>(const Edge&) const = default;
};

/// This process's unitigs have the numbers from `first_number` on. Lower ranks have lower numbers.
struct NumberedGraph {
  Segments unitigs;
  std::uint64_t first_number = 0;
  /// All that leave these unitigs, sorted.
  std::vector<Edge> edges;
};

/// Collective.
NumberedGraph number_unitigs(Team& team, Segments unitigs);

}  // namespace kmer
