// The constants of estimate.cpp. bench/scale/fit.py writes this file from bench/results/scaling/.
#pragma once

namespace relay::tool::fitted {

/// For one item at one stop on its route, the sender and the target included.
inline constexpr double cpu_s_per_stop = 1.51e-08;
/// What is left of a phase without that work, over the time that raw TCP takes.
inline constexpr double network_factor = 1.34;
/// An empty epoch: a line over the logarithm of the number of nodes.
inline constexpr double epoch_round_trips = 2.15;
inline constexpr double epoch_round_trips_per_doubling = 1.86;

}  // namespace relay::tool::fitted
