#!/usr/bin/env python3
"""Times every container call through C++ and Python, on small and large inputs, in one table.

    bench/containers/compare.py build -n 6

Figures are nanoseconds for each item of the input, with the finish() of a call that sends. Rows
that start with "one" are for a whole step. Run it with the Python that the package was built for.
"""

import argparse
import os
import pathlib
import subprocess
import sys


def medians(command: list[str], build: pathlib.Path) -> dict[str, float]:
    variables = os.environ | {"PYTHONPATH": str(build / "python"), "OPENBLAS_NUM_THREADS": "1"}
    output = subprocess.run(command, env=variables, check=True, text=True, stdout=subprocess.PIPE)
    rows = (line.split("\t") for line in output.stdout.splitlines())
    return {call.strip(): float(median) for call, median, _ in rows}


def cells(call: str, native: dict[str, float], python: dict[str, float]) -> str:
    if call not in python:
        return f"{native[call]:.1f} | | "
    return f"{native[call]:.1f} | {python[call]:.1f} | {python[call] / max(native[call], 0.01):.1f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build", type=pathlib.Path, help="a build folder with the Python package")
    parser.add_argument("-n", "--processes", default="6")
    parser.add_argument("--emulate-nodes", default="1")
    parser.add_argument("--small", default="1000", help="items for each process")
    parser.add_argument("--large", default="6000000", help="items for each process")
    parser.add_argument("--rounds", default="51", help="of the small input")
    parser.add_argument("--runs", default="3", help="of the large input")
    options = parser.parse_args()

    build = options.build.resolve()
    launcher = [str(build / "bin/relay"), "run", "-n", options.processes,
                "--emulate-nodes", options.emulate_nodes]
    programs = ([str(build / "bin/relay-containers")],
                [sys.executable, str(pathlib.Path(__file__).with_name("calls.py"))])
    sizes = (["--items", options.small, "--runs", "1", "--rounds", options.rounds],
             ["--items", options.large, "--runs", options.runs])
    small, large = ([medians(launcher + program + size, build) for program in programs]
                    for size in sizes)

    print("| Call | Small: C++ | Python | Ratio | Large: C++ | Python | Ratio |")
    print("|---" * 7 + "|")
    for call in small[0]:
        print(f"| {call} | {cells(call, *small)} | {cells(call, *large)} |")


if __name__ == "__main__":
    main()
