#include "plan/estimate.hpp"

#include <algorithm>
#include <cmath>

#include "plan/fitted_costs.hpp"

namespace relay::tool {
namespace {

constexpr double bytes_per_gbit = 1e9 / 8;
constexpr double seconds_per_us = 1e-6;
/// The runs had items of this size. Larger ones are taken to cost in proportion.
constexpr double fitted_item_bytes = 16;

}  // namespace

Estimate estimate(const Phase& phase, const Hardware& hardware) {
  const double width = std::ceil(1.0 * phase.processes / phase.nodes);
  const double node_items = width * phase.items_per_process;
  const auto item_bytes = static_cast<double>(phase.item_bytes);
  const double leaving_bytes = node_items * item_bytes * (phase.nodes - 1) / phase.nodes;
  const double cores = hardware.cores == 0 ? width : std::min<double>(hardware.cores, width);
  const double stops = (phase.hops + 1) * std::max(1.0, item_bytes / fitted_item_bytes);
  const double round_trips =
      fitted::epoch_round_trips + fitted::epoch_round_trips_per_doubling * std::log2(phase.nodes);

  Estimate result{
      .network_s =
          leaving_bytes * phase.network_crossings / (hardware.link_gbit_per_s * bytes_per_gbit),
      .cpu_s = node_items * stops * fitted::cpu_s_per_stop / cores,
      .empty_epoch_s = std::max(1.0, round_trips) * hardware.round_trip_us * seconds_per_us};
  result.best_phase_s = std::max(result.network_s, result.cpu_s) + result.empty_epoch_s;
  result.phase_s = std::max(result.best_phase_s, fitted::network_factor * result.network_s +
                                                     result.cpu_s + result.empty_epoch_s);
  return result;
}

}  // namespace relay::tool
