// Whether a plan has lanes, and how they share out its memory.
//
// Lanes change neither the grid nor the bound. They take the place of the first hop's rings and of
// the gateway's private pool, and get the memory of both.
#pragma once

#include <cstddef>
#include <optional>
#include <span>

#include "link/lane_pool.hpp"
#include "plan/choice.hpp"

namespace relay {

/// One process's part.
struct LaneShare {
  LanePool::Sizes pool;
  /// For its gateway's links to other nodes, besides that pool.
  std::size_t credit_bytes = 0;
  /// For the last hop.
  std::size_t ring_link_bytes = 0;
};

/// The buffers that the later hops have if the plan gets lanes. It does where the grid suits them,
/// the sizes were left to Relay, and every process has room for bursts beside its open blocks.
std::optional<BufferSizes> choose_lanes(const Choice& choice,
                                        std::span<const std::size_t> tree_bytes,
                                        std::size_t max_item_bytes, const ConveyorOptions& options);

/// `buffers` are those of choose_lanes().
LaneShare lane_share_of(const Choice& choice, const BufferSizes& buffers, const Demand& demand,
                        Rank rank);

}  // namespace relay
