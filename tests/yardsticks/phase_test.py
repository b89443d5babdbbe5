"""relay-phase and its yardstick run the job that they are given, and say where the time went."""

import json
import unittest
from typing import Any

from programs import launcher, program, run

SMALL_JOB = "--updates 50000 --phases 2 --seed 7"
UPDATES = 4 * (50_000 + 5_000)


class PhaseTest(unittest.TestCase):
    def figures(self, command: list[str], flags: str) -> Any:
        result = run([*command, *f"{SMALL_JOB} {flags} --json".split()])
        self.assertTrue(result.stdout, result.stderr)
        figures = json.loads(result.stdout)
        self.assertTrue(figures["verified"])
        self.assertEqual(figures["updates"], UPDATES)
        return figures

    def on_relay(self, flags: str) -> Any:
        return self.figures([*launcher(4, 4), program("relay-phase")], flags)


class Phase(PhaseTest):
    def test_every_work_ends_with_the_same_keys_however_it_is_kept(self) -> None:
        keys = {self.on_relay(f"--work {work} --keep {keep}")["table_keys"] for work, keep in
                [("count", "none"), ("struct", "commit"), ("append", "resume")]}
        self.assertEqual(len(keys), 1)

    def test_a_killed_node_costs_no_update(self) -> None:
        for flags in ("--work count --keep resume", "--work append --keep commit"):
            with self.subTest(flags):
                figures = self.on_relay(flags + " --kill 1")
                self.assertEqual(figures["nodes"], 3)
                failed = {step["phase"] for step in figures["steps"] if step["failed"]}
                self.assertEqual(failed, {1})

    def test_the_steps_add_up_to_the_run(self) -> None:
        figures = self.on_relay("--work none")
        steps = [step for step in figures["steps"] if step["step"] in ("push", "finish")]
        self.assertEqual([step["phase"] for step in steps], [0, 0, 1, 1])
        self.assertAlmostEqual(steps[-1]["ended"]["all"], figures["seconds"])
        self.assertEqual(sum(step["wire_bytes"] for step in steps), figures["wire_bytes"])
        # Three updates in four leave their node, in at most 16 bytes and a little framing.
        self.assertTrue(2 < figures["wire_bytes_per_update"] < 13, figures)

    def test_a_kill_in_a_phase_that_never_comes_is_refused(self) -> None:
        result = run([program("relay-phase"), "--kill", "1"])
        self.assertEqual(result.returncode, 2)
        self.assertIn("less than --phases", result.stderr)


class PhaseOnMpi(PhaseTest):
    def test_it_ends_with_the_keys_that_relay_has(self) -> None:
        command = ["mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "--mca",
                   "mpi_yield_when_idle", "1", "-n", "4", program("yardstick-phase")]
        keys = self.on_relay("--work count")["table_keys"]
        for work in ("count", "struct", "append"):
            with self.subTest(work):
                figures = self.figures(command, f"--work {work} --round-updates 7000")
                self.assertEqual(figures["table_keys"], keys)


if __name__ == "__main__":
    unittest.main()
