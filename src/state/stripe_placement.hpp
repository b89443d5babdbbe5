// Which shards form a stripe, and who holds its parity. It is a pure function of the job's shape.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "relay/base/rank.hpp"

namespace relay::state {

/// A shard's place in its stripe.
struct StripeSeat {
  /// The stripe's first seat is that of this shard of this rank's part.
  Rank first_origin = 0;
  std::size_t first_shard = 0;
  std::uint64_t column = 0;
  /// By row.
  std::vector<Rank> holders;
};

/// The seat of each of a part's shards. All members and holders of a stripe are on different nodes,
/// and it has at least `copies` rows. Empty, for every origin, if the job has too few nodes.
std::vector<StripeSeat> place_stripes(std::span<const int> node_of_rank, Rank origin, int copies);

}  // namespace relay::state
