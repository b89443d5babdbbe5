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

/// A row of parity that a process holds.
struct RowPlace {
  /// As in the seats of its stripe.
  Rank first_origin = 0;
  std::size_t first_shard = 0;
  std::vector<Rank> holders;
  std::size_t seats = 0;
  std::size_t row = 0;
};

/// Those of one process. They are the same for every piece.
struct StripePlaces {
  /// By shard of a part. Empty, for every process, if the job has too few nodes.
  std::vector<StripeSeat> seats;
  std::vector<RowPlace> rows;
};

/// All members and holders of a stripe are on different nodes, and it outlives what
/// tolerance_of() says.
StripePlaces place_stripes(std::span<const int> node_of_rank, Rank origin, int copies);

}  // namespace relay::state
