"""Scenarios in which relay-kmer loses processes or hosts. Each host writes to its own folder."""

import contextlib
import json
import os
import pathlib
import subprocess
import time
from signal import SIGCONT, SIGKILL, SIGSTOP

import kmer_answers
from job import HANG_S, Stuck
from network_faults import some_hosts

COPIES = 60
# Start-up sends less than this from a host, and reading sends far more.
UNDER_WAY_BYTES = 300_000
OLDER_FILE = "from an older run\n"


class Run:
    """One command, the files that it has to write, and a watch on what appears meanwhile."""

    def __init__(self, trial):
        self.trial, self.job, self.random = trial, trial.job, trial.random
        trial.tested = {"kmer", "output"}
        self.job.shape.memory_bytes = max(self.job.shape.memory_bytes, 2 << 20)
        self.hosts = range(len(self.job.shape.per_host))
        self.in_parts = self.random.random() < 0.3
        self.draw_command()
        for host in self.hosts:
            self.folder_of(host).mkdir()
            for name in self.due:
                (self.folder_of(host) / name).write_text(OLDER_FILE)

    def draw_command(self):
        reads = kmer_answers.draw_reads(self.random)
        path = self.job.folder / "reads"
        kmer_answers.write_reads(path, reads, COPIES, self.random)
        k = self.random.choice((15, 20, 31, 31, 32, 33, 63))
        least = self.random.choice((1, COPIES + 1))
        counts = kmer_answers.count_kmers(reads, k, COPIES)
        kept = {kmer: count for kmer, count in counts.items() if count >= least}
        self.steps = ["reading", "counting", "writing", "publishing"]
        common = [path, "-k", k, "--min-count", least, "--histo", "histo"]
        if self.random.random() < 0.5:
            self.main, text = "dump", kmer_answers.dump_of(kept)
            self.command = ["count", *common, "--dump", "dump",
                            *self.random.choice(([], ["--updates"]))]
        else:
            cleans = self.random.random() < 0.5
            self.main = "graph.gfa" if cleans else "graph.fa"
            self.command = ["unitigs", *common, "-o", self.main, *["--clean"] * cleans]
            self.steps += ["compacting", *["cleaning"] * cleans]
            text = self.run_undisturbed()
            self.trial.require("kmer", cleans or kmer_answers.holds_each_kmer_once(text, kept, k),
                               "the unitigs do not hold each k-mer once")
        self.due = {"histo": kmer_answers.histogram_of(counts), self.main: text}

    def run_undisturbed(self):
        command = [self.job.programs / "relay-kmer", *self.command, "-n", 1, "--quiet"]
        subprocess.run(list(map(str, command)), cwd=self.job.folder, check=True, timeout=HANG_S)
        return (self.job.folder / self.main).read_text()

    def folder_of(self, host):
        return self.job.folder / f"output{host}"

    def start(self, *flags):
        command = [*self.command, *["--parts"] * self.in_parts, *flags]
        self.trial.step(" ".join(map(str, command)))
        self.job.command_on = lambda host: ["env", "-C", self.folder_of(host),
                                            self.job.programs.resolve() / "relay-kmer", *command]
        self.job.start()

    def start_and_await_traffic(self):
        self.start()
        self.watch_until("traffic", lambda: self.has_ended() or self.is_under_way())

    def is_under_way(self):
        with contextlib.suppress(OSError, IndexError):
            devices = pathlib.Path(f"/proc/{self.job.launchers[-1].pid}/net/dev").read_text()
            sent_bytes = int(devices.split("eth0:")[1].split()[8])
            return self.processes() and sent_bytes > UNDER_WAY_BYTES
        return False

    def has_ended(self):
        return all(launcher.poll() is not None for launcher in self.job.launchers)

    def processes(self):
        pids = []
        for host, launcher in enumerate(self.job.launchers):
            with contextlib.suppress(OSError):
                children = pathlib.Path(f"/proc/{launcher.pid}/task/{launcher.pid}/children")
                for pid in map(int, children.read_text().split()):
                    if pid not in self.job.hosts:
                        self.job.adopt(pid, host)
                    pids.append(pid)
        return pids

    def send(self, number, pids):
        self.job.send(number, pids)
        self.trial.step(f"{number.name} to pids {pids}")

    def watch_for(self, seconds):
        end = time.monotonic() + seconds
        self.watch_until("time to pass", lambda: time.monotonic() > end)

    def watch_until(self, what, has_come):
        """At every look, a file must have its old size or its final one."""
        deadline = time.monotonic() + HANG_S
        while not has_come():
            for host in self.hosts:
                for name, text in self.due.items():
                    size = os.path.getsize(self.folder_of(host) / name)
                    self.trial.require("output", size in (len(OLDER_FILE), len(text)),
                                       f"{name} on host {host} was seen in part")
            if time.monotonic() > deadline:
                self.processes()  # So that the job can end them.
                raise Stuck(f"waited {HANG_S} s for {what}")
            time.sleep(0.002)

    def published_by(self, host):
        texts = {name: (self.folder_of(host) / name).read_text() for name in self.due}
        manifest = self.folder_of(host) / f"{self.main}.manifest"
        if manifest.exists():
            parts = [path for part in json.loads(manifest.read_text())["parts"]
                     for path in self.job.folder.glob(f"output*/{part['file']}")]
            texts[self.main] = "".join(path.read_text() for path in parts)
        if self.main == "dump":
            texts["dump"] = "".join(sorted(texts["dump"].splitlines(keepends=True)))
        return {name: text for name, text in texts.items() if text != OLDER_FILE}

    def expect_answer_from(self, hosts):
        """One of them has all the files, and whatever any host has published is right."""
        self.watch_until("the launchers to exit", self.has_ended)
        published = [self.published_by(host) for host in self.hosts]
        for host, texts in enumerate(published):
            for name, text in texts.items():
                self.trial.require("kmer", text == self.due[name], f"host {host}: {name} is wrong")
            strays = [path.name for path in self.folder_of(host).iterdir()
                      if path.name not in self.due and not self.in_parts]
            self.trial.require("output", not strays, f"host {host} was left with {strays}")
        self.trial.require("kmer", any(published[host] == self.due for host in hosts),
                           "no host has all of the answer")
        if "regroup" in self.job.logs():
            self.trial.tested.add("regroup")

    def expect_success(self, hosts):
        codes = [self.job.launchers[host].returncode for host in hosts]
        self.trial.require("kmer", not any(codes), f"the launchers exited with {codes}")


def kmer_crashes(trial):
    """At any moment, during the recovery too."""
    trial.job.shape.flags = trial.random.choice(((), ("--restart",)))
    run = Run(trial)
    run.start_and_await_traffic()
    for _ in range(3):
        run.watch_for(trial.random.uniform(0, 0.15))
        if len(pids := run.processes()) > 2:
            run.send(SIGKILL, trial.pick(pids, len(pids) // 4))
        run.watch_for(trial.random.choice((0, 0.3, 0.5)))
    run.expect_answer_from(run.hosts)


def kmer_drill(trial):
    """In the late steps, which are too short to be hit by chance."""
    run = Run(trial)
    ranks = trial.pick(list(range(sum(trial.job.shape.per_host))), 2)
    run.start(*(f"--kill={rank}@{trial.random.choice(run.steps[1:])}" for rank in ranks))
    run.expect_answer_from(run.hosts)


def kmer_pause(trial):
    trial.job.shape.timeout_s = 3
    run = Run(trial)
    run.start_and_await_traffic()
    for seconds in (*[0.03] * trial.random.randrange(10), 2 * trial.job.shape.timeout_s):
        if pids := run.processes():
            run.send(SIGSTOP, trial.pick(pids, 2))
            run.watch_for(seconds)
            run.send(SIGCONT, pids)
    run.expect_answer_from([0])
    run.expect_success(run.hosts)


def kmer_partition(trial):
    """While the reads are being shared out, so the minority can't have an answer."""
    run = Run(trial)
    run.start_and_await_traffic()
    minority, majority = split(trial, run)
    run.expect_answer_from(majority)
    run.expect_success(majority)
    for host in minority:
        has_parts = len(os.listdir(run.folder_of(host))) > len(run.due)
        trial.require("output", not run.published_by(host) and not has_parts,
                      f"host {host} of the minority wrote output")
        trial.require("kmer", trial.job.launchers[host].returncode != 0,
                      f"host {host} of the minority reported success")


def kmer_late_partition(trial):
    """Just as the first file appears, when rank 0 may be on either side."""
    run = Run(trial)
    run.start_and_await_traffic()
    run.watch_until("a file", lambda: run.has_ended() or run.published_by(0))
    split(trial, run)
    run.expect_answer_from(run.hosts)


def split(trial, run):
    """All stand still while the rules go in, which takes as long as a step. Returns the sides."""
    pids = run.processes()
    run.send(SIGSTOP, pids)
    inside = some_hosts(trial)
    trial.job.network.split(inside)
    trial.step(f"split off hosts {inside}")
    run.send(SIGCONT, pids)
    sides = inside, [host for host in run.hosts if host not in inside]
    return sorted(sides, key=lambda hosts: (len(hosts), 0 in hosts))


SCENARIOS = (kmer_crashes, kmer_drill, kmer_pause, kmer_partition, kmer_late_partition)
