// Which processes hold the copies of a shard, and which make a slice. Both are pure functions
// of the job's shape.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "relay/base/rank.hpp"

namespace relay::state {

/// The holders of each of a part's shards: on different nodes, and none on the origin's. They come
/// from the nodes that follow the origin's, so most pairs of nodes of a large job share no shard.
/// In a job of one node, each process counts as a node.
std::vector<std::vector<Rank>> place_copies(std::span<const int> node_of_rank, Rank origin,
                                            int copies);

/// The ranks in the order in which they take a round's slices: the first of each node, then the
/// second, and so on. So the last round, which may have only a few, does not fall on one node.
std::vector<Rank> order_makers(std::span<const int> node_of_rank);

}  // namespace relay::state
