"""What the kept runs say about each size of job. Only verified runs with default settings count."""

import collections
import dataclasses
import json
import pathlib
import statistics

import records
import steps

ROOT = pathlib.Path(__file__).resolve().parents[2]
RUNS = ROOT / "bench/results/scaling/runs.jsonl"
# relay-bench's table, which is the application's own data.
TABLE_BYTES = 512 << 10
MIB = 1 << 20


def read_runs(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def is_standard(run):
    """Nodes that share a machine are an emulation, and say nothing of that many machines."""
    step = steps.parse_step(run["step"])
    is_unusual = step.environment or step.other_bin or step.settings["launchers"] > 1
    return run["result"]["verified"] and not is_unusual


def payload_of(run):
    return run["result"]["items"] * run["per"]


def were_in_turn(one, other):
    """In one series, on the same machines, with the same bytes."""
    def conditions(run):
        return run["site"], run["name"].rpartition("-")[0], run["nodes"], payload_of(run)

    return conditions(one) == conditions(other)


def best_of_peers(run, runs, kind, score):
    """The median score, at their best settings, of that kind's runs in turn with this one."""
    by_settings = collections.defaultdict(list)
    for other in runs:
        if other["kind"] == kind and is_standard(other) and were_in_turn(run, other):
            step = steps.parse_step(other["step"])
            by_settings[other["per"], *step.flags].append(score(other))
    return max(map(statistics.median, by_settings.values()), default=None)


def raw_bytes_per_s(run, runs):
    return best_of_peers(run, runs, "tcp", records.node_bytes_per_s)


def ratio_to(peer_kind, score):
    def ratio(run, runs):
        peer = best_of_peers(run, runs, peer_kind, score)
        return peer and score(run) / peer

    return ratio


def time_over_uniform(run, runs):
    alike = [other for other in runs if other["per"] == run["per"]]
    speedup = ratio_to("uniform", records.node_bytes_per_s)(run, alike)
    return speedup and 1 / speedup


def scaled(value, unit):
    return value and value / unit


def peak(run, figure):
    return run["machines"].get(figure, {}).get("max")


def memory_mib(run, figure="memory_bytes"):
    most = peak(run, figure)
    return most and (most - TABLE_BYTES) / MIB


def epoch_round_trips(run):
    return run["result"]["seconds_per_epoch"] / run["machines"]["round_trip_s"]["median"]


def told_after_s(run, _):
    return run["result"].get("told_after_s")


@dataclasses.dataclass(frozen=True)
class Measure:
    title: str
    kinds: tuple
    # Of a run and all the runs. None if this run can't tell.
    value_of: object
    # Of several runs: the median, or the worst where there is a promise.
    pick: object = statistics.median

    def by_size(self, runs):
        """Every run's value, by (processes a node, nodes)."""
        values = collections.defaultdict(list)
        for run in filter(is_standard, runs):
            if run["kind"] in self.kinds and (value := self.value_of(run, runs)) is not None:
                values[run["per"], run["nodes"]].append(value)
        return dict(sorted(values.items()))


RATE = Measure("MB/s a node", ("uniform",), lambda run, _: records.node_bytes_per_s(run) / 1e6)
RAW = Measure("Raw TCP, MB/s", ("uniform",),
              lambda run, runs: scaled(raw_bytes_per_s(run, runs), 1e6))
SHARE = Measure("Share of raw TCP", ("uniform",), ratio_to("tcp", records.node_bytes_per_s))
HOT_SHARE = Measure("Hot node's share of raw TCP", ("hot",),
                    ratio_to("tcp-into-one", records.hot_intake_bytes_per_s))
HOT_KEYS = Measure("Hot keys' time over uniform", ("hot-keys",), time_over_uniform)
MEMORY = Measure("Memory, MiB", ("uniform", "hot"), lambda run, _: memory_mib(run), max)
NEIGHBOURS = Measure("Neighbours", ("uniform", "hot"), lambda run, _: peak(run, "neighbours"), max)
STARTUP = Measure("Start-up, s", ("uniform", "hot", "empty"), lambda run, _: run["startup_s"], max)
EPOCH = Measure("Empty epoch, ms", ("empty",),
                lambda run, _: 1000 * run["result"]["seconds_per_epoch"])
EPOCH_TRIPS = Measure("Empty epoch, round trips", ("empty",), lambda run, _: epoch_round_trips(run))
KILL = Measure("Told of a kill, s", ("kill",), told_after_s, max)
DESTROY = Measure("Told of a destroyed machine, s", ("destroy",), told_after_s, max)
SPLIT = Measure("Told of a split, s", ("split",), told_after_s, max)
REGROUP = Measure("Regroup, s", ("kill", "destroy", "split"),
                  lambda run, _: run.get("regroup_s"), max)
