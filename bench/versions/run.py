#!/usr/bin/env python3
"""Runs the data path's cases on one or more builds of Relay, in turn, and verifies every run.

Each build is a folder that holds `relay` and `relay-bench`, optionally followed by settings, as in
`build/bin,RELAY_HOPS=2`. Ratios are over the first build, and above 1 where the other did better.
"""

import argparse
import dataclasses
import fnmatch
import json
import os
import statistics
import subprocess
import sys

MILLION = 1_000_000


@dataclasses.dataclass(frozen=True)
class Case:
    name: str
    nodes: int
    per_node: int
    items: int
    flags: str = ""
    # A field of relay-bench's report that holds a time. Otherwise the score is the rate.
    time_field: str = ""


STREAMS = [(256, 16, MILLION), (64, 16, 2 * MILLION), (16, 16, 8 * MILLION), (8, 4, 60 * MILLION),
           (1, 32, 100 * MILLION), (2, 16, 60 * MILLION), (32, 1, 60 * MILLION)]
CASES = [
    *(Case(f"{nodes}x{each}", nodes, each, items) for nodes, each, items in STREAMS),
    *(Case(f"{nodes}x{each}-{pattern}", nodes, each, items // 5, f"--pattern {pattern}")
      for nodes, each, items in STREAMS[:5] for pattern in ("hot", "zipf")),
    *(Case(f"{nodes}x{each}-ones", nodes, each, items, "--values one")
      for nodes, each, items in STREAMS[:4]),
    *(Case(f"16x16-{size}B", 16, 16, 64 * MILLION // size, f"--item-bytes {size}")
      for size in (8, 128)),
    Case("16x16-short", 16, 16, 2000, "--epochs 100", "seconds_per_epoch"),
    Case("256x16-short", 256, 16, 2000, "--epochs 5", "seconds_per_epoch"),
    Case("16x16-empty", 16, 16, 0, "--epochs 1000", "seconds_per_epoch"),
    Case("32x16-empty", 32, 16, 0, "--epochs 400", "seconds_per_epoch"),
    Case("32x16-few", 32, 16, 4, "--epochs 200", "seconds_per_epoch"),
    Case("4x16-empty", 4, 16, 0, "--epochs 2000", "seconds_per_epoch"),
    Case("4x16-few", 4, 16, 4, "--epochs 1000", "seconds_per_epoch"),
    Case("256x16-empty", 256, 16, 0, "--epochs 100", "seconds_per_epoch"),
    Case("8x4-empty", 8, 4, 0, "--epochs 5000", "seconds_per_epoch"),
    Case("16x16-lone", 16, 16, 300, "--latency --lone", "wait_median_s"),
    Case("8x4-lone", 8, 4, 300, "--latency --lone", "wait_median_s"),
    Case("16x16-replies", 16, 16, 12800, "--batch 128 --flush", "seconds_per_round"),
    Case("8x4-replies", 8, 4, 256_000, "--batch 128 --flush", "seconds_per_round"),
]
# Nodes of 16 and 15 processes.
RAGGED = Case("ragged", 16, 16, 8 * MILLION)


def score(build: str, case: Case, scale: float) -> float:
    """Millions of updates a second, or microseconds."""
    folder, *settings = build.split(",")
    processes = case.nodes * case.per_node - (7 if case is RAGGED else 0)
    items = case.items if case.time_field else int(case.items * scale)
    command = [f"{folder}/relay", "run", "-n", str(processes), "--emulate-nodes", str(case.nodes),
               f"{folder}/relay-bench", "--json", "--items", str(items), *case.flags.split()]
    environment = os.environ | dict(setting.split("=", 1) for setting in settings)
    result = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
    report = json.loads(result.stdout) if result.returncode == 0 else {}
    if not report.get("verified"):
        sys.exit(f"{case.name} was not verified with {build}:\n{result.stdout}{result.stderr}")
    if case.time_field:
        return float(report[case.time_field]) * MILLION
    return float(report["updates_per_s"]) / MILLION


def describe(case: Case, scores: list[list[float]]) -> str:
    base = statistics.median(scores[0])
    parts = [" ".join(f"{value:.0f}" for value in runs) for runs in scores]
    for index in range(1, len(scores)):
        ratio = statistics.median(scores[index]) / base
        parts[index] += f" ({1 / ratio if case.time_field else ratio:.2f})"
    return f"{case.name} {'us' if case.time_field else 'M/s'}: {' | '.join(parts)}"


def main() -> None:
    cases = [*CASES, RAGGED]
    parser = argparse.ArgumentParser(description=__doc__,
                                     epilog="Cases: " + " ".join(case.name for case in cases))
    parser.add_argument("builds", nargs="+")
    parser.add_argument("--cases", default="*", help="names or patterns, separated by commas")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--scale", type=float, default=1, help="of the streams' lengths")
    options = parser.parse_args()
    for pattern in options.cases.split(","):
        chosen = [case for case in cases if fnmatch.fnmatch(case.name, pattern)]
        if not chosen:
            parser.error(f"no case is called {pattern}")
        for case in chosen:
            scores: list[list[float]] = [[] for _ in options.builds]
            for _ in range(options.rounds):
                for runs, build in zip(scores, options.builds):
                    runs.append(score(build, case, options.scale))
            print(describe(case, scores), flush=True)


if __name__ == "__main__":
    main()
