"""bench/scale, with several "machines" on this one."""

import importlib
import json
import pathlib
import random
import subprocess
import sys
import time
import unittest

import programs

SCRIPTS = programs.SOURCE / "bench/scale"
BIN = pathlib.Path(programs.program("relay")).parent
SMALL = "per=2,items=100k"


class Scale(unittest.TestCase):
    def setUp(self):
        self.out = programs.temporary_folder(self)

    def start(self, *arguments):
        # Below the ports that the kernel hands out.
        port = random.randrange(20000, 30000)
        return [self.enterContext(programs.started(
            [sys.executable, "-B", SCRIPTS / "run.py", "--index", index, "--machines", "4",
             "--hosts", "127.0.0.1", "--port", port, "--bin", BIN, "--out", self.out,
             "--series", "test", *arguments],
            {"RELAY_SECRET": "a secret for the scale test", "TMPDIR": str(self.out)}))
            for index in range(4)]

    def collect(self, machines):
        for machine in machines:
            result = programs.finish(machine)
            self.assertEqual((result.returncode, result.stderr), (0, ""))
        runs = self.out / "runs.jsonl"
        subprocess.run([sys.executable, "-B", SCRIPTS / "collect.py", self.out, "--bin", BIN,
                        "--runs", runs], check=False)
        return [json.loads(line) for line in runs.read_text().splitlines()]

    def test_steps_that_fail_or_overrun_leave_the_rest_in_step(self):
        runs = self.collect(self.start("--skip", "1", f"uniform:{SMALL},no-such-flag",
                                       "uniform:per=2,items=100000M,limit=1",
                                       f"tcp:{SMALL},nodes=2", f"uniform:{SMALL}"))
        self.assertEqual([(run["result"]["verified"], run["nodes"]) for run in runs],
                         [(False, 3), (False, 3), (True, 2), (True, 3)])
        self.assertIn("no-such-flag", runs[0]["last_words"]["0"])

    def test_a_machine_that_vanishes_is_left_out(self):
        *machines, doomed = self.start("--grace", "5", f"uniform:{SMALL}",
                                       "uniform:per=2,items=100000M,limit=3", f"uniform:{SMALL}")
        while not (self.out / "test-00.json").exists() and doomed.poll() is None:
            time.sleep(0.05)
        doomed.terminate()
        last = self.collect(machines)[-1]
        self.assertEqual((last["result"]["verified"], last["nodes"], last["absent"]), (True, 3, [3]))

    def test_a_machine_that_relay_starts_without_is_in_no_later_step(self):
        faulty = self.out / "faulty"
        faulty.mkdir()
        (faulty / "relay-bench").symlink_to(BIN / "relay-bench")
        (faulty / "relay").write_text(
            f'#!/bin/sh\ncase "$*" in *"--node-rank 2 "*) exit 1; esac\nexec {BIN}/relay "$@"\n')
        (faulty / "relay").chmod(0o755)
        start, later = self.collect(self.start(
            f"start:per=2,bin={faulty},RELAY_MIN_NODES=3,RELAY_STARTUP_TIMEOUT_S=20", f"tcp:{SMALL}"))
        self.assertEqual(start["left_out"], [2])
        self.assertEqual((later["result"]["verified"], later["nodes"]), (True, 3))

    def test_a_kill_is_recorded_and_checked(self):
        [run] = self.collect(self.start("kill:per=2,after=1,then=1,targets=3"))
        self.assertTrue(run["result"]["verified"], run["result"])
        self.assertIn("8 processes, 1 regroups", run["result"]["checker"][0])

    def test_a_phase_is_recorded_with_its_steps(self):
        [run] = self.collect(self.start("phase:per=2,updates=100k,keep=commit"))
        self.assertEqual((run["result"]["verified"], run["result"]["updates"]), (True, 800_000))
        self.assertIn("commit", [step["step"] for step in run["result"]["steps"]])
        self.assertIn("startup_s", run)

    def test_nodes_that_share_a_machine_stay_out_of_the_tables(self):
        runs = self.collect(self.start(f"uniform:{SMALL},launchers=2", f"uniform:{SMALL}"))
        self.assertEqual([(run["result"]["verified"], run["result"]["processes"], run["nodes"])
                          for run in runs], [(True, 16, 8), (True, 8, 4)])
        sys.path.append(str(SCRIPTS))
        self.assertEqual(list(importlib.import_module("measures").RATE.by_size(runs)), [(2, 4)])


if __name__ == "__main__":
    unittest.main()
