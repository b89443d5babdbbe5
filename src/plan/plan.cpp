#include "plan/plan.hpp"

#include <algorithm>
#include <span>

#include "channel/checksum.hpp"
#include "os/environment.hpp"
#include "os/text.hpp"
#include "plan/tuning.hpp"
#include "relay/base/error.hpp"
#include "route/tables.hpp"

namespace relay {
namespace {

void fill_size(std::size_t& bytes, const char* variable) {
  if (bytes == 0) bytes = os::bytes_from_environment(variable).value_or(0);
}

}  // namespace

ConveyorOptions with_environment(ConveyorOptions options) {
  if (!options.memory_bytes) {
    options.memory_bytes = os::bytes_from_environment("RELAY_MEMORY_BYTES");
  }
  if (!options.hops) options.hops = os::count_from_environment("RELAY_HOPS");
  if (!options.max_nap) options.max_nap = os::seconds_from_environment("RELAY_MAX_NAP_S");
  if (!options.packing) options.packing = os::switch_from_environment("RELAY_PACKING");
  // UCX is off by default: see ConveyorOptions::fabric, and journal/55-ucx.md.
  if (!options.fabric) options.fabric = os::fabric_from_environment("RELAY_FABRIC");
  fill_size(options.buffers.ring_bytes, "RELAY_RING_BYTES");
  fill_size(options.buffers.block_bytes, "RELAY_BLOCK_BYTES");
  fill_size(options.buffers.frame_bytes, "RELAY_FRAME_BYTES");
  fill_size(options.buffers.socket_bytes, "RELAY_SOCKET_BYTES");
  return options;
}

std::optional<bool> lanes_from_environment() {
  return os::switch_from_environment("RELAY_LANES");
}

Plan::Plan(const Shape& shape, std::size_t max_item_bytes, const ConveyorOptions& options,
           Occasion occasion, std::optional<bool> may_have_lanes, Reach reach, bool encrypts)
    : costs_(shape, encrypts),
      choice_(choose_grid(shape, costs_, max_item_bytes, options, occasion, reach)),
      lanes_(may_have_lanes.value_or(!options.hops)
                 ? LanePlan::choose(choice_, costs_, max_item_bytes, options)
                 : std::nullopt),
      may_pack_(options.packing.value_or(true)),
      fabric_(options.fabric.value_or(Fabric::tcp)),
      label_(options.label),
      occasion_(occasion) {
  if (encrypts && fabric_ != Fabric::tcp) {
    throw MisuseError(
        "This job encrypts, and links over UCX can't be encrypted. Leave the option fabric "
        "(RELAY_FABRIC) at tcp, or run without --key-file and RELAY_KEY_FILE");
  }
}

std::uint64_t Plan::fingerprint() const {
  const BufferSizes& sizes = buffers();
  std::vector<std::uint64_t> facts{static_cast<std::uint64_t>(hops()),
                                   sizes.ring_bytes,
                                   sizes.block_bytes,
                                   sizes.frame_bytes,
                                   sizes.socket_bytes,
                                   static_cast<std::uint64_t>(fabric_),
                                   label_,
                                   static_cast<std::uint64_t>(has_lanes()),
                                   static_cast<std::uint64_t>(choice_.reach)};
  const Groups& groups = grid().groups();
  constexpr std::size_t most_facts = 1024;
  for (Rank rank = 0; rank < groups.job_size(); ++rank) {
    if (facts.size() >= most_facts) facts = {checksum(std::as_bytes(std::span{facts}), /*seed=*/0)};
    const Seat seat = groups.seat_of(rank);
    facts.push_back(seat.group);
    facts.push_back(seat.member);
    facts.push_back(groups.node_of(seat).begin);
  }
  return checksum(std::as_bytes(std::span{facts}), /*seed=*/0);
}

bool Plan::lends_bursts(Rank rank, bool shares_its_core) const {
  if (is_encrypted()) return false;
  if (fabric_ != Fabric::tcp || buffers().frame_bytes <= 2 * page_bytes) return false;
  if (has_lanes()) return true;
  const int links = demand_of(rank).tcp_links;
  return !shares_its_core && links > 0 && links <= tuning::most_lending_links;
}

Routes Plan::routes_of(Rank rank) const {
  return has_lanes() ? make_routes_by_lanes(grid(), rank) : make_routes(grid(), rank);
}

int Plan::neighbours_of(Rank rank) const {
  return demand_of(rank).neighbours;
}

std::size_t Plan::memory_bytes_of(Rank rank) const {
  return memory_use_of(rank).total();
}

MemoryUse Plan::memory_use_of(Rank rank) const {
  if (lanes_) return lanes_->memory_use(demand_of(rank), rank);
  return memory_use(demand_of(rank), choice_.buffers, bound_bytes());
}

GatewaySizes Plan::gateway_of(Rank rank, int links, std::size_t packet_bytes) const {
  if (has_lanes()) {
    return GatewaySizes::for_lanes(gateway_bytes_of(rank, links), links,
                                   lane_pool_of(rank).shared_blocks(), buffers().frame_bytes,
                                   packet_bytes);
  }
  return GatewaySizes::within(gateway_bytes_of(rank, links), links, buffers().frame_bytes,
                              packet_bytes);
}

std::size_t Plan::gateway_bytes_of(Rank rank, int links) const {
  return links * (memory_use_of(rank).tcp_link_bytes / demand_of(rank).tcp_links);
}

std::size_t Plan::memory_bytes_of(const Shape& shape, Rank rank, std::size_t packet_bytes) const {
  std::size_t bytes = memory_bytes_of(rank);
  const Routes routes = routes_of(rank);
  for (const HopRoutes& hop : routes.hops) {
    const auto is_remote = [&](Rank peer) { return !shape.share_node(rank, peer); };
    const auto links = static_cast<int>(std::ranges::count_if(hop.peers, is_remote));
    if (links == 0) continue;
    const std::size_t planned_bytes = gateway_bytes_of(rank, links);
    bytes +=
        std::max(gateway_of(rank, links, packet_bytes).footprint(), planned_bytes) - planned_bytes;
  }
  return bytes;
}

Demand Plan::demand_of(Rank rank) const {
  return relay::demand_of(grid(), costs_, fabric_, rank);
}

void refuse_small_packets(const Plan& plan, const Shape& shape, std::size_t max_item_bytes,
                          ConveyorOptions options, Rank rank, std::size_t packet_bytes) {
  const bool is_left_to_relay = !options.memory_bytes && !options.hops;
  if (is_left_to_relay && shape.size() > tuning::largest_job_with_fixed_default) return;
  if (plan.occasion() == Occasion::regroup) return;

  // A larger bound may bring larger blocks, or another grid.
  constexpr int most_doublings = 10;
  options.memory_bytes = plan.bound_bytes();
  for (int doublings = 0; doublings < most_doublings; ++doublings) {
    *options.memory_bytes *= 2;
    const Plan larger{shape, max_item_bytes, options, plan.occasion()};
    if (larger.memory_bytes_of(shape, rank, packet_bytes) <= larger.bound_bytes()) break;
  }
  throw MisuseError(
      concat("With the buffers that were chosen for it, a memory bound of ", plan.bound_bytes(),
             " bytes is too small for a network whose packets hold only ", packet_bytes,
             " bytes. Raise its MTU, or raise memory_bytes (RELAY_MEMORY_BYTES) to ",
             *options.memory_bytes, " bytes"));
}

}  // namespace relay
