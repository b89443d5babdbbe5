"""Runs a function of a test in every process of a real job, and collects what each returns.

The function is run from its source, so it sees only its arguments and the names of PRELUDE.
"""

import inspect
import json
import pathlib
import sys
import tempfile
import textwrap
from typing import NamedTuple

import programs

PRELUDE = '''
import contextlib, json, os, pathlib, signal, sys, threading, time, unittest
import numpy as np
import relay

launch_rank = int(os.environ["RELAY_RANK"])
folder = pathlib.Path(__file__).parent
raises = unittest.TestCase().assertRaisesRegex

def announce(event):
    (folder / event).touch()

def wait_for(event):
    while not (folder / event).exists():
        time.sleep(0.01)
'''


class Outcome(NamedTuple):
    results: dict  # By launch rank, of the processes whose function returned.
    status: int
    stdout: str
    stderr: str


def launch(arguments, processes, nodes=1, flags=()):
    command = [*programs.launcher(processes, nodes), *flags, sys.executable, "-B", *arguments]
    return programs.run(command, {"OPENBLAS_NUM_THREADS": "1"}, timeout_s=programs.PATIENCE_S)


def run(program, *arguments, processes=4, nodes=2, flags=()):
    with tempfile.TemporaryDirectory() as folder:
        script = pathlib.Path(folder, "script.py")
        script.write_text(f"{PRELUDE}\n{textwrap.dedent(inspect.getsource(program))}\n"
                          f"result = json.dumps({program.__name__}(*{arguments!r}))\n"
                          "(folder / f'{launch_rank}.json').write_text(result)\n")
        ended = launch([script], processes, nodes, flags)
        results = {int(path.stem): json.loads(path.read_text())
                   for path in pathlib.Path(folder).glob("*.json")}
    # CTest shows this only if a test fails.
    print(ended.stderr, end="", file=sys.stderr)
    return Outcome(results, ended.returncode, ended.stdout, ended.stderr)


def run_cleanly(program, *arguments, processes=4, nodes=2):
    """For a program that every process must get through. Returns their results, by rank."""
    outcome = run(program, *arguments, processes=processes, nodes=nodes)
    assert outcome.status == 0 and len(outcome.results) == processes, outcome
    return [outcome.results[rank] for rank in range(processes)]


def run_alone(program):
    return run_cleanly(program, processes=1, nodes=1)[0]
