#!/usr/bin/env python3
"""Fits the cost model of `relay plan` to the kept runs, and writes its fitted_costs.hpp."""

import math
import statistics

import measures

HEADER = """\
// The constants of estimate.cpp. bench/scale/fit.py writes this file from bench/results/scaling/.
#pragma once

namespace relay::tool::fitted {{

/// For one item at one stop on its route, the sender and the target included.
inline constexpr double cpu_s_per_stop = {cpu_s_per_stop:.3g};
/// What is left of a phase without that work, over the time that raw TCP takes.
inline constexpr double network_factor = {network_factor:.3g};
/// An empty epoch: a line over the logarithm of the number of nodes.
inline constexpr double epoch_round_trips = {epoch.intercept:.3g};
inline constexpr double epoch_round_trips_per_doubling = {epoch.slope:.3g};

}}  // namespace relay::tool::fitted
"""
# With this many on a node, every route crosses the network once, up to 1,000 nodes.
WIDTH = 16


def cpu_s_per_stop(run):
    machines, result = run["machines"], run["result"]
    share = machines["cpu_job_user"]["median"] + machines["cpu_job_system"]["median"]
    stops = measures.payload_of(run) * (result["hops"] + 1)
    return share * run["cores"] * result["seconds"] / stops


def network_factor(run, runs, stop_s):
    raw = measures.raw_bytes_per_s(run, runs)
    if raw is None:
        return None
    result, items = run["result"], measures.payload_of(run)
    raw_s = items * result["item_bytes"] * (run["nodes"] - 1) / run["nodes"] / raw
    cpu_s = items * (result["hops"] + 1) * stop_s / min(run["cores"], run["per"])
    return (result["seconds"] - cpu_s) / raw_s


def medians_by_nodes(kind, value_of, runs):
    """So that a size counts once, however often it was run."""
    by_size = measures.Measure("", (kind,), value_of).by_size(runs)
    return {nodes: statistics.median(values)
            for (per, nodes), values in by_size.items() if per == WIDTH}


def main():
    runs = measures.read_runs(measures.RUNS)
    stop_costs = medians_by_nodes("uniform", lambda run, _: cpu_s_per_stop(run), runs)
    stop_s = statistics.mean(stop_costs.values())
    factors = medians_by_nodes("uniform", lambda run, _: network_factor(run, runs, stop_s), runs)
    trips = medians_by_nodes("empty", measures.EPOCH_TRIPS.value_of, runs)
    epoch = statistics.linear_regression(list(map(math.log2, trips)), list(trips.values()))
    text = HEADER.format(cpu_s_per_stop=stop_s, network_factor=statistics.mean(factors.values()),
                         epoch=epoch)
    (measures.ROOT / "tools/relay/plan/fitted_costs.hpp").write_text(text)
    print(text)


if __name__ == "__main__":
    main()
