#!/usr/bin/env python3
"""Holds the gathered records of kmer.py against docs/kmer.md. It exits with 1 on any finding."""

import argparse
import collections
import json
import math
import pathlib
import sys

sys.dont_write_bytecode = True

from world import Fault, harmless_cut_s

# A file may still appear this long after the last epoch, which a cut came too late to fail.
PUBLISHING_S = 2


class Run:
    def __init__(self, records, faults):
        self.first = records[0]
        self.ended = {record["host"]: record for record in records if "ended" in record}
        self.start = min(record["started"] for record in records)
        self.end = max((record["ended"] for record in self.ended.values()), default=math.inf)
        self.faults = [fault for fault in faults if fault.start < self.end
                       and (fault.end > self.start or fault.kind == "destroy")]
        harmless_s = harmless_cut_s(self.first["timeout_s"])
        self.cuts = [fault for fault in self.faults if fault.kind == "partition"
                     and fault.end + fault.uncertainty_s - fault.start > harmless_s]

    def __str__(self):
        kinds = ", ".join(fault.kind for fault in self.faults) or "no fault"
        regrouped = any(record["regrouped"] for record in self.ended.values())
        title = f"seed {self.first['seed']}, {self.first['command']}"
        return (f"{title}: {self.end - self.start:.0f} s, {kinds}, "
                f"{'a' if regrouped else 'no'} regroup, the answer on hosts {self.answering()}")

    def answering(self):
        return sorted(host for host, record in self.ended.items()
                      if sorted(record["published"]) == record["files"])

    def findings(self):
        if not self.answering():
            yield "no host has all of the answer"
        dead = {host for fault in self.faults if fault.kind in ("power_loss", "destroy")
                for host in fault.hosts}
        if silent := set(range(self.first["hosts"])) - set(self.ended) - dead:
            yield f"hosts {sorted(silent)} recorded no end, yet were not struck"
        if not dead and not self.cuts and any(end["regrouped"] for end in self.ended.values()):
            yield "the job regrouped, though no host was lost"
        for host, record in sorted(self.ended.items()):
            yield from (f"host {host}: {text}" for text in self.check_host(host, record))

    def check_host(self, host, record):
        cuts = [cut for cut in self.cuts if host in minority_of(cut)]
        if record["code"] == "overdue" or (record["code"] != 0 and not cuts):
            yield f"its launcher ended with {record['code']}"
        for name, file in record["published"].items():
            if not file["is_right"]:
                yield f"{name} is wrong"
            if any(self.forbids_publishing(cut, file["time"]) for cut in cuts):
                yield f"{name} was published by a minority"

    def forbids_publishing(self, cut, time):
        begun = cut.start + cut.uncertainty_s
        is_fatal = cut.end - begun > self.first["timeout_s"] + 2
        return is_fatal and time > begun + PUBLISHING_S


def minority_of(cut):
    return min(cut.sides, key=lambda side: (len(side), 0 in side))


def read_runs(folder, faults):
    by_seed = collections.defaultdict(list)
    for path in folder.rglob("host*.kmer"):
        record = json.loads(path.read_text())
        by_seed[record["seed"]].append(record)
    faults = [Fault(**fault) for fault in faults]
    return [Run(records, faults) for _, records in sorted(by_seed.items())]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=pathlib.Path, help="holds the records, at any depth")
    parser.add_argument("--faults", type=pathlib.Path, help="the JSON list of faults from outside")
    options = parser.parse_args()
    faults = json.loads(options.faults.read_text()) if options.faults else []
    if not (runs := read_runs(options.folder, faults)):
        parser.error(f"{options.folder} holds no host*.kmer")
    for run in runs:
        print(run, *(list(run.findings()) or ["ok"]), sep="\n      ")
    return int(any(any(run.findings()) for run in runs))


if __name__ == "__main__":
    sys.exit(main())
