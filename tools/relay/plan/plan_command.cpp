#include "plan/plan_command.hpp"

#include <fmt/core.h>

#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <vector>

#include "command_line.hpp"
#include "job/process_memory.hpp"
#include "plan/estimate.hpp"
#include "plan/plan.hpp"
#include "plan/plan_text.hpp"
#include "plan/tuning.hpp"
#include "relay/base/error.hpp"

namespace relay::tool {
namespace {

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
  Hardware hardware{.round_trip_us = 50};
  /// Output for scripts, with no gain to measure. It is off because the default is for people. No
  /// journal entry; see `relay plan --help`.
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

std::optional<Estimate> estimate_for(const Request& request, const Plan& plan) {
  if (request.hardware.link_gbit_per_s == 0) return std::nullopt;
  return estimate({.processes = request.processes,
                   .nodes = request.nodes,
                   .hops = plan.hops(),
                   .network_crossings = plan.network_crossings(),
                   .items_per_process = request.items_per_process,
                   .item_bytes = request.item_bytes},
                  request.hardware);
}

void print_json(const Shape& shape, const Plan& plan, const std::vector<Rank>& stops,
                const std::optional<Estimate>& estimate) {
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
  json["whole_process_bytes"] =
      plan.max_memory_bytes() + ProcessMemory::of(shape, plan.max_neighbours()).total();
  if (estimate) {
    json["estimate"] = {{"network_s", estimate->network_s},
                        {"cpu_s", estimate->cpu_s},
                        {"empty_epoch_s", estimate->empty_epoch_s},
                        {"best_phase_s", estimate->best_phase_s},
                        {"phase_s", estimate->phase_s}};
  }
  fmt::print("{}\n", json.dump());
}

void explain(const Request& request) {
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
    print_route(shape, plan.fabric(), stops);
    print_memory(plan);
    print_process_memory(shape, plan);
    if (estimate) print_estimate(request.items_per_process, request.hardware, *estimate);
  }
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

void add_plan_command(CLI::App& app) {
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
      ->transform(cli::bytes())
      ->type_name("BYTES");
  plan.add_option("--route", request->route, "The route to show (default: first rank to last)")
      ->expected(2)
      ->option_text("FROM TO");
  plan.add_flag("--json", request->json, "Print one line of JSON");
  add_estimate_options(plan, *request);
  plan.footer("Example: relay plan -n 4096 --nodes 256 --link-gbit 10");
  plan.callback([request] { explain(*request); });
}

}  // namespace relay::tool
