"""Boils all the machines' figures of one step down to a small record, and to one line."""

import collections
import math
import statistics

import steps

MOST_COMPLAINTS = 3
MOST = 0.9
LAST_MACHINES = 3


def rounded(number):
    """Moments keep their milliseconds."""
    if isinstance(number, int):
        return number
    return round(number, 4) if abs(number) >= 1 else float(f"{number:.3g}")


def spread_of(values):
    """`values` are by machine."""
    highest = max(values, key=values.get)
    spread = {"min": min(values.values()), "median": statistics.median(values.values()),
              "most": sorted(values.values())[math.ceil(MOST * len(values)) - 1],
              "max": values[highest], "max_on": highest}
    return {name: rounded(number) for name, number in spread.items()}


def summarize(reports):
    """`reports` are by machine. The first of them, which has the hot process, is kept apart too."""
    by_figure = collections.defaultdict(dict)
    for machine, report in reports.items():
        for name, value in report.items():
            by_figure[name][machine] = value
    words = by_figure.pop("last_words", {}) | by_figure.pop("error", {})
    spreads = {name: spread_of(values) for name, values in by_figure.items()}
    for name, value in next(iter(reports.values())).items():
        if name in spreads:
            spreads[name]["first"] = rounded(value)
    sent_after = by_figure["sent_after_s"]
    last = sorted(sent_after, key=sent_after.get, reverse=True)[:LAST_MACHINES]
    last_senders = {machine: {name: rounded(value) for name, value in reports[machine].items()
                              if name.startswith(("cpu_", "sent_"))} for machine in last}
    return {"machines": spreads, "last_senders": last_senders, "failed_machines": len(words),
            "last_words": dict(list(words.items())[:MOST_COMPLAINTS])}


def node_bytes_per_s(record):
    """The payload that the average node got to other nodes, until the slowest had finished."""
    result = record["result"]
    if "node_bytes_per_s" in result:
        return result["node_bytes_per_s"]
    nodes = record["nodes"]
    return result["updates_per_s"] * result["item_bytes"] * (nodes - 1) / nodes**2


def hot_intake_bytes_per_s(record):
    """The payload that came into the hot process's node from the others."""
    result = record["result"]
    if "max_node_intake_bytes_per_s" in result:
        return result["max_node_intake_bytes_per_s"]
    nodes = record["nodes"]
    share = (0.3 + 0.7 / nodes) * (nodes - 1) / nodes
    return result["updates_per_s"] * result["item_bytes"] * share


def headline(record):
    """Of a verified run of relay-bench or yardstick-tcp."""
    result = record["result"]
    if record["kind"] == "empty":
        trip_s = record["machines"]["round_trip_s"]["median"]
        return f"{1000 * result['seconds_per_epoch']:.1f} ms an epoch, trip {1000 * trip_s:.2f} ms"
    if record["kind"] == "phase":
        return f"{result['wire_bytes_per_update']:.2f} bytes an update"
    if record["kind"] in ("hot", "tcp-into-one"):
        return f"{hot_intake_bytes_per_s(record) / 1e6:.1f} MB/s into the hot node"
    return f"{node_bytes_per_s(record) / 1e6:.1f} MB/s a node"


def place_of(record):
    nodes, launchers = record["nodes"], steps.parse_step(record["step"]).settings["launchers"]
    return nodes if launchers == 1 else f"{nodes // launchers}, emulating {nodes} nodes"


def describe(record):
    result, machines = record["result"], record["machines"]
    parts = [f"{record['name']} {record['step']} on {place_of(record)}: {record['step_s']:.0f} s"]
    if "startup_s" in record:
        parts += [f"timed {result['seconds']:.2f} s", headline(record),
                  f"start {record['startup_s']:.2f} s"]
    if "cpu_idle" in machines:
        parts.append("cpu " + " ".join(
            f"{state} {machines['cpu_' + state]['median']:.0%}"
            for state in ("job_user", "job_system", "user", "system", "softirq", "idle", "steal")))
    for name in ("tcp_retransmissions", "memory_bytes", "neighbours", "archive_bytes"):
        if name in machines:
            parts.append(f"{name} {machines[name]['max']}")
    parts += record.get("faults", [])
    if "told_at" in machines:
        parts.append(f"last told at {machines['told_at']['max']:.3f}")
    for name, label in (("struck_after_s", "struck after"), ("unnoticed_s", "unnoticed for")):
        if name in record:
            parts.append(f"{label} {record[name]:.2f} s")
    if "regroup_s" in record:
        parts.append(f"regroup {record['regroup_s']:.1f} s")
    if record.get("left_out"):
        parts.append(f"{len(record['left_out'])} LEFT OUT: {record['left_out']}")
    if record["absent"]:
        parts.append(f"{len(record['absent'])} ABSENT: {record['absent'][:20]}")
    for words in list(record["last_words"].values())[:1]:
        parts.append(f"{record['failed_machines']} FAILED: {words!r}")
    return "; ".join(parts)
