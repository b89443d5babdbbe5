"""Sums up the runs. A ratio compares two runs of one round, since a machine's speed drifts."""

import dataclasses
import statistics

from cases import CASES, Case


@dataclasses.dataclass
class Row:
    case: Case
    contender: str
    scores: list
    ratios: list  # Above 1 where Relay did better.
    refused: int


def summarise_case(case, runs):
    relay_by_seed = {run["seed"]: run for run in runs
                     if run["contender"] == "relay" and run["verified"]}
    for name in sorted({run["contender"] for run in runs}, key=lambda name: (name != "relay", name)):
        own = [run for run in runs if run["contender"] == name]
        verified = [run for run in own if run["verified"]]
        ratios = [case.score.ratio(relay_by_seed[run["seed"]], run) for run in verified
                  if name != "relay" and run["seed"] in relay_by_seed]
        yield Row(case, name, [case.score.of(run) for run in verified], ratios,
                  len(own) - len(verified))


def summarise(runs):
    return [row for case in CASES.values()
            for row in summarise_case(case, [run for run in runs if run["case"] == case.name])]


def rounded(number):
    return f"{number:,.0f}" if number >= 100 else f"{number:#.3g}"


def spread(numbers):
    if not numbers:
        return ""
    return (f"{rounded(statistics.median(numbers))} "
            f"({rounded(min(numbers))} to {rounded(max(numbers))})")


def as_markdown(rows):
    lines = [["case", "contender", "runs", "median (range)", "unit", "Relay's advantage"]]
    for row in rows:
        runs = str(len(row.scores)) + (f", {row.refused} REFUSED" if row.refused else "")
        lines.append([row.case.name, row.contender, runs, spread(row.scores), row.case.score.unit,
                      spread(row.ratios)])
    widths = [max(map(len, column)) for column in zip(*lines)]
    lines.insert(1, ["-" * width for width in widths])
    return "".join("| " + " | ".join(map(str.ljust, line, widths)) + " |\n" for line in lines)
