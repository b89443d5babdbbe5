#!/usr/bin/env python3
"""One host's part in one run of relay-kmer. Start it on every host, differing only in the index.

It records how the launcher ended, and whether each file that was published here is right.
"""

import argparse
import json
import os
import pathlib
import random
import shlex
import subprocess
import sys
import time

sys.dont_write_bytecode = True
HERE = pathlib.Path(__file__).resolve().parent
sys.path.append(str(HERE.parent))

import clock
import kmer_answers

COPIES_IN_THE_FILE = 100
# Each command, its main output, and the share of --megabases that takes it about as long.
COMMANDS = (
    (("count", "--dump"), "dump", 1),
    (("unitigs", "--min-count", "2", "-o"), "graph.fa", 1),
    (("count", "--updates", "--dump"), "dump", 0.2),
)


class Run:
    def __init__(self, options):
        self.options = options
        self.folder = options.folder.resolve() / f"host{options.index}.seed{options.seed}"
        self.outputs = self.folder / "outputs"
        self.outputs.mkdir(parents=True)
        self.words, self.main, share = COMMANDS[options.seed % len(COMMANDS)]
        draws = random.Random(options.seed)
        self.k = draws.choice((31, 32, 33))
        self.reads = kmer_answers.draw_reads(draws)
        kmer_answers.write_reads(self.folder / "reads", self.reads, COPIES_IN_THE_FILE, draws)
        # Naming the file many times makes a long run without a large disk.
        bases = share * options.megabases * 1e6 * options.hosts
        self.repeats = max(1, round(bases / COPIES_IN_THE_FILE / sum(map(len, self.reads))))
        self.record = {"seed": options.seed, "host": options.index, "hosts": options.hosts,
                       "timeout_s": options.timeout, "command": " ".join(self.words[:-1]),
                       "files": sorted(("histo", self.main))}

    def note(self, **fields):
        """A host that loses power leaves what it had noted until then."""
        self.record.update(fields)
        self.folder.with_name(f"{self.folder.name}.kmer").write_text(json.dumps(self.record))

    def command(self):
        options, programs = self.options, self.options.bin.resolve()
        return [programs / "relay", "run", "-n", options.per_host, "--nodes", options.hosts,
                "--node-rank", options.index, "--no-pin", "--timeout", options.timeout,
                "--rendezvous", f"{options.pattern.format(0)}:{options.port}",
                *shlex.split(options.launcher_flags), programs / "relay-kmer",
                *self.words, self.main, "--histo", "histo", "-k", self.k,
                "--allow-repeats", *["../reads"] * self.repeats]

    def run(self):
        environment = {"RELAY_SECRET": f"the secret of run {self.options.seed}",
                       "RELAY_JOB_NAME": f"k-mers {self.options.seed}", "RELAY_COMMANDS_DIFFER": "1",
                       "RELAY_JOIN_DIR": str((self.folder / "join").resolve()), **os.environ}
        self.note(started=clock.now())
        with open(self.folder / "log", "w") as log:
            try:
                code = subprocess.run(list(map(str, self.command())), cwd=self.outputs,
                                      env=environment, stdin=subprocess.DEVNULL, stdout=log,
                                      stderr=log, timeout=self.options.limit).returncode
            except subprocess.TimeoutExpired:
                code = "overdue"
        self.note(ended=clock.now(), code=code, published=self.judge_outputs(),
                  regrouped="regroup" in (self.folder / "log").read_text())
        (self.folder / "reads").unlink()

    def judge_outputs(self):
        return {path.name: {"time": self.time_of(path), "is_right": self.is_right(path)}
                for path in self.outputs.iterdir()}

    def time_of(self, path):
        """A file is dated by the wall clock."""
        return clock.now() - max(0, time.time() - path.stat().st_ctime)

    def is_right(self, path):
        counts = kmer_answers.count_kmers(self.reads, self.k, COPIES_IN_THE_FILE * self.repeats)
        text = path.read_text()
        if path.name == "histo":
            return text == kmer_answers.histogram_of(counts)
        if path.name == "dump":
            return "".join(sorted(text.splitlines(keepends=True))) == kmer_answers.dump_of(counts)
        return path.name == self.main and kmer_answers.holds_each_kmer_once(text, counts, self.k)


def parse_options(arguments=None):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("index", type=int, help="of this host, from 0")
    parser.add_argument("hosts", type=int)
    parser.add_argument("pattern", help="the hosts' names, with {} for the index")
    parser.add_argument("per_host", type=int, help="processes on each host")
    parser.add_argument("folder", type=pathlib.Path, help="for the reads, outputs and record")
    parser.add_argument("seed", type=int, help="a new one for each run")
    parser.add_argument("--megabases", type=float, default=400, help="of input a host (400)")
    parser.add_argument("--timeout", type=float, default=10, help="Relay's, in seconds (10)")
    parser.add_argument("--limit", type=float, default=240,
                        help="seconds after which the run counts as hung (240)")
    parser.add_argument("--port", type=int, default=7000, help="of the rendezvous (7000)")
    parser.add_argument("--launcher-flags", default="", help="more flags for `relay run`")
    parser.add_argument("--bin", type=pathlib.Path, default=HERE / "../../../build/bin",
                        help="the folder of relay and relay-kmer")
    return parser.parse_args(arguments)


if __name__ == "__main__":
    Run(parse_options()).run()
