// How many nodes a commit outlives: the table in docs/state.md. Every piece of a commit is placed
// by it, and so is every block that a repair adds. See journal/2401-one-tolerance.md.
#pragma once

#include <cstddef>
#include <vector>

namespace relay::state {

struct Tolerance {
  /// Any so many may be lost.
  int any = 0;
  /// Or so many in a row, as a rack is. It is 0 in a job that is too small to go by racks.
  int rack = 0;

  bool is_wide() const { return rack > 0; }
};

Tolerance tolerance_of(int nodes, int copies);

/// Whether a commit that was placed on so many nodes can be repaired to the tolerance of today's.
/// A stripe can't get more rows, and one of a very different job would have to move nearly whole.
bool can_be_repaired(int nodes_then, int nodes_now, int copies);

/// The nodes that hold the blocks of one stripe, or the copies of one shard. Each has one block,
/// and no rack has more than may be lost. Racks may begin at any node, and wrap around.
class Spread {
 public:
  Spread(int nodes, int rack, int most_in_a_rack)
      : nodes_(nodes), rack_(rack), most_in_a_rack_(most_in_a_rack) {}

  std::size_t size() const { return taken_.size(); }
  bool has(int node) const;
  bool has_room_on(int node) const;
  void add(int node);

 private:
  int nodes_;
  int rack_;
  int most_in_a_rack_;
  /// Ascending.
  std::vector<int> taken_;
};

}  // namespace relay::state
