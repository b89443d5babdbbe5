// Gives the unitigs numbers and an order that depend on their texts alone, and finds their edges.
// That makes the output the same, byte for byte, on any number of processes.
#pragma once

#include <compare>
#include <cstdint>
#include <functional>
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

/// Some of this process's unitigs, which have the numbers from `first_number` on.
struct Batch {
  Segments unitigs;
  std::uint64_t first_number = 0;
  /// All that leave these unitigs, sorted.
  std::vector<Edge> edges;
  bool is_first_of_all = false;
};

/// Every process has one batch in each round. This is how the numbers run through them.
enum class BatchOrder : std::uint8_t {
  round_by_round,  ///< Within a round, by rank.
  rank_by_rank,    ///< Within a rank, by round.
};

/// Collective, and so may `take` be. It is called once in each round, of which there are several if
/// the edges and the text of all unitigs would be large beside the graph.
void number_unitigs(Team& team, Segments unitigs, BatchOrder order,
                    const std::function<void(const Batch&)>& take);

}  // namespace kmer
