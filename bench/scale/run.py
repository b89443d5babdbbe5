#!/usr/bin/env python3
"""Runs a series of steps on many machines. Give every machine the same command, but for --index."""

import argparse
import contextlib
import json
import os
import pathlib
import resource
import shutil
import signal
import sys
import tempfile
import time
import traceback

import echo
import faults
import jobs
import meetings
import records
import resuming
import steps
import striking

JOBS = {"kmer": jobs.KmerCount, "kill": faults.Kill, "pause": faults.Pause,
        "split": faults.Split, "destroy": faults.Destroy, "resume": resuming.Resume,
        "phase": striking.Phase}
# So that the first machine's echo is not queued behind a thousand others.
CLOCK_STAGGER_S = 0.003
PREPARATION_S = 120


@contextlib.contextmanager
def errors_noted_in(figures):
    """A machine that can't do its part in one step must still keep its place in the series."""
    try:
        yield
    except Exception as error:
        traceback.print_exc()
        figures["error"] = repr(error)


class Site(argparse.Namespace):
    """The command line: the machines, and this one's folders."""

    # How long the last `uniform` step took.
    uniform_s = None

    def host(self, index):
        return self.hosts.format(index)

    def echo_address(self, index):
        return self.host(index), self.port + 1 + index

    def rendezvous_port(self, step_number):
        return self.port + 1 + self.machines + step_number


class Series:
    def __init__(self, site):
        self.site = site
        machines = [index for index in range(site.machines) if index not in site.skip]
        self.first = machines[0]
        self.clock = {}
        self.left_out = []
        echo.start_answering(site.echo_address(site.index)[1])
        if site.index == self.first:
            self.venue = meetings.Host(site.port, site.series, site.index, machines, site.grace)
        else:
            address = (site.host(self.first), site.port)
            self.venue = meetings.Guest(address, site.series, site.index, site.grace)

    def run(self):
        site = self.site
        present = list(self.venue.meet("assemble", None, site.assembly))
        time.sleep(site.index * CLOCK_STAGGER_S)
        self.clock = echo.measure_clock(site.echo_address(self.first))
        for number, step in enumerate(site.steps):
            present = self.run_step(number, step, present)
        self.venue.see_off()

    def run_step(self, number, step, present):
        """Returns the machines that saw it through."""
        site, venue = self.site, self.venue
        began = time.time()
        name = f"{site.series}-{number:02}"
        job = JOBS.get(step.kind, jobs.Job)(step, site, name)
        figures = dict(self.clock)
        with errors_noted_in(figures):
            job.prepare()
        notes = venue.meet(f"start {name}", self.left_out, PREPARATION_S, working=present)
        usable = [index for index in notes if index not in notes[self.first]]
        members = usable[:step.settings["nodes"]]
        is_member = site.index in members
        if step.kind == "empty":
            figures |= self.measure_round_trips(name, members)
        if is_member:
            with errors_noted_in(figures):
                job.run(members, site.rendezvous_port(number))
            venue.excuse(job.lost_machines())

        patience_s = step.settings["limit"] + site.grace
        if site.index == self.first:
            patience_s -= time.time() - job.started_at
        result = job.result() if site.index == self.first else None
        result = venue.meet(f"end {name}", result, patience_s, working=members)[self.first]
        if step.kind == "uniform" and "seconds" in result:
            site.uniform_s = result["seconds"]
        if is_member:
            with errors_noted_in(figures):
                figures |= job.report(result, self.clock.get("clock_offset_s", 0))
                shutil.copy(job.log, site.out / f"{name}-{site.index}.log")
        reports = venue.meet(f"report {name}", figures, site.grace)
        if site.index == self.first:
            record = {"name": name, "step": step.text, "kind": step.kind, "site": site.label,
                      "began_at": round(began), "step_s": round(time.time() - began, 1),
                      "result": result}
            self.keep(record, job, reports)
        shutil.rmtree(job.directory)
        return list(reports)

    def measure_round_trips(self, name, members):
        """Every other machine calls the next, so that no core is both calling and answering."""
        figures = {}
        partners = dict(zip(members[::2], members[1::2]))
        if self.site.index in partners:
            figures = echo.measure_round_trip(self.site.echo_address(partners[self.site.index]))
        self.venue.meet(f"round trips {name}", None, self.site.grace)
        return figures

    def keep(self, record, job, reports):
        record |= {"nodes": job.node_count(), "per": job.step.settings["per"],
                   "cores": len(os.sched_getaffinity(0)),
                   "absent": [index for index in range(self.site.machines) if index not in reports]}
        if job.step.kind == "start" and record["result"].get("verified"):
            record["left_out"] = [index for index in job.members
                                  if reports.get(index, {}).get("exit_code") != 0]
            self.left_out += record["left_out"]
        record |= records.summarize({index: reports[index] for index in job.members
                                     if index in reports})
        with errors_noted_in(record):
            job.conclude(record)
            print(records.describe(record), flush=True)
        (self.site.out / f"{record['name']}.json").write_text(json.dumps(record) + "\n")


def parse_site():
    def indices(text):
        return [int(index) for index in text.split(",") if index]

    parser = argparse.ArgumentParser(description=__doc__, epilog="See bench/scale/README.md.")
    add = parser.add_argument
    add("steps", nargs="+", metavar="STEP", help="KIND[:NAME=VALUE,...]")
    add("--index", type=int, required=True, help="of this machine, from 0")
    add("--machines", type=int, required=True)
    add("--hosts", required=True, help="their names, with {} for the index")
    add("--bin", type=pathlib.Path, required=True, help="the folder of Relay's programs")
    add("--out", type=pathlib.Path, required=True, help="for records and logs")
    add("--series", required=True, help="a new name for each series, which its records get")
    add("--label", default="", help="goes into each record: runs with the same are compared")
    add("--skip", type=indices, default=[], help="machines that are down, such as 3,17")
    add("--port", type=int, default=7000, help="the first of 1 + MACHINES + STEPS ports (7000)")
    add("--assembly", type=float, default=90, help="seconds to wait for all to start (90)")
    add("--grace", type=float, default=30, help="seconds to wait for stragglers (30)")
    site = parser.parse_args(namespace=Site())
    try:
        site.steps = [steps.parse_step(text) for text in site.steps]
    except ValueError as error:
        parser.error(str(error))
    return site


def main():
    site = parse_site()
    if site.index in site.skip:
        return
    # As an exception, so that the running job is ended too.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("run.py: told to stop"))
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    site.out.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="relay-scale-") as work:
        site.work = pathlib.Path(work)
        try:
            Series(site).run()
        except meetings.HostLost as error:
            sys.exit(f"run.py: {error}. If it is down, start again with --skip")


if __name__ == "__main__":
    main()
