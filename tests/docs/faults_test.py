"""Each example that can recover gives its calm answer through a kill, a drain and a rerun.

A process of the second of three hosts stops at an allocation, and the fault comes then. STRIKES
says at how many points of each run, which is one by default.
"""

import contextlib
import gzip
import os
import pathlib
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import unittest

import programs
from markdown import Page
from programs import SOURCE, program

BUILD = pathlib.Path(os.environ["RELAY_BUILD"])
STRIKES = int(os.environ.get("STRIKES", 1))
IN_A_HEADER = re.compile(r"(?:^//   .*\n)+", re.M)
# Theirs are of no job, or of one that MPI ends at a loss.
CANNOT_RECOVER = {"fields.hpp", "mpi.hpp"}

AFTER_THE_PYTHON_SAMPLE = """
def report(job):
    updates = relay.Updates(job)
    counts = relay.HashMap(updates)
    relay.State(checkpoints, updates).restore()
    keys, values = counts.local_entries()
    team = relay.Collectives(job)
    answer = team.all_reduce(int(keys.astype(np.int64) @ values))
    if job.rank == 0:
        print("answer", answer, flush=True)
    team.barrier()
job.run_with_recovery(report)
"""


class ExampleTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        made = tempfile.TemporaryDirectory()
        cls.addClassCleanup(made.cleanup)
        cls.folder = pathlib.Path(made.name)
        draw = random.Random(1)
        genome = "".join(draw.choices("ACGT", k=3000))
        for name, step in [("a.fastq.gz", 7), ("b.bam", 11)]:  # The content decides the format.
            reads = (genome[at:at + 100] for at in range(0, 2900, step))
            (cls.folder / name).write_bytes(gzip.compress("".join(f">r\n{read}\n" for read in reads)
                                                          .encode()))

    @contextlib.contextmanager
    def hosts(self, count, command, flags, strike_at=0):
        """Yields the launchers, and a file that has all that they print."""
        with contextlib.ExitStack() as stack:
            port = stack.enter_context(programs.port_reservation()).getsockname()[1]
            log = pathlib.Path(stack.enter_context(tempfile.NamedTemporaryFile()).name)
            output = stack.enter_context(log.open("a"))
            variables = programs.new_job() | {"RELAY_SECRET": "the secret of these examples",
                                              "OPENBLAS_NUM_THREADS": "1"}
            struck = ["env", "LD_PRELOAD=" + program("libstrike.so"), f"STRIKE_AT={strike_at}"]
            yield [stack.enter_context(programs.started(
                [program("relay"), "run", "-n", 1, "--no-pin", "--nodes", count, "--node-rank",
                 host, "--rendezvous", f"127.0.0.1:{port}", "--commands-differ", *flags,
                 *struck * (host == 1), *command],
                variables, cwd=self.folder, stdout=output, stderr=output))
                for host in range(count)], log

    def ends_well(self, launchers, log, but_for=None):
        codes = [launcher.wait(programs.PATIENCE_S) for launcher in launchers]
        self.assertFalse(any(code for host, code in enumerate(codes) if host != but_for),
                         (codes, log.read_text()))
        return log.read_text()

    def stopped_process(self, launchers, log):
        """None if the run had fewer allocations than the calm one."""
        def struck():
            return re.search(r"struck (\d+)", log.read_text())

        programs.wait_until(lambda: struck() or launchers[1].poll() is not None, "the strike")
        if not struck():
            return None
        process = int(struck()[1])
        programs.wait_until(lambda: programs.state_of(process) == "T", "its stop")
        return process

    def run_through(self, fault, strike_at, command):
        saved = programs.temporary_folder(self) / "saved"
        flags = ["--checkpoint-dir", saved] if fault == "rerun" else []
        with self.hosts(3, command, flags, strike_at) as (launchers, log):
            process = self.stopped_process(launchers, log)
            self.assertIsNotNone(process, log.read_text())
            if fault == "kill":
                os.kill(process, signal.SIGKILL)
                return self.ends_well(launchers, log, but_for=1)
            if fault == "drain":
                launchers[1].terminate()
                # The launcher passes the signal on to a program that has nothing to hand over.
                programs.wait_until(lambda: "notice" in log.read_text()
                                    or not programs.is_alive(process), "it has heard")
                with contextlib.suppress(ProcessLookupError):
                    os.kill(process, signal.SIGCONT)
                return self.ends_well(launchers, log, but_for=1)
        # The end of that block has killed all hosts. The second rerun follows a whole run.
        said = ""
        for count in (2, 1):
            commits = programs.run([program("relay"), "inspect", saved]).stdout
            resume = ["--resume"] * bool(re.search(r"[1-9]\d* whole phase|slices of", commits))
            with self.hosts(count, command, [*flags, *resume]) as (launchers, log):
                said += self.ends_well(launchers, log)
        return said

    def check(self, command, answer=r"answer \d+"):
        """`answer` is a pattern for what it prints, or a function of that."""
        answers_in = answer if callable(answer) else re.compile(answer).findall
        with self.hosts(3, command, []) as (launchers, log):
            calm = self.ends_well(launchers, log)
        [expected] = set(answers_in(calm))
        allocations = int(re.search(r"allocations (\d+)", calm)[1])
        for fault in ("kill", "drain", "rerun"):
            for point in range(1, STRIKES + 1):
                strike_at = allocations * point // (STRIKES + 1)
                with self.subTest(command[-1], fault=fault, at=f"{strike_at} of {allocations}"):
                    said = self.run_through(fault, strike_at, command)
                    self.assertEqual(set(answers_in(said)), {expected}, said)


class Fragments(ExampleTest):
    def write_fragments(self):
        frame = (SOURCE / "tests/docs/faults/fragments.cpp.in").read_text()
        (self.folder / "fragments.cpp").write_text(frame)
        for header in (SOURCE / "include").rglob("*.hpp"):
            example = IN_A_HEADER.search(header.read_text().partition("#pragma once")[0])
            if example and "detail" not in header.parts and header.name not in CANNOT_RECOVER:
                self.assertIn(f'"{header.name}.inc"', frame, "this example is not tested")
                text = re.sub("^//", "", example[0], flags=re.M).replace("...", "ELLIPSIS")
                (self.folder / f"{header.name}.inc").write_text(text)
        for block in Page(SOURCE / "docs/state.md").blocks():
            if block.file_name:
                (self.folder / block.file_name).write_text(block.text)
        return re.findall(r'^ +\{"(\w+)", ', frame, re.M)

    def test_those_of_the_headers_and_of_the_page_on_state(self):
        names = self.write_fragments()
        subprocess.run(["cmake", "--install", BUILD, "--prefix", self.folder], check=True,
                       stdout=subprocess.DEVNULL)
        libraries = next(self.folder.rglob("relay.pc")).parent
        flags = programs.run(["pkg-config", "--cflags", "--libs", "relay-reads", "relay-paths"],
                             {"PKG_CONFIG_PATH": str(libraries)}).stdout.split()
        subprocess.run(["g++", "-std=c++20", "-fopenmp", "-I.", "-o", "fragments",
                        "fragments.cpp", *flags], cwd=self.folder, check=True)
        for name in names:
            self.check(["env", "OMP_NUM_THREADS=2", "./fragments", name])


class Programs(ExampleTest):
    def test_graphs(self):
        for name in ("search", "components", "tips"):
            self.check([program(f"graph-{name}"), 5000], r"checksum \d+")

    def test_the_histogram_in_c(self):
        self.check([program("c-histogram")], r"\d+ of my 1000 bins")

    def test_the_assembler(self):
        def take_contigs(_said):
            path = self.folder / "contigs.fa"
            contigs = "".join(sorted(path.read_text().split(">")))
            path.unlink()
            return [contigs]

        self.check([program("assemble"), "contigs.fa", "a.fastq.gz", "b.bam"], take_contigs)

    def test_python(self):
        if not (BUILD / "python/relay").exists():
            programs.skip_case(self, "needs a build with RELAY_BUILD_PYTHON")
        python = ["env", f"PYTHONPATH={BUILD / 'python'}", sys.executable, "-B"]
        self.check([*python, shutil.copy(SOURCE / "examples/histogram.py", self.folder)],
                   r"counted \d+")
        [sample] = [block.text for block in Page(SOURCE / "docs/python.md").blocks()
                    if "relay.State(" in block.text]
        before = "import numpy as np, relay\njob = relay.Job.join()\n"
        (self.folder / "sample.py").write_text(before + sample + AFTER_THE_PYTHON_SAMPLE)
        self.check([*python, "sample.py"])


if __name__ == "__main__":
    unittest.main()
