// Chooses a conveyor's grid and buffer sizes from the job's shape and the memory bound. It is a
// pure function, so every process arrives at the same plan without a word between them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "gateway/gateway_sizes.hpp"
#include "os/encryption_key.hpp"
#include "plan/choice.hpp"
#include "plan/demand.hpp"
#include "plan/lanes.hpp"
#include "relay/base/options.hpp"
#include "route/grid.hpp"
#include "route/routes.hpp"
#include "route/shape.hpp"

namespace relay {

/// Fills what the code left empty from the environment.
ConveyorOptions with_environment(ConveyorOptions options);

/// RELAY_LANES. Unless it is set, lanes are on where Relay chooses three hops and they fit.
std::optional<bool> lanes_from_environment();

class Plan {
 public:
  /// Throws MisuseError if nothing fits the bound, saying how much would do.
  Plan(const Shape& shape, std::size_t max_item_bytes, const ConveyorOptions& options,
       Occasion occasion = Occasion::launch,
       std::optional<bool> may_have_lanes = lanes_from_environment(),
       Reach reach = ReachesAlongTheTree::current(),
       bool encrypts = os::own_encryption_key() != nullptr);

  int hops() const { return choice_.grid->hops(); }
  /// None is zero. A block and a frame hold at least one record of the largest item.
  const BufferSizes& buffers() const { return lanes_ ? lanes_->buffers() : choice_.buffers; }
  /// Whether the first hop goes by lanes.
  bool has_lanes() const { return lanes_.has_value(); }
  /// Only if so.
  LanePool::Sizes lane_pool_of(Rank rank) const { return lanes_->pool_of(rank); }
  /// Whether that gateway does better to lend its blocks to the kernel than to have them copied.
  /// See journal/161-lending.md and journal/340-lending-with-a-core-each.md.
  bool lends_bursts(Rank rank, bool shares_its_core) const;
  bool may_pack() const { return may_pack_; }
  Fabric fabric() const { return fabric_; }
  bool is_encrypted() const { return costs_.is_encrypted; }
  std::uint64_t label() const { return label_; }
  Occasion occasion() const { return occasion_; }
  /// Differs between two plans that could not work together.
  std::uint64_t fingerprint() const;

  Routes routes_of(Rank rank) const;
  int neighbours_of(Rank rank) const;
  /// The bound of P9 for one process.
  std::size_t memory_bytes_of(Rank rank) const;
  MemoryUse memory_use_of(Rank rank) const;
  /// For a hop on which that process has so many links to other nodes.
  GatewaySizes gateway_of(Rank rank, int links,
                          std::size_t packet_bytes = GatewaySizes::usual_packet_bytes) const;
  /// What the bound sets aside for that gateway.
  std::size_t gateway_bytes_of(Rank rank, int links) const;
  /// The bound for one process whose packets hold so many bytes. It passes the one that was asked
  /// for if they are so small that not even a block for each link fits.
  std::size_t memory_bytes_of(const Shape& shape, Rank rank, std::size_t packet_bytes) const;
  Demand demand_of(Rank rank) const;

  const Grid& grid() const { return lanes_ ? lanes_->grid() : *choice_.grid; }
  /// The bound that was asked for, or the default for this shape.
  std::size_t bound_bytes() const { return choice_.bound_bytes; }
  /// No route crosses the network more often.
  int network_crossings() const { return choice_.network_crossings; }
  int max_neighbours() const {
    return lanes_ ? lanes_->max_neighbours() : choice_.peak.neighbours();
  }
  std::size_t max_memory_bytes() const {
    if (lanes_) return lanes_->max_memory_bytes();
    return choice_.peak.memory_bytes(choice_.buffers, bound_bytes());
  }

 private:
  LinkCosts costs_;
  Choice choice_;
  std::optional<LanePlan> lanes_;
  bool may_pack_;
  Fabric fabric_;
  std::uint64_t label_;
  Occasion occasion_;
};

/// For a process that needs more than `plan` allows because its packets are small. Throws
/// MisuseError, saying how much would do, unless the bound may grow.
void refuse_small_packets(const Plan& plan, const Shape& shape, std::size_t max_item_bytes,
                          ConveyorOptions options, Rank rank, std::size_t packet_bytes);

}  // namespace relay
