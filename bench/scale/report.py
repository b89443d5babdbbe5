#!/usr/bin/python3
"""Rewrites the tables of bench/results/scaling/ from the kept runs."""

import argparse
import json
import pathlib
import re
import subprocess

import measures
import records

PAGE = measures.RUNS.parent / "README.md"
SIZE_TABLES = {
    "rates": [measures.RATE, measures.RAW, measures.SHARE, measures.HOT_SHARE, measures.HOT_KEYS],
    "costs": [measures.MEMORY, measures.NEIGHBOURS, measures.STARTUP, measures.EPOCH,
              measures.EPOCH_TRIPS],
    "faults": [measures.KILL, measures.DESTROY, measures.SPLIT, measures.REGROUP],
}
# Processes, nodes, Gbit/s.
PROJECTIONS = [(4096, 256, 10), (4096, 256, 100), (100_000, 1563, 10), (100_000, 1563, 100),
               (100_000, 6250, 10), (100_000, 6250, 100)]


def number(value):
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def table(titles, rows):
    return "".join(f"| {' | '.join(map(str, row))} |\n"
                   for row in [titles, ["---"] * len(titles), *rows])


def cell(measure, values):
    if len(values) < 2:
        return "".join(map(number, values))
    return f"{number(measure.pick(values))} ({number(min(values))} to {number(max(values))})"


def size_table(shown, runs):
    columns = {measure: measure.by_size(runs) for measure in shown}
    sizes = sorted({size for column in columns.values() for size in column},
                   key=lambda size: (-size[0], size[1]))
    return table(["Nodes x processes", *(measure.title for measure in shown)],
                 [[f"{nodes:,} x {per}",
                   *(cell(measure, columns[measure].get((per, nodes), [])) for measure in shown)]
                  for per, nodes in sizes])


def plan(programs, processes, nodes, gbit, *flags):
    command = [programs / "relay", "plan", "--json", "-n", processes, "--nodes", nodes,
               "--link-gbit", gbit, *flags]
    return json.loads(subprocess.check_output(list(map(str, command))))


def model_table(programs, runs):
    def error(run, _):
        raw = measures.raw_bytes_per_s(run, runs)
        if raw is None:
            return None
        result = run["result"]
        answer = plan(programs, result["processes"], run["nodes"], 8 * raw / 1e9,
                      "--items", result["items"], "--cores", run["cores"])
        return answer["estimate"]["phase_s"] / result["seconds"]

    return size_table([measures.Measure("Estimate over measured time", ("uniform",), error)], runs)


def projection_table(programs):
    rows = []
    for processes, nodes, gbit in PROJECTIONS:
        answer = plan(programs, processes, nodes, gbit)
        estimate = answer["estimate"]
        rows.append([f"{processes:,} on {nodes:,}", gbit, answer["network_crossings"],
                     number(answer["max_bytes_per_process"] / measures.MIB),
                     number(estimate["best_phase_s"]), number(estimate["phase_s"])])
    return table(["Processes on nodes", "Gbit/s", "Crossings", "MiB a process",
                  "Projected at best, s", "Projected, s"], rows)


def every_run(runs):
    def row(run):
        return [run["site"], "yes" if run["result"]["verified"] else "**no**",
                "; ".join([records.describe(run), *run["result"].get("checker", [])]).replace("|", "/")]

    return ("# Every run\n\nIn order, from `runs.jsonl`. CPU shares are the median machine's, and "
            "counts the worst one's.\n\n" + table(["Machines", "Verified", "Run"], map(row, runs)))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin", type=pathlib.Path, required=True,
                        help="holds a `relay` that was built after fit.py")
    programs = parser.parse_args().bin
    runs = measures.read_runs(measures.RUNS)
    tables = {name: size_table(shown, runs) for name, shown in SIZE_TABLES.items()}
    tables |= {"model": model_table(programs, runs), "projections": projection_table(programs)}
    PAGE.write_text(re.sub(r"(<!-- table: (\w+) -->\n).*?(<!-- end -->)",
                           lambda mark: f"{mark[1]}\n{tables[mark[2]]}\n{mark[3]}",
                           PAGE.read_text(), flags=re.DOTALL))
    (measures.RUNS.parent / "runs.md").write_text(every_run(runs))


if __name__ == "__main__":
    main()
