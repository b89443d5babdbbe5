// Whether a plan has lanes, and how they share out its memory.
//
// Every process pays the same for what its node shares: the gateways' pools, and the last hop's.
// What a gateway has left of its bound buys credit.
#pragma once

#include <cstddef>
#include <memory>
#include <optional>

#include "link/lane_pool.hpp"
#include "plan/choice.hpp"

namespace relay {

class LanePlan {
 public:
  /// There is one where the grid suits lanes, the sizes were left to Relay, and every process has
  /// room for bursts beside its open blocks.
  static std::optional<LanePlan> choose(const Choice& choice, const LinkCosts& costs,
                                        std::size_t max_item_bytes, const ConveyorOptions& options);

  const Grid& grid() const { return *grid_; }
  /// Frames are the blocks of lanes. Rings are on the last hop only.
  const BufferSizes& buffers() const { return buffers_; }
  int max_neighbours() const { return max_neighbours_; }
  std::size_t max_memory_bytes() const { return max_memory_bytes_; }

  LanePool::Sizes pool_of(Rank rank) const;
  MemoryUse memory_use(const Demand& demand, Rank rank) const;

 private:
  LanePlan() = default;

  int width_of(Rank rank) const;
  /// What a process keeps to itself for its lanes.
  std::size_t private_bytes() const;
  /// Sets the sizes of all that a node shares.
  void share_out(std::size_t bytes, std::size_t max_item_bytes);

  std::shared_ptr<const Grid> grid_;
  std::size_t bound_bytes_ = 0;
  BufferSizes buffers_;
  /// One process's share of its node's LanePools.
  std::size_t pool_bytes_ = 0;
  int max_neighbours_ = 0;
  std::size_t max_memory_bytes_ = 0;
};

}  // namespace relay
