#!/usr/bin/env python3
"""Puts the runs of current.txt into docs/performance.md, and draws their plot."""

import argparse
import dataclasses
import pathlib
import re
import statistics
import sys

HERE = pathlib.Path(__file__).resolve().parent
ROOT = HERE.parent.parent
# A line of bench/versions/run.py, such as "16x16-hot M/s: 497 490 501 | 599 601 590 (1.21)".
RUNS = re.compile(r"(\d+)x(\d+)(?:-(\w+))? (M/s|us): (?:.*\| )?([\d ]+?)(?: \([\d.]+\))?")
FACT = re.compile(r"(commit|machine|command): (.+)")
MARKED = re.compile(r"(?<=<!-- figures -->\n).*?(?=<!-- end -->)", re.S)
TRAFFIC = {
    "": "Uniform",
    "hot": "30% to one process",
    "zipf": "Skewed (Zipf)",
    "ones": "Uniform counts: {key, 1}",
    "replies": "A round of 128 requests and replies",
    "empty": "An empty epoch",
    "lone": "A single item",
}


@dataclasses.dataclass
class Case:
    nodes: int
    per_node: int
    traffic: str
    unit: str
    runs: list[int]

    def shape(self) -> str:
        if self.nodes == 1:
            return f"{self.per_node} on one node"
        return f"{self.nodes * self.per_node:,} on {self.nodes} emulated nodes"

    def median(self) -> str:
        unit = "million updates/s" if self.unit == "M/s" else "µs"
        return f"{statistics.median(self.runs):,.0f} {unit}"

    def spread(self) -> str:
        return f"{min(self.runs):,} to {max(self.runs):,}" if len(self.runs) > 1 else "not kept"


def read(path: pathlib.Path) -> tuple[dict[str, str], list[Case]]:
    facts, cases = {}, []
    for line in path.read_text().splitlines():
        if fact := FACT.fullmatch(line):
            facts[fact[1]] = fact[2]
        elif (match := RUNS.fullmatch(line)) and (match[3] or "") in TRAFFIC:
            nodes, per_node, traffic, unit, runs = match.groups(default="")
            cases.append(Case(int(nodes), int(per_node), traffic, unit, [*map(int, runs.split())]))
        elif line and not line.startswith("#"):
            sys.exit(f"{path}: this is no fact, and no case that TRAFFIC names: {line}")
    return facts, cases


def table(titles: list[str], rows: list[list[str]]) -> str:
    return "".join(f"| {' | '.join(row)} |\n" for row in [titles, ["---"] * len(titles), *rows])


def figures_by_page(facts: dict[str, str], cases: list[Case]) -> dict[str, str]:
    source = f"These are medians of verified runs at commit {facts['commit']},\n" \
             f"on {facts['machine']}.\n"
    full = table(["Processes", "Traffic", "Median", "Range"],
                 [[case.shape(), TRAFFIC[case.traffic], case.median(), case.spread()]
                  for case in cases])
    return {"docs/performance.md": f"\n{full}\n{source}`{facts['command']}` repeats them.\n\n"}


def draw(facts: dict[str, str], cases: list[Case], path: pathlib.Path) -> None:
    # Imported here, so that --check needs no matplotlib.
    import matplotlib
    from matplotlib.figure import Figure

    matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "relay", "font.size": 9,
                                "axes.spines.top": False, "axes.spines.right": False})
    shapes = list(dict.fromkeys(case.shape() for case in cases if case.traffic in ("", "hot")))
    figure = Figure(figsize=(7, 0.8 + 0.5 * len(shapes)), layout="constrained")
    axes = figure.subplots()
    for traffic, offset, colour in [("", -0.2, "#2a78c2"), ("hot", 0.2, "#e8a33d")]:
        shown = [case for case in cases if case.traffic == traffic]
        medians = [statistics.median(case.runs) for case in shown]
        bars = axes.barh([shapes.index(case.shape()) + offset for case in shown], medians,
                         height=0.38, color=colour, label=TRAFFIC[traffic])
        axes.bar_label(bars, [f"{median:,.0f}" for median in medians], padding=3)
    axes.set_yticks(range(len(shapes)), shapes)
    axes.invert_yaxis()
    axes.margins(x=0.08)
    axes.set(ylabel="Processes", xlabel=f"Million updates a second, in all,\non {facts['machine']}")
    axes.legend(loc="lower right", frameon=False)
    figure.savefig(path, metadata={"Date": None})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true",
                        help="write nothing, and fail if a table is out of date")
    is_check = parser.parse_args().check
    facts, cases = read(HERE / "current.txt")
    for name, figures in figures_by_page(facts, cases).items():
        before, after = MARKED.split(text := (ROOT / name).read_text())
        if not is_check:
            (ROOT / name).write_text(before + figures + after)
        elif text != before + figures + after:
            sys.exit(f"{name} differs from current.txt. Run bench/results/publish.py.")
    if not is_check:
        draw(facts, cases, ROOT / "docs/rates.svg")


if __name__ == "__main__":
    main()
