#!/usr/bin/env python3
"""Runs jobs under faults, and holds what their processes were told against Relay's promises.

The exit code is 0 without findings, 1 if an outcome was wrong, and 2 if only a time was missed.
"""

import argparse
import collections
import concurrent.futures
import dataclasses
import fnmatch
import itertools
import os
import pathlib
import random
import secrets
import shutil
import subprocess
import sys
import tempfile
import time

sys.dont_write_bytecode = True

import checker
import kmer_faults
import network_faults
import process_faults
import promises
import quorum_faults
import record
import regroup_faults
import self_check
import updates_faults
from job import Job, Stuck
from shape import draw_shape
from trial import Trial

SCENARIOS = {scenario.__name__: scenario
             for module in (network_faults, regroup_faults, process_faults, updates_faults,
                            kmer_faults, quorum_faults, self_check)
             for scenario in module.SCENARIOS}
SMOKE = ("dropped_item", "doctored_records", "crash_at_done")
SHOWN_FINDINGS = 4


@dataclasses.dataclass
class Result:
    title: str
    tested: set
    faults: int
    findings: list
    epochs: int
    items: int


def run(name, seed, options):
    """One scenario on one job. Its record is kept only if there are findings."""
    draw = random.Random(f"{name} {seed}")
    shape = draw_shape(draw, options.bin, emulated=options.smoke)
    folder = pathlib.Path(tempfile.mkdtemp(prefix=f"relay-audit-{name}-{seed}-"))
    judges_itself = SCENARIOS[name] in (*self_check.SCENARIOS, *kmer_faults.SCENARIOS)
    with Job(shape, seed, folder, options.bin, options.cores) as job:
        trial = Trial(job, draw)
        try:
            SCENARIOS[name](trial)
            if not judges_itself:
                trial.finish()
        except Stuck as error:
            trial.findings.append(("P7", str(error)))
        except (OSError, subprocess.SubprocessError) as error:
            trial.findings.append(("checker", f"the scenario could not be played: {error}"))
        events = job.events()
    epochs = record.read_epochs(folder)
    if not judges_itself:
        trial.findings += checker.check(events, epochs, trial.verdicts, trial.calm_promise)

    title = f"{name} --seed {seed}: {shape.per_host}, {shape.hops} hops"
    if trial.findings:
        (folder / "faults.txt").write_text("\n".join([str(shape), *trial.steps, ""]))
        title += f"; the record is in {folder}"
    else:
        shutil.rmtree(folder)
    # The ledgers of containers hold weighted sums, not numbers of items.
    counted = () if shape.uses_updates else epochs.values()
    items = sum(sum(ledger.delivered) for ledgers in counted for ledger in ledgers.values())
    return Result(title, trial.tested, len(trial.steps), list(dict.fromkeys(trial.findings)),
                  len(epochs), items)


def run_all(options):
    """Yields results. Every scenario runs once, and then they take turns until the time is up."""
    deadline = time.monotonic() + options.seconds
    turns = enumerate(itertools.cycle(options.scenarios))
    with concurrent.futures.ProcessPoolExecutor(options.parallel) as pool:
        running = set()
        for turn, name in turns:
            if len(running) == options.parallel:
                ended, running = concurrent.futures.wait(running, return_when="FIRST_COMPLETED")
                yield from (future.result() for future in ended)
            if turn >= len(options.scenarios) and time.monotonic() > deadline:
                break
            running.add(pool.submit(run, name, options.seed + turn, options))
        yield from (future.result() for future in concurrent.futures.as_completed(running))


def print_table(heading, rows, results):
    """Returns how many runs had findings against these rows."""
    print(f"\n{heading:<54}{'runs':>6}{'faults':>8}{'findings':>10}")
    broken = collections.Counter(promise for result in results for promise in dict(result.findings))
    for promise, text in rows.items():
        runs = [result for result in results if promise in result.tested]
        faults = sum(result.faults for result in runs)
        print(f"{promise:<12}{text:<42}{len(runs):>6}{faults:>8}{broken[promise]:>10}")
    return sum(broken[promise] for promise in rows)


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", metavar="SCENARIO",
                        help=f"may hold wildcards; default: all of {', '.join(SCENARIOS)}")
    parser.add_argument("--bin", type=pathlib.Path, help="the folder of relay and audit-client",
                        default=pathlib.Path(__file__).resolve().parents[2] / "build" / "bin")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**9),
                        help="of the first run; default: a fresh one")
    parser.add_argument("--seconds", type=float,
                        help="start more runs for this long; default: 200, or 0 with scenarios")
    parser.add_argument("--parallel", type=int, default=6, help="jobs at once")
    parser.add_argument("--cores", type=int, default=8, help="for all jobs together")
    parser.add_argument("--smoke", action="store_true", help="a short run that needs no root")
    options = parser.parse_args()
    options.scenarios = [name for pattern in options.scenarios
                         for name in fnmatch.filter(SCENARIOS, pattern) or [pattern]]
    if unknown := set(options.scenarios) - set(SCENARIOS):
        parser.error(f"no such scenario: {', '.join(unknown)}")
    if options.smoke:
        options.scenarios, options.parallel = options.scenarios or SMOKE, 1
    elif os.geteuid() != 0:
        parser.error("network namespaces need root; without it, use --smoke")
    if options.seconds is None:
        options.seconds = 0 if options.scenarios else 200
    options.scenarios = options.scenarios or list(SCENARIOS)
    available = sorted(os.sched_getaffinity(0))
    options.cores = random.sample(available, min(options.cores, len(available)))
    return options


def main():
    options = parse_options()
    print(f"Seeds count up from {options.seed}. The load is {os.getloadavg()[0]:.0f}.", flush=True)
    results = []
    for result in run_all(options):
        results.append(result)
        print("FOUND" if result.findings else "ok   ", result.title, flush=True)
        for promise, text in result.findings[:SHOWN_FINDINGS]:
            print(f"      {promise}: {text}", flush=True)
    print(f"\n{len(results)} runs, {sum(result.epochs for result in results):,} epochs, "
          f"{sum(result.items for result in results):,} items delivered")
    wrong = print_table("Promised outcomes", promises.OUTCOMES, results)
    late = print_table("Promised times (trust these on an idle machine)", promises.TIMINGS, results)
    code = 1 if wrong else 2 if late and not options.smoke else 0
    print(f"\nExit code {code}")
    return code


if __name__ == "__main__":
    sys.exit(main())
