#!/usr/bin/env python3
"""Holds a soak's gathered records against Relay's promises.

The exit code is 0 without findings, 1 if an outcome was wrong, and 2 if only a time was missed.
"""

import argparse
import collections
import json
import pathlib
import statistics
import sys

sys.dont_write_bytecode = True
sys.path.append(str(pathlib.Path(__file__).resolve().parents[1]))

import delivery
import progress
import promises
import regroups
import verdicts
from history import History, read_records
from world import Fault, World

CHECKED = ("P1", "P2", "P3", "P4", "P5", "P6", "P7", "regroup", "newcomers", "states", "updates",
           "crash time", "cut time")
SHOWN_FINDINGS = 8
LAST_CONTAINER_LANE = 6


class Report:
    def __init__(self, history, faults, skew_s, stall_s=60):
        self.history = history
        self.world = world = World(self.history, [Fault(**fault) for fault in faults], skew_s)
        self.tally = collections.Counter()
        self.times = collections.defaultdict(list)
        self.findings = [*self.check_evidence(), *delivery.check(world, self.tally),
                         *regroups.check(world), *progress.check_lives(world, stall_s)]
        for view in self.history.views:
            told = verdicts.gather(world, view)
            self.findings += verdicts.check(world, view, told)
            self.findings += progress.measure_news(world, told, self.times)
            if view.parent:
                self.times["(from the news to a new job)"].append(view.entered - view.conceived)

    def check_evidence(self):
        destroyed = {host for fault in self.world.of_kind("destroy") for host in fault.hosts}
        if missing := set(range(self.history.host_count)) - self.history.recorded_hosts - destroyed:
            yield "checker", f"hosts {sorted(missing)} left no record, yet were not destroyed"
        if not any(view.finished_an_epoch for view in self.history.views):
            yield "checker", "no epoch was ever done, so nothing was checked"

    def count(self):
        """What the soak amounted to, so that a feeble one does not pass for a strong one."""
        history, counts = self.history, collections.Counter()
        counts["jobs"] = len({view.job for view in history.views})
        counts["generations"] = len(history.views)
        counts["launchers started again"] = history.launch_count - len(history.recorded_hosts)
        counts["packing: MB pushed to other hosts"] = history.packable_bytes // 10**6
        counts["packing: MB on the wire"] = history.packed_bytes // 10**6
        counts["phases of the containers done"] = sum(
            any(account.done for account in accounts.values()) for view in history.views
            for (_, lane), accounts in view.epochs.items() if lane == LAST_CONTAINER_LANE)
        for process in history.processes:
            ending = process.ending.kind if process.ending else "lost with their host"
            counts[f"processes: {ending}"] += 1
            counts["pauses of a process"] += len(process.pauses)
            counts["newcomers admitted"] += bool(process.stints and process.stints[0].view.parent)
        counts.update(f"failures on purpose: {reason}"
                      for view in history.views for reason in view.provoked)
        counts.update(f"outside faults: {fault.kind}" for fault in self.world.faults)
        return counts + self.tally

    def print(self, shown):
        history = self.history
        print(f"{history.host_count} hosts of {history.per_host}, timeout {history.timeout_s} s")
        for what, number in sorted(self.count().items()):
            print(f"{number:>10,}  {what}")
        sizes = [view.size for view in history.views if view.finished_an_epoch] or [0]
        print(f"{min(sizes)} to {max(sizes)} processes finished epochs, and at last {sizes[-1]}.")
        print(f"\n{'Seconds until the last was told':<40}{'cases':>6}{'median':>8}{'worst':>8}")
        for what, times in sorted(self.times.items()):
            print(f"{what:<40}{len(times):>6}{statistics.median(times):>8.2f}{max(times):>8.2f}")
        print()
        rows = {**promises.OUTCOMES, **promises.TIMINGS}
        for promise in dict.fromkeys([*CHECKED, *(promise for promise, _ in self.findings)]):
            texts = [text for found, text in self.findings if found == promise]
            print(f"{promise:<12}{rows.get(promise, ''):<44}{len(texts) or 'ok':>5}")
            for text in texts[:shown]:
                print(f"      {text}")

    def wrong_outcomes(self):
        return [finding for finding in self.findings if finding[0] not in promises.TIMINGS]


def main(arguments=None):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=pathlib.Path, help="holds the records, at any depth")
    parser.add_argument("--faults", type=pathlib.Path, help="the JSON list of faults from outside")
    parser.add_argument("--skew", type=float, default=0.15,
                        help="the most seconds by which two clocks differ (0.15)")
    parser.add_argument("--stall", type=float, default=60,
                        help="seconds without a fault that a round may take (60)")
    parser.add_argument("--shown", type=int, default=SHOWN_FINDINGS, help="findings a promise")
    options = parser.parse_args(arguments)
    if not (records := read_records(options.folder)):
        parser.error(f"{options.folder} holds no host*.record")
    faults = json.loads(options.faults.read_text()) if options.faults else []
    report = Report(History(records), faults, options.skew, options.stall)
    report.print(options.shown)
    return 1 if report.wrong_outcomes() else 2 if report.findings else 0


if __name__ == "__main__":
    sys.exit(main())
