"""Draws the table's rows as SVG: a bar for the median and a dot for every run."""

import itertools
import statistics

import matplotlib
from matplotlib.figure import Figure

from table import rounded

RELAY_COLOUR = "#2a78c2"
PEER_COLOUR = "#b4b9bf"
ROW_INCHES = 0.26

# Text stays text and nothing depends on the time, so a plot is small and changes only with its runs.
matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "relay", "font.size": 9,
                            "axes.spines.top": False, "axes.spines.right": False})


def draw_bars(axes, labels, samples, colours, origin=0):
    medians = [statistics.median(numbers) for numbers in samples]
    places = range(len(labels))
    axes.barh(places, [median - origin for median in medians], left=origin, color=colours)
    for place, numbers, median in zip(places, samples, medians):
        axes.plot(numbers, [place] * len(numbers), ".", color="black", markersize=4)
        axes.annotate(rounded(median), (max(*numbers, origin), place), xytext=(5, 0),
                      textcoords="offset points", va="center")
    axes.set_yticks(places, labels)
    axes.invert_yaxis()
    axes.margins(x=0.1)


def draw_scores(rows):
    cases = [list(group) for _, group in itertools.groupby(rows, lambda row: row.case.name)]
    figure = Figure(figsize=(7, ROW_INCHES * (len(rows) + 2.5 * len(cases))), layout="constrained")
    panels = figure.subplots(len(cases), squeeze=False,
                             gridspec_kw={"height_ratios": [len(group) for group in cases]})
    for axes, group in zip(panels[:, 0], cases):
        case = group[0].case
        draw_bars(axes, [row.contender for row in group], [row.scores for row in group],
                  [RELAY_COLOUR if row.contender == "relay" else PEER_COLOUR for row in group])
        better = "more" if case.score.higher_is_better else "less"
        axes.set_title(f"{case.name}, {case.nodes} x {case.per_node}: {case.score.unit} "
                       f"({better} is better)", loc="left", fontsize=9)
    return figure


def draw_ratios(rows):
    figure = Figure(figsize=(7, ROW_INCHES * (len(rows) + 3)), layout="constrained")
    axes = figure.subplots()
    axes.set_xscale("log", base=2)
    axes.xaxis.set_major_formatter("{x:g}")
    draw_bars(axes, [f"{row.case.name}: {row.contender}" for row in rows],
              [row.ratios for row in rows], RELAY_COLOUR, origin=1)
    axes.axvline(1, color="black", linewidth=0.8)
    axes.set_xlabel("Relay's advantage within a round")
    return figure


def draw(rows, directory):
    for name, draw_figure in (("scores", draw_scores), ("ratios", draw_ratios)):
        if shown := [row for row in rows if getattr(row, name)]:
            draw_figure(shown).savefig(directory / f"{name}.svg", metadata={"Date": None})
