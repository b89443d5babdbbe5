#include "phase/report.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <cstdio>
#include <map>
#include <set>

namespace bench::phase {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t last_nodes_named = 3;

/// A node has ended a step when all its processes have, and its costs are their sum.
struct NodeStep {
  int node = 0;
  std::string host;
  Step step;
};

using StepsByNode = std::map<int, NodeStep>;

void add_process(Step& node, const Step& process) {
  node.has_failed |= process.has_failed;
  node.begin_seconds = std::max(node.begin_seconds, process.begin_seconds);
  node.end_seconds = std::max(node.end_seconds, process.end_seconds);
  node.user_seconds += process.user_seconds;
  node.system_seconds += process.system_seconds;
  node.context_switches += process.context_switches;
  node.wire_bytes += process.wire_bytes;
}

std::map<StepId, StepsByNode> steps_of(const std::vector<ProcessRecord>& records) {
  std::map<StepId, StepsByNode> steps;
  for (const ProcessRecord& record : records) {
    for (const Step& step : record.steps) {
      const auto [entry, is_first] =
          steps[step.id].try_emplace(record.node, NodeStep{record.node, record.host, step});
      if (!is_first) add_process(entry->second.step, step);
    }
  }
  return steps;
}

Step whole_job(const StepsByNode& nodes) {
  Step job = nodes.begin()->second.step;
  for (auto node = std::next(nodes.begin()); node != nodes.end(); ++node) {
    add_process(job, node->second.step);
  }
  return job;
}

double rounded(double number) {
  return std::round(number * 1e4) / 1e4;
}

/// The least value that `share` of the nodes do not exceed.
template <typename Number>
double quantile(const StepsByNode& nodes, Number Step::*field, double share) {
  std::vector<double> values;
  for (const auto& [number, node] : nodes) values.push_back(static_cast<double>(node.step.*field));
  std::ranges::sort(values);
  const double count = std::ceil(share * static_cast<double>(values.size()));
  return rounded(values[static_cast<std::size_t>(count) - 1]);
}

template <typename Number>
Json median_and_max(const StepsByNode& nodes, Number Step::*field) {
  return {{"median", quantile(nodes, field, 0.5)}, {"max", quantile(nodes, field, 1)}};
}

Json last_nodes(const StepsByNode& nodes) {
  std::multimap<double, const NodeStep*, std::greater<>> latest_first;
  for (const auto& [number, node] : nodes) latest_first.emplace(node.step.end_seconds, &node);
  Json last = Json::array();
  for (const auto& [end_seconds, node] : latest_first) {
    if (last.size() == last_nodes_named) break;
    last.push_back({{"node", node->node},
                    {"host", node->host},
                    {"ended", rounded(end_seconds)},
                    {"user_seconds", rounded(node->step.user_seconds)},
                    {"system_seconds", rounded(node->step.system_seconds)},
                    {"wire_bytes", node->step.wire_bytes}});
  }
  return last;
}

Json describe(const StepsByNode& nodes) {
  const Step job = whole_job(nodes);
  return {{"step", step_names[static_cast<std::size_t>(job.id.kind)]},
          {"phase", job.id.phase},
          {"generation", job.id.generation},
          {"failed", job.has_failed},
          {"seconds", rounded(job.end_seconds - job.begin_seconds)},
          {"ended",
           {{"half", quantile(nodes, &Step::end_seconds, 0.5)},
            {"most", quantile(nodes, &Step::end_seconds, 0.9)},
            {"all", quantile(nodes, &Step::end_seconds, 1)}}},
          {"user_seconds", median_and_max(nodes, &Step::user_seconds)},
          {"system_seconds", median_and_max(nodes, &Step::system_seconds)},
          {"context_switches", median_and_max(nodes, &Step::context_switches)},
          {"wire_bytes", job.wire_bytes},
          {"last", last_nodes(nodes)}};
}

/// The sums of the outcomes, but for the memory, which is that of the process that needed most.
Outcome total_of(const std::vector<ProcessRecord>& records) {
  Outcome total;
  for (const ProcessRecord& record : records) {
    total.expected += record.outcome.expected;
    total.observed += record.outcome.observed;
    total.keys += record.outcome.keys;
    total.peak_bytes = std::max(total.peak_bytes, record.outcome.peak_bytes);
    total.held_bytes = std::max(total.held_bytes, record.outcome.held_bytes);
  }
  return total;
}

/// What lies between the start of the clock and the end of the last phase.
Step timed_part(const std::map<StepId, StepsByNode>& steps) {
  Step timed;
  for (const auto& [id, nodes] : steps) {
    const bool is_before = id.generation == 0 && id.phase == 0 && id.kind <= StepKind::barrier;
    if (!is_before && id.kind != StepKind::walk) add_process(timed, whole_job(nodes));
  }
  return timed;
}

void print_for_people(Json figures) {
  fmt::print("{:<10}{:>6}{:>9}  {:>27}  {:>17}{:>10}\n", "step", "phase", "seconds",
             "ended by half, 90%, all", "median user, sys", "wire MB");
  for (const Json& step : figures["steps"]) {
    const auto number = [&](const char* field, const char* part) -> double {
      return step[field][part];
    };
    fmt::print("{:<10}{:>6}{:>9.3f}  {:>9.3f}{:>9.3f}{:>9.3f}  {:>9.3f}{:>8.3f}{:>10.1f}{}\n",
               step["step"].get<std::string>(), step["phase"].get<int>(),
               step["seconds"].get<double>(), number("ended", "half"), number("ended", "most"),
               number("ended", "all"), number("user_seconds", "median"),
               number("system_seconds", "median"), step["wire_bytes"].get<double>() / 1e6,
               step["failed"].get<bool>() ? "  failed" : "");
  }
  figures.erase("steps");
  for (const auto& field : figures.items()) {
    fmt::print("{:<24}{}\n", field.key(), field.value().dump());
  }
}

}  // namespace

bool print_report(const Settings& settings, int launched, const std::vector<ProcessRecord>& records,
                  const Json& own_fields) {
  std::uint64_t updates = 0;
  for (std::uint64_t phase = 0; phase < settings.phases; ++phase) {
    updates += settings.keys_of(phase, launched).updates;
  }
  std::set<int> nodes;
  for (const ProcessRecord& record : records) nodes.insert(record.node);
  const Outcome total = total_of(records);
  const bool is_right = total.observed == total.expected && total.observed.updates == updates;
  const auto steps = steps_of(records);
  const Step timed = timed_part(steps);
  const auto per_update = [&](double amount) {
    return rounded(amount / static_cast<double>(updates));
  };

  Json figures{{"verified", is_right},
               {"outcome", "done"},
               {"seconds", rounded(timed.end_seconds)},
               {"updates", updates},
               {"updates_per_s", std::round(static_cast<double>(updates) / timed.end_seconds)},
               {"ns_per_update", per_update(1e9 * timed.end_seconds * launched)},
               {"cpu_ns_per_update", per_update(1e9 * (timed.user_seconds + timed.system_seconds))},
               {"wire_bytes", timed.wire_bytes},
               {"wire_bytes_per_update", per_update(static_cast<double>(timed.wire_bytes))},
               {"table_keys", total.keys},
               {"max_peak_bytes", total.peak_bytes},
               {"max_held_bytes", total.held_bytes},
               {"processes", records.size()},
               {"nodes", nodes.size()},
               {"work", settings.work},
               {"seed", settings.seed}};
  figures.update(own_fields);
  for (const auto& [id, by_node] : steps) figures["steps"].push_back(describe(by_node));

  if (settings.json) {
    fmt::print("{}\n", figures.dump());
  } else {
    print_for_people(figures);
  }
  static_cast<void>(std::fflush(stdout));
  return is_right;
}

}  // namespace bench::phase
