"""relay-bench --recover and --resume, and relay-chaos as a user meets it."""

import json
import os
import re
import signal
import subprocess
import time
import unittest

import programs
from programs import TIMEOUT_S, is_alive, launcher, program

CHAOS = program("relay-chaos")


def wait_until(has_happened, what):
    programs.wait_until(has_happened, what, patience_s=TIMEOUT_S)


class ProgramTest(unittest.TestCase):
    def setUp(self):
        self.directory = programs.temporary_folder(self)

    def start(self, *command, variables=None, stderr=None):
        return self.enterContext(programs.started(command, variables, stderr=stderr))

    def finish(self, process):
        result = programs.finish(process)
        return result.returncode, result.stdout

    def events(self, kind):
        lines = [line for path in self.directory.rglob("*.events")
                 for line in path.read_text().splitlines(keepends=True) if line.endswith("\n")]
        return [event for event in map(json.loads, lines) if event["event"] == kind]


class Recover(ProgramTest):
    def bench_that_loses(self, rank, *flags):
        log, pid_file = self.directory / "log", self.directory / "pid"
        note_pid = f'[ $RELAY_RANK = {rank} ] && echo $$ >{pid_file}; exec "$@"'
        with log.open("w") as errors:
            job = self.start(
                *launcher(6, 3), *flags, "sh", "-c", note_pid,
                "sh", program("relay-bench"), "--items", 60_000_000, "--recover", "--json",
                stderr=errors, variables={"RELAY_LOG": "debug"})
        wait_until(lambda: len(re.findall("in generation 0", log.read_text())) == 6, "all joined")
        os.kill(int(pid_file.read_text()), signal.SIGKILL)
        code, output = self.finish(job)
        self.assertEqual(code, 0, log.read_text())
        figures = json.loads(output)
        self.assertTrue(figures["verified"])
        self.assertEqual(figures["lost"], [rank])
        return figures

    def test_the_survivors_redo_the_phase_without_rank_0(self):
        self.assertEqual(self.bench_that_loses(0)["processes"], 5)

    def test_a_replacement_takes_part_in_the_redone_phase(self):
        self.assertEqual(self.bench_that_loses(3, "--restart")["processes"], 6)


class Resume(ProgramTest):
    def bench_that_loses(self, rank, *flags):
        pid_file = self.directory / "pid"
        note_pid = f'[ $RELAY_RANK = {rank} ] && echo $$ >{pid_file}; exec "$@"'
        job = self.start(*launcher(6, 3), *flags, "sh", "-c", note_pid, "sh", program("relay-bench"),
                         "--items", 60_000_001, "--resume", "--json", stderr=subprocess.PIPE)
        self.assertIn("6 processes", job.stderr.readline())
        time.sleep(0.2)
        os.kill(int(pid_file.read_text()), signal.SIGKILL)
        code, output = self.finish(job)
        figures = json.loads(output)
        self.assertEqual((code, figures["verified"], figures["lost"]), (0, True, [rank]), figures)
        self.assertEqual(figures["updates"], 6 * 60_000_001)
        return figures

    def test_the_survivors_finish_the_updates_of_rank_0_too(self):
        self.assertEqual(self.bench_that_loses(0)["processes"], 5)

    def test_a_replacement_takes_part(self):
        self.assertEqual(self.bench_that_loses(0, "--restart")["processes"], 6)


class Outside(ProgramTest):
    def test_a_fault_from_outside_passes_only_once_it_is_in_the_log(self):
        job = self.start(*launcher(4, 2), CHAOS, "client", self.directory, "--seconds", TIMEOUT_S)
        wait_until(lambda: len(self.events("first_done")) == 4, "the job works")
        [victim] = [event for event in self.events("started") if event["launch_rank"] == 2]
        before = time.time()
        os.kill(victim["pid"], signal.SIGKILL)
        faults = self.directory / "faults.txt"
        faults.write_text(f"# by hand\n{before:.1f}..{time.time():.1f} kill 2\n")
        wait_until(lambda: len(self.events("first_done")) == 7, "the job works again")
        (self.directory / "finish").touch()
        self.assertEqual(self.finish(job)[0], 0)

        code, output = self.finish(self.start(CHAOS, "check", self.directory))
        self.assertEqual(code, 1)
        self.assertIn("BROKEN P4", output)
        code, output = self.finish(self.start(CHAOS, "check", self.directory, "--faults", faults))
        self.assertEqual(code, 0, output)
        self.assertIn("Told after a crash: median", output)


class Interrupted(ProgramTest):
    def interrupt_with(self, number):
        driver = self.start(CHAOS, "run", "pause-process",
                            variables={"TMPDIR": str(self.directory)})
        wait_until(lambda: any(" stop " in path.read_text()
                               for path in self.directory.rglob("faults.txt")), "one is stopped")
        clients = [event["pid"] for event in self.events("started")]
        driver.send_signal(number)
        self.assertNotEqual(self.finish(driver)[0], 0)
        wait_until(lambda: not any(map(is_alive, clients)), "the clients have gone")

    def test_sigint_leaves_no_process_and_no_file(self):
        self.interrupt_with(signal.SIGINT)
        self.assertEqual(list(self.directory.iterdir()), [])

    def test_sigkill_leaves_no_process(self):
        self.interrupt_with(signal.SIGKILL)


class Unprivileged(ProgramTest):
    def test_a_fault_that_can_not_be_made_is_skipped_loudly(self):
        without_privilege = ["setpriv", "--bounding-set=-all"] if os.geteuid() == 0 else []
        code, output = self.finish(self.start(*without_privilege, CHAOS, "run", "partition-even"))
        self.assertEqual(code, programs.SKIPPED)
        self.assertIn("SKIPPED", output)


if __name__ == "__main__":
    unittest.main()
