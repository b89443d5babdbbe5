"""Draws the runs as SVG: a dot for every run, and a line through the figures of the tables."""

import matplotlib
from matplotlib.figure import Figure

import measures
from gauges import MEMORY_SLICES

PANELS = [("MB/s a node", [measures.RATE, measures.RAW]),
          ("Share of raw TCP", [measures.SHARE, measures.HOT_SHARE]),
          ("Memory of the fullest process, MiB", [measures.MEMORY]),
          ("Start-up and regroup, s", [measures.STARTUP, measures.REGROUP]),
          ("Empty epoch, round trips", [measures.EPOCH_TRIPS]),
          ("Until the last survivor is told, s", [measures.KILL, measures.DESTROY, measures.SPLIT])]

# Text stays text and nothing depends on the time, so a plot changes only with its runs.
matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "relay", "font.size": 9,
                            "axes.spines.top": False, "axes.spines.right": False})


def draw_measure(axes, measure, runs):
    by_size = measure.by_size(runs)
    for width in sorted({per for per, _ in by_size}, reverse=True):
        by_nodes = {nodes: values for (per, nodes), values in by_size.items() if per == width}
        [line] = axes.plot(list(by_nodes), list(map(measure.pick, by_nodes.values())),
                           label=f"{measure.title} ({width} a node)")
        for nodes, values in by_nodes.items():
            axes.plot([nodes] * len(values), values, ".", color=line.get_color())


def finish(axes, title, label):
    axes.set_title(title, loc="left", fontsize=9)
    axes.set_xlabel(label)
    axes.set_ylim(0, 1.15 * axes.get_ylim()[1])
    if axes.lines:
        axes.legend(fontsize=7, frameon=False)


def draw_sizes(runs):
    figure = Figure(figsize=(9, 8), layout="constrained")
    for axes, (title, shown) in zip(figure.subplots(3, 2).flat, PANELS):
        for measure in shown:
            draw_measure(axes, measure, runs)
        axes.set_xscale("log", base=2)
        axes.xaxis.set_major_formatter("{x:g}")
        finish(axes, title, "nodes")
    return figure


def draw_memory(runs):
    figure = Figure(figsize=(7, 3.5), layout="constrained")
    axes = figure.subplots()
    for run in filter(measures.is_standard, runs):
        slices = {(number + 0.5) / MEMORY_SLICES: mib for number in range(MEMORY_SLICES)
                  if (mib := measures.memory_mib(run, f"memory_bytes_in_slice_{number}"))}
        if slices:
            axes.plot(list(slices), list(slices.values()), ".-",
                      label=f"{run['kind']}, {run['nodes']} x {run['per']}")
    finish(axes, "Memory of the fullest process, MiB", "share of the phase gone by")
    return figure


def draw(runs, directory):
    for name, draw_figure in (("sizes", draw_sizes), ("memory", draw_memory)):
        draw_figure(runs).savefig(directory / f"{name}.svg", metadata={"Date": None})
