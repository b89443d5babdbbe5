#include "plan_command.hpp"

#include <fmt/core.h>

#include <array>
#include <cstdlib>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "conveyor/plan.hpp"
#include "conveyor/tuning.hpp"
#include "estimate.hpp"
#include "relay/base/error.hpp"
#include "route/tables.hpp"

namespace {

using namespace relay;

constexpr int max_processes = 1'000'000;

struct Request {
  int processes = 0;
  int nodes = 1;
  std::size_t item_bytes = 16;
  ConveyorOptions options;
  /// The sender and the target, or nothing for the first rank and the last.
  std::vector<Rank> route;
  double items_per_process = 80e6;
  /// Without a link speed, nothing is estimated.
  tool::Hardware hardware{.round_trip_us = 50};
  bool json = false;
};

void check(const Request& request) {
  if (request.nodes > request.processes) {
    throw MisuseError(fmt::format("--nodes is {}, but -n, which counts all nodes' processes, is {}",
                                  request.nodes, request.processes));
  }
  for (const Rank rank : request.route) {
    if (rank < 0 || rank >= request.processes) {
      throw MisuseError(fmt::format("--route names rank {}, but the ranks are 0 to {}", rank,
                                    request.processes - 1));
    }
  }
}

/// The sender, and then where the item is after each hop.
std::vector<Rank> stops_of(const Grid& grid, Rank sender, Rank target) {
  const Journey journey{grid.groups().seat_of(sender), grid.groups().seat_of(target)};
  std::vector<Rank> stops{sender};
  for (int hop = 0; hop < grid.hops(); ++hop) {
    stops.push_back(grid.groups().rank_of(grid.step(hop, journey).to));
  }
  return stops;
}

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
               tag_bytes(plan.grid(), hop));
  }
  fmt::print("  network crossings  at most {} on a route\n", plan.network_crossings());
  fmt::print("  neighbours         at most {} a process (the limit at this size is {})\n",
             plan.max_neighbours(), tuning::neighbour_limit(shape.size()));
}

void print_route(const Shape& shape, const std::vector<Rank>& stops) {
  fmt::print("\nRoute from rank {} on node {} to rank {}\n", stops.front(),
             shape.node_of(stops.front()), stops.back());
  for (std::size_t hop = 1; hop < stops.size(); ++hop) {
    const Rank from = stops[hop - 1];
    const Rank to = stops[hop];
    if (from == to) {
      fmt::print("    {}. stays at rank {}\n", hop, to);
    } else {
      fmt::print("    {}. to rank {} on node {}, by {}\n", hop, to, shape.node_of(to),
                 shape.share_node(from, to) ? "shared memory" : "TCP");
    }
  }
}

void print_memory(const Plan& plan) {
  const Rank rank = rank_with_most_memory(plan);
  const Demand demand = plan.demand_of(rank);
  const BufferSizes& buffers = plan.buffers();
  const MemoryUse use = memory_use(demand, buffers);
  const auto print_row = [](std::size_t bytes, const std::string& what) {
    if (bytes > 0) fmt::print("  {:>10}  {}\n", size_text(bytes), what);
  };

  fmt::print("\nMemory of rank {}, which needs the most\n", rank);
  print_row(use.ring_link_bytes,
            fmt::format("links in memory: {}, with rings of {} and blocks of {}", demand.ring_links,
                        size_text(buffers.ring_bytes), size_text(buffers.block_bytes)));
  print_row(
      use.tcp_link_bytes,
      fmt::format("TCP links: {}, with socket buffers of {} and frames of {}", demand.tcp_links,
                  size_text(buffers.socket_bytes), size_text(buffers.frame_bytes)));
  print_row(use.fabric_bytes, "more for those links, as they go over UCX");
  print_row(use.tree_bytes, "links of the endgame's tree");
  print_row(use.table_bytes, "route tables");
  print_row(use.other_bytes, "everything else");
  print_row(use.total(), fmt::format("in all, under a bound of {}", size_text(plan.bound_bytes())));
}

std::optional<tool::Estimate> estimate_for(const Request& request, const Plan& plan) {
  if (request.hardware.link_gbit_per_s == 0) return std::nullopt;
  return tool::estimate({.processes = request.processes,
                         .nodes = request.nodes,
                         .hops = plan.hops(),
                         .network_crossings = plan.network_crossings(),
                         .items_per_process = request.items_per_process,
                         .item_bytes = request.item_bytes},
                        request.hardware);
}

void print_estimate(const Request& request, const tool::Estimate& estimate) {
  fmt::print("\nEstimate, not a measurement, for {:.0f} items a process to random targets\n",
             request.items_per_process);
  const auto print_row = [](double seconds, const std::string& what) {
    fmt::print("  {:>8.3g} s  {}\n", seconds, what);
  };
  print_row(estimate.network_s, fmt::format("the payload alone, at {:g} Gbit/s a node",
                                            request.hardware.link_gbit_per_s));
  print_row(estimate.cpu_s, "the cores' work alone");
  print_row(estimate.empty_epoch_s, fmt::format("an empty epoch, at a round trip of {:g} us",
                                                request.hardware.round_trip_us));
  print_row(estimate.best_phase_s, "the phase at best, if network and cores overlap");
  print_row(estimate.phase_s, "the phase, by the model of docs/scaling.md");
}

void print_json(const Shape& shape, const Plan& plan, const std::vector<Rank>& stops,
                const std::optional<tool::Estimate>& estimate) {
  nlohmann::ordered_json json{{"processes", shape.size()},
                              {"nodes", shape.node_count()},
                              {"groups", plan.grid().groups().count()},
                              {"hops", plan.hops()},
                              {"network_crossings", plan.network_crossings()},
                              {"max_neighbours", plan.max_neighbours()},
                              {"max_bytes_per_process", plan.max_memory_bytes()},
                              {"bound_bytes", plan.bound_bytes()},
                              {"ring_bytes", plan.buffers().ring_bytes},
                              {"block_bytes", plan.buffers().block_bytes},
                              {"frame_bytes", plan.buffers().frame_bytes},
                              {"socket_bytes", plan.buffers().socket_bytes},
                              {"route", stops}};
  if (estimate) {
    json["estimate"] = {{"network_s", estimate->network_s},
                        {"cpu_s", estimate->cpu_s},
                        {"empty_epoch_s", estimate->empty_epoch_s},
                        {"best_phase_s", estimate->best_phase_s},
                        {"phase_s", estimate->phase_s}};
  }
  fmt::print("{}\n", json.dump());
}

int explain(const Request& request) {
  check(request);
  const Shape shape = Shape::even(request.processes, request.nodes);
  const Plan plan{shape, request.item_bytes, with_environment(request.options)};
  const auto ends = request.route.empty() ? std::vector{0, shape.size() - 1} : request.route;
  const auto stops = stops_of(plan.grid(), ends.front(), ends.back());
  const auto estimate = estimate_for(request, plan);
  if (request.json) {
    print_json(shape, plan, stops, estimate);
  } else {
    print_grid(shape, plan);
    print_route(shape, stops);
    print_memory(plan);
    if (estimate) print_estimate(request, *estimate);
  }
  return EXIT_SUCCESS;
}

void add_estimate_options(CLI::App& plan, Request& request) {
  const auto add = [&](const char* flag, auto& value, const char* help) {
    return plan.add_option(flag, value, help)
        ->check(CLI::PositiveNumber.description(""))
        ->group("Estimate a phase");
  };
  auto* const link = add("--link-gbit", request.hardware.link_gbit_per_s,
                         "Gbit/s that TCP carries out of each node");
  add("--items", request.items_per_process, "Pushed by each process (default: 80 million)")
      ->needs(link);
  add("--round-trip-us", request.hardware.round_trip_us, "Between nodes (default: 50)")
      ->needs(link);
  add("--cores", request.hardware.cores, "Of each node (default: one a process)")->needs(link);
}

}  // namespace

void add_plan_command(CLI::App& app, int& exit_code) {
  const auto request = std::make_shared<Request>();
  CLI::App& plan =
      *app.add_subcommand("plan", "Explain a job's grid, routes and memory without running it");
  plan.add_option("-n", request->processes, "Processes in the whole job")
      ->required()
      ->check(CLI::Range(1, max_processes));
  plan.add_option("--nodes", request->nodes, "Nodes, which share them evenly (default: 1)")
      ->check(CLI::Range(1, max_processes));
  plan.add_option("--hops", request->options.hops, "Hops (default: RELAY_HOPS, or the best)")
      ->check(CLI::Range(1, max_hops));
  plan.add_option("--item-bytes", request->item_bytes, "Size of the largest item (default: 16)")
      ->check(CLI::Range(std::size_t{1}, tuning::max_buffer_bytes));
  plan.add_option("--memory", request->options.memory_bytes,
                  "Bound for each process, such as 16M (default: RELAY_MEMORY_BYTES, or 8M)")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/false).description(""))
      ->type_name("BYTES");
  plan.add_option("--route", request->route, "The route to show (default: first rank to last)")
      ->expected(2)
      ->option_text("FROM TO");
  plan.add_flag("--json", request->json, "Print one line of JSON");
  add_estimate_options(plan, *request);
  plan.footer("Example: relay plan -n 4096 --nodes 256 --link-gbit 10");
  plan.callback([request, &exit_code] { exit_code = explain(*request); });
}
