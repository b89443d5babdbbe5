"""Runs Relay and the yardsticks in turn, prints the ratios and draws the plots."""

import argparse
import pathlib
import shlex
import subprocess
import sys
import time

import commands
import runs
import table
from cases import CASES

ROOT = pathlib.Path(__file__).resolve().parents[2]

EPILOG = f"""cases: {' '.join(name for name, case in CASES.items() if case.by_default)}
and, only when named: {' '.join(name for name, case in CASES.items() if not case.by_default)}

In a COMMAND, {{processes}}, {{nodes}} and {{per_node}} stand for the case's shape. A peer gets
relay-bench's workload flags and must print its JSON. Without {{nodes}} it runs only on one node.

examples:
  scripts/compare uniform hot --rounds 7
  scripts/compare --peer 'old=old/relay run -n {{processes}} --emulate-nodes {{nodes}} old/relay-bench'
  scripts/compare --rounds 0 --output DIR     # the table and plots of earlier runs"""


def named_command(text):
    name, _, command = text.partition("=")
    if not name or not command or name == "relay":
        raise argparse.ArgumentTypeError("a peer is NAME=COMMAND, under a name other than relay")
    return name, command


def parse_options():
    parser = argparse.ArgumentParser(prog="scripts/compare", description=__doc__, epilog=EPILOG,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("cases", nargs="*", metavar="CASE")
    add("--rounds", type=int, default=5, help="runs of each contender in each case (5)")
    add("--peer", type=named_command, action="append", default=[], metavar="NAME=COMMAND",
        help="another program to run in turn")
    add("--skip", action="append", default=[], metavar="NAME", help="leave out this yardstick")
    add("--scale", type=float, default=1, help="multiplies the number of items (1)")
    add("--output", type=pathlib.Path, metavar="DIR",
        default=ROOT / "build/compare" / time.strftime("%Y%m%d-%H%M%S"),
        help="for runs.jsonl, table.md and the plots. Runs that are already there count too")
    add("--bin", type=pathlib.Path, metavar="DIR", help="use these programs, and build nothing")
    add("--launcher", metavar="COMMAND", help="starts Relay's programs, in place of relay run")
    add("--timeout", type=float, default=300, metavar="SECONDS", help="for one run (300)")
    # Saves drawing the plots; the gain was not measured, and no reason for the default is recorded.
    # Give it if the table is enough. No journal entry; see bench/README.md.
    add("--no-plots", action="store_true")
    options = parser.parse_args()
    if unknown := [name for name in options.cases if name not in CASES]:
        parser.error(f"no case is called {unknown[0]}; --help lists them")
    if "relay" in options.skip:
        parser.error("every ratio needs relay, so it can't be skipped")
    return options


def build():
    for command in (["install-packages", "compare"], ["build", "-DRELAY_BUILD_MPI_YARDSTICKS=ON"]):
        if subprocess.call([ROOT / "scripts" / command[0], *command[1:]], stdout=sys.stderr) != 0:
            sys.exit(f"scripts/{command[0]} failed")
    return ROOT / "build/bin"


def run_cases(options, path):
    options.bin = options.bin or build()
    options.launcher = options.launcher or (
        shlex.quote(str(options.bin / "relay")) + " run -n {processes} --emulate-nodes {nodes}")
    options.output.mkdir(parents=True, exist_ok=True)
    for name in options.cases or [name for name, case in CASES.items() if case.by_default]:
        contenders = commands.contenders(CASES[name], options)
        print(f"{name}: {', '.join(contenders)}", file=sys.stderr)
        for turn in range(options.rounds):
            runs.run_round(CASES[name], contenders, turn, path, options.timeout)


def main():
    options = parse_options()
    path = options.output / "runs.jsonl"
    if options.rounds > 0:
        run_cases(options, path)
    elif not path.exists():
        sys.exit(f"there is no {path}. Name an earlier comparison's folder with --output")

    rows = table.summarise(runs.load(path))
    text = table.as_markdown(rows)
    print(text, end="", flush=True)
    (options.output / "table.md").write_text(text)
    if not options.no_plots:
        import plots  # Here, because build() may only just have installed matplotlib.
        plots.draw(rows, options.output)
    print(f"The results are in {options.output}", file=sys.stderr)
    return 1 if any(row.refused for row in rows) else 0


if __name__ == "__main__":
    sys.exit(main())
