"""One machine's part in one step: its launchers under a time limit, and what came of it."""

import hashlib
import json
import os
import pathlib
import signal
import subprocess
import time

from gauges import Gauges

SAMPLE_INTERVAL_S = 0.25
SIMULATE_READS = pathlib.Path(__file__).resolve().parents[2] / "scripts/simulate-reads"


def digest_of(path):
    with open(path, "rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def simulate_reads(genome_bases, path):
    with open(path, "w") as reads:
        subprocess.run([SIMULATE_READS, str(genome_bases)], stdout=reads, check=True)


class Job:
    """A program that prints a line of JSON. Subclasses run the other kinds of step."""

    def __init__(self, step, site, name):
        self.step = step
        self.site = site
        self.directory = site.work / name
        self.directory.mkdir(parents=True)
        self.log = self.directory / "log"
        self.members = []
        self.launchers = []
        self.gauges = None
        self.started_at = None
        self.ended_at = None

    def prepare(self):
        """Before the machines meet to start."""

    def arguments(self):
        return []

    def attend(self):
        """Called a few times a second while the job runs."""

    def lost_machines(self):
        """Those that will not come back from this step."""
        return []

    def run(self, members, port):
        self.members = members
        deadline = time.monotonic() + self.step.settings["limit"]
        try:
            self.launch(port)
            while self.running_launchers() and time.monotonic() < deadline:
                self.gauges.sample()
                self.attend()
                time.sleep(SAMPLE_INTERVAL_S)
        finally:
            self.ended_at = time.time()
            for launcher in self.running_launchers():
                os.killpg(launcher.pid, signal.SIGKILL)
                launcher.wait()
        self.gauges.sample()

    def running_launchers(self):
        return [launcher for launcher in self.launchers if launcher.poll() is None]

    def node_count(self):
        return len(self.members) * self.step.settings["launchers"]

    def nodes_on(self, machine):
        count = self.step.settings["launchers"]
        first = self.members.index(machine) * count
        return range(first, first + count)

    def command(self, node, port):
        site = self.site
        program, *flags = self.step.command
        programs = self.step.other_bin or site.bin
        command = [programs / "relay", "run", "-n", self.step.settings["per"],
                   "--nodes", self.node_count(), "--node-rank", node,
                   "--rendezvous", f"{site.host(self.members[0])}:{port}",
                   programs / program, *flags, *self.arguments()]
        return list(map(str, command))

    def environment(self) -> dict[str, str]:
        # Each machine has its own paths in the command, and the next campaign has the same names.
        naming = {"RELAY_JOB_NAME": self.directory.name, "RELAY_COMMANDS_DIFFER": "1",
                  "RELAY_JOIN_DIR": str(self.directory / "join")}
        return os.environ | naming | self.step.environment

    def launch(self, port):
        with open(self.log, "a") as log:
            for node in self.nodes_on(self.site.index):
                self.started_at = time.time()
                self.launchers.append(subprocess.Popen(
                    self.command(node, port), env=self.environment(),
                    stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True))
        self.gauges = Gauges([launcher.pid for launcher in self.launchers],
                             self.step.settings["memory"])

    def output(self):
        return self.log.read_text(errors="replace").splitlines()

    def result(self):
        """On the first machine: the job's own figures."""
        lines = [line for line in self.output() if line.startswith("{") and line.endswith("}")]
        return json.loads(lines[-1]) if lines else {}

    def report(self, result, clock_offset_s):
        """This machine's figures, over the timed part if the result names one.

        Those that end in _at are moments, on the first machine's clock.
        """
        start, end = self.started_at, self.ended_at
        if "first_push_unix_time" in result:
            start = result["first_push_unix_time"] + clock_offset_s
            end = start + result["seconds"]
        figures = self.gauges.figures(start, end) | self.own_figures()
        exit_code = max((launcher.returncode for launcher in self.launchers), key=abs)
        figures |= {"launched_at": self.started_at, "exit_code": exit_code}
        if exit_code != 0:
            figures["last_words"] = "\n".join(line[:200] for line in self.output()[-3:])
        return {name: value - clock_offset_s if name.endswith("_at") else value
                for name, value in figures.items()}

    def own_figures(self):
        return {}

    def conclude(self, record):
        """On the first machine: adds what follows from all the machines' figures."""
        if first_push := record["result"].get("first_push_unix_time"):
            record["startup_s"] = first_push - record["machines"]["launched_at"]["max"]


class KmerCount(Job):
    """Every machine makes the same reads. collect.py holds the histogram against Jellyfish's."""

    def reads(self):
        return self.site.work / f"reads-{self.step.settings['genome']}.fa"

    def prepare(self):
        if not self.reads().exists():
            simulate_reads(self.step.settings["genome"], self.reads())

    def arguments(self):
        return [self.reads(), "--histo", self.directory / "histogram"]

    def result(self):
        result = {"genome_bases": self.step.settings["genome"], "summary": self.output()[-12:],
                  "seconds": self.ended_at - self.started_at}
        if (histogram := self.directory / "histogram").exists():
            result["reads_sha256"] = digest_of(self.reads())
            result["histogram_sha256"] = digest_of(histogram)
        return result
