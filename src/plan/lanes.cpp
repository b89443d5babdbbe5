#include "plan/lanes.hpp"

#include <algorithm>
#include <bit>

#include "gateway/block_pool.hpp"
#include "os/knob.hpp"
#include "gateway/gateway_sizes.hpp"
#include "link/footprint.hpp"
#include "plan/tuning.hpp"
#include "route/tables.hpp"

namespace relay {
namespace {

/// A lane's link, its stage, and its place in the porter's and the pool's tables.
constexpr std::size_t lane_overhead_bytes = stage_bytes + 384;
/// The pool's header and its rounding, and what a writer keeps for each gateway.
constexpr std::size_t pool_overhead_bytes = 3 * page_bytes;
constexpr std::size_t outlet_bytes = 512;

/// With the gateway's books on it, and the page tables of everyone who maps it.
std::size_t cost_of_a_block(const LanePool::Sizes& sizes) {
  constexpr std::size_t mapped_per_table_byte = 512;
  return BlockPool::footprint(sizes.block_bytes) + sizeof(LanePool::Label) +
         sizeof(LanePool::BlockNumber) + sizes.stride() * sizes.writers / mapped_per_table_byte;
}

bool are_left_to_relay(const BufferSizes& sizes) {
  return sizes.ring_bytes == 0 && sizes.block_bytes == 0 && sizes.frame_bytes == 0 &&
         sizes.socket_bytes == 0;
}

}  // namespace

std::optional<BufferSizes> choose_lanes(const Choice& choice,
                                        std::span<const std::size_t> tree_bytes,
                                        std::size_t max_item_bytes,
                                        const ConveyorOptions& options) {
  const Grid& grid = *choice.grid;
  if (!suits_lanes(grid) || !are_left_to_relay(options.buffers)) return std::nullopt;

  const Groups& groups = grid.groups();
  if (groups.summary().max_width > LanePool::most_writers) return std::nullopt;
  BufferSizes buffers = choice.buffers;
  const std::size_t stride =
      std::clamp(std::bit_floor(choice.bound_bytes / tuning::bound_per_open_byte / groups.count()),
                 tuning::min_lane_block_bytes, static_cast<std::size_t>(KNOB(LANE, tuning::max_frame_bytes)));
  buffers.frame_bytes = stride - LanePool::margin_bytes;
  if (max_item_bytes > buffers.frame_bytes / tuning::min_items_in_a_lane_block) return std::nullopt;

  const Fabric fabric = options.fabric.value_or(Fabric::tcp);
  for (Rank rank = 0; rank < groups.job_size(); ++rank) {
    const Demand demand = demand_of(grid, tree_bytes, fabric, rank);
    const LanePool::Sizes pool = lane_share_of(choice, buffers, demand, rank).pool;
    if (pool.shared_blocks() < pool.lanes()) return std::nullopt;
  }
  return buffers;
}

LaneShare lane_share_of(const Choice& choice, const BufferSizes& buffers, const Demand& demand,
                        Rank rank) {
  const Groups& groups = choice.grid->groups();
  const Seat seat = groups.seat_of(rank);
  LaneShare share{.pool = {.writers = groups.width_of(seat.group),
                           .exits = choice.grid->links(1, seat).total,
                           .block_bytes = buffers.frame_bytes}};

  const MemoryUse use = memory_use(demand, choice.buffers, choice.bound_bytes);
  if (demand.tcp_links > 0) {
    const auto without_lanes =
        GatewaySizes::within(use.tcp_link_bytes, demand.tcp_links, choice.buffers.frame_bytes);
    share.credit_bytes = std::max(without_lanes.footprint() - without_lanes.pool_bytes(),
                                  GatewaySizes::least_bytes(demand.tcp_links, buffers.frame_bytes));
  }
  share.ring_link_bytes = share.pool.writers * shared_link_footprint(buffers, demand.widest_pool);
  const std::size_t spent_bytes = share.ring_link_bytes + share.credit_bytes +
                                  groups.count() * lane_overhead_bytes + pool_overhead_bytes +
                                  share.pool.writers * outlet_bytes;
  const std::size_t bytes = use.ring_link_bytes + use.tcp_link_bytes;
  share.pool.blocks =
      static_cast<int>((bytes - std::min(bytes, spent_bytes)) / cost_of_a_block(share.pool));
  return share;
}

}  // namespace relay
