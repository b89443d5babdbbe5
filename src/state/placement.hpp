// Which processes hold the copies of a shard. It is a pure function of the job's shape.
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

}  // namespace relay::state
