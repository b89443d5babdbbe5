#include "plan/plan_text.hpp"

#include <fmt/core.h>

#include <array>
#include <string>

#include "job/process_memory.hpp"
#include "plan/tuning.hpp"
#include "route/tables.hpp"

namespace relay::tool {
namespace {

Rank rank_with_most_memory(const Plan& plan) {
  const std::size_t most = plan.max_memory_bytes();
  Rank rank = 0;
  while (plan.memory_bytes_of(rank) < most) ++rank;
  return rank;
}

std::string size_text(std::size_t bytes) {
  if (bytes < tuning::kib) return fmt::format("{} B", bytes);
  if (bytes < tuning::mib) return fmt::format("{:.1f} KiB", 1.0 * bytes / tuning::kib);
  return fmt::format("{:.2f} MiB", 1.0 * bytes / tuning::mib);
}

const char* purpose_of(int hop, int hops) {
  constexpr std::array from_the_end{"within the target's group, to the target",
                                    "across to the target's group",
                                    "within the sender's group, to a gateway"};
  return hops == 1 ? "straight to the target" : from_the_end.at(hops - 1 - hop);
}

const char* name_of(Fabric fabric) {
  return fabric == Fabric::tcp ? "TCP" : "UCX";
}

}  // namespace

void print_grid(const Shape& shape, const Plan& plan) {
  const GroupsSummary& groups = plan.grid().groups().summary();
  fmt::print("Grid\n  processes          {}\n  nodes              {}\n", shape.size(),
             shape.node_count());
  if (plan.hops() > 1) {
    fmt::print("  groups             {} of {}", groups.count, groups.min_width);
    if (groups.max_width > groups.min_width) fmt::print(" to {}", groups.max_width);
    if (groups.mixed_groups == 0) {
      fmt::print(", each on one node\n");
    } else {
      fmt::print(", {} of them on several nodes\n", groups.mixed_groups);
    }
  }
  fmt::print("  hops               {}\n", plan.hops());
  for (int hop = 0; hop < plan.hops(); ++hop) {
    fmt::print("    {}. {} (tags of {} B)\n", hop + 1, purpose_of(hop, plan.hops()),
               tag_bytes(plan.grid(), hop == 0 && plan.has_lanes() ? 1 : hop));
  }
  fmt::print("  network crossings  at most {} on a route\n", plan.network_crossings());
  fmt::print("  neighbours         at most {} a process (more than {} only to save a crossing)\n",
             plan.max_neighbours(), tuning::neighbour_limit(shape.size()));
}

void print_route(const Shape& shape, Fabric fabric, const std::vector<Rank>& stops) {
  fmt::print("\nRoute from rank {} on node {} to rank {}\n", stops.front(),
             shape.node_of(stops.front()), stops.back());
  for (std::size_t hop = 1; hop < stops.size(); ++hop) {
    const Rank from = stops[hop - 1];
    const Rank to = stops[hop];
    if (from == to) {
      fmt::print("    {}. stays at rank {}\n", hop, to);
    } else {
      fmt::print("    {}. to rank {} on node {}, by {}\n", hop, to, shape.node_of(to),
                 shape.share_node(from, to) ? "shared memory" : name_of(fabric));
    }
  }
}

void print_memory(const Plan& plan) {
  const Rank rank = rank_with_most_memory(plan);
  const Demand demand = plan.demand_of(rank);
  const BufferSizes& buffers = plan.buffers();
  const MemoryUse use = plan.memory_use_of(rank);
  const auto print_row = [](std::size_t bytes, const std::string& what) {
    if (bytes > 0) fmt::print("  {:>10}  {}\n", size_text(bytes), what);
  };

  fmt::print("\nMemory of rank {}, which needs the most\n", rank);
  int ring_links = demand.ring_links;
  if (plan.has_lanes()) {
    const LanePool::Sizes pool = plan.lane_pool_of(rank);
    ring_links = pool.writers;
    print_row(
        use.lane_bytes,
        fmt::format("lanes: one to each node, and a gateway's pool of {} blocks", pool.blocks));
  }
  print_row(use.ring_link_bytes,
            fmt::format("links in memory: {}, with rings of {} and blocks of {}", ring_links,
                        size_text(buffers.ring_bytes), size_text(buffers.block_bytes)));
  if (demand.tcp_links > 0) {
    const GatewaySizes gateway = plan.gateway_of(rank, demand.tcp_links);
    const auto blocks_text = [&](int blocks) { return size_text(blocks * gateway.block_bytes); };
    print_row(use.tcp_link_bytes, fmt::format("links between nodes: {}, in blocks of {}",
                                              demand.tcp_links, blocks_text(1)));
    const auto print_part = [](std::size_t bytes, const std::string& what) {
      if (bytes > 0) fmt::print("  {:>22}  {}\n", size_text(bytes), what);
    };
    print_part(gateway.pool_bytes(), fmt::format("a pool in which bursts of up to {} gather",
                                                 blocks_text(gateway.burst)));
    print_part(gateway.inbox_bytes(),
               fmt::format("room for what is granted: {} a link, and {} for whichever asks",
                           blocks_text(gateway.standing), blocks_text(gateway.floating)));
    print_part(gateway.kernel_bytes(), "the most that those grants let the kernel hold, both ways");
  }
  print_row(use.fabric_bytes, plan.is_encrypted() ? "more for those links, as they are encrypted"
                                                  : "more for those links, as they go over UCX");
  print_row(use.tree_bytes, "links of the endgame's tree");
  print_row(use.table_bytes, "route tables");
  print_row(use.other_bytes, "everything else, with an allowance for the job itself");
  print_row(use.total(), fmt::format("in all, under a bound of {}", size_text(plan.bound_bytes())));
}

void print_process_memory(const Shape& shape, const Plan& plan) {
  const ProcessMemory rest = ProcessMemory::of(shape, plan.max_neighbours());
  const auto print_row = [](std::size_t bytes, const char* what) {
    fmt::print("  {:>10}  {}\n", size_text(bytes), what);
  };
  fmt::print("\nMemory of a process, besides its conveyors\n");
  print_row(rest.roster_bytes, "its share of the roster");
  print_row(rest.system_bytes, "the control thread, page tables and sockets");
  print_row(rest.planning_bytes, "planning, only while it makes a conveyor");
  print_row(rest.total() + plan.max_memory_bytes(), "at the peak, with this conveyor");
}

void print_estimate(double items_per_process, const Hardware& hardware, const Estimate& estimate) {
  fmt::print("\nEstimate, not a measurement, for {:.0f} items a process to random targets\n",
             items_per_process);
  const auto print_row = [](double seconds, const std::string& what) {
    fmt::print("  {:>8.3g} s  {}\n", seconds, what);
  };
  print_row(estimate.network_s,
            fmt::format("the payload alone, at {:g} Gbit/s a node", hardware.link_gbit_per_s));
  print_row(estimate.cpu_s, "the cores' work alone");
  print_row(estimate.empty_epoch_s,
            fmt::format("an empty epoch, at a round trip of {:g} us", hardware.round_trip_us));
  print_row(estimate.best_phase_s, "the phase at best, if network and cores overlap");
  print_row(estimate.phase_s, "the phase, by the model of docs/scaling.md");
}

}  // namespace relay::tool
