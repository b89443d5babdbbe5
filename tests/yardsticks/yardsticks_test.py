"""The yardsticks run the job that they are given, and scripts/compare counts only verified runs."""

import json
import os
import pathlib
import shlex
import sys
import tempfile
import unittest

from programs import SOURCE, launcher, program, run

COMPARE = SOURCE / "bench/compare/main.py"


class YardstickTest(unittest.TestCase):
    def figures(self, command, flags):
        result = run([*command, *flags.split(), "--json"])
        self.assertEqual(result.returncode, 0, result.stderr)
        figures = json.loads(result.stdout)
        self.assertTrue(figures["verified"])
        return figures


class RawTcp(YardstickTest):
    def wire_bytes(self, processes, nodes, flags):
        command = [*launcher(processes, nodes), program("yardstick-tcp")]
        return self.figures(command, "--items 100000 " + flags)["wire_bytes"]

    def test_moves_the_bytes_that_leave_their_nodes(self):
        for flags in ("", "--connections 3 --active 1", "--chunk-bytes 1000 --socket-bytes 64K"):
            with self.subTest(flags):
                self.assertAlmostEqual(self.wire_bytes(8, 4, flags), 800_000 * 16 * 3 / 4, delta=50)

    def test_into_one_moves_only_the_hot_nodes_share(self):
        self.assertAlmostEqual(self.wire_bytes(4, 4, "--pattern hot --into-one"),
                               300_000 * 16 * (0.3 + 0.7 / 4), delta=50)


class Mpi(YardstickTest):
    def check(self, name, flags):
        command = ["mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "--mca",
                   "mpi_yield_when_idle", "1", "-n", "3", program(f"yardstick-{name}")]
        self.assertEqual(self.figures(command, "--items 5000 --epochs 3 " + flags)["updates"], 45000)

    def test_alltoallv_delivers_over_many_rounds(self):
        self.check("alltoallv", "--pair-bytes 1K --pattern hot --work count")
        self.check("alltoallv", "--pair-bytes 1K --pattern zipf --item-bytes 128")

    def test_messages_deliver(self):
        self.check("messages", "--pattern hot")

    def test_local_applies_everything(self):
        self.check("local", "--work append")


class Compare(unittest.TestCase):
    def compare(self, peer_figures, cases=("hot",)):
        """Returns the result of two rounds against a peer that prints this, and the runs kept."""
        peer = shlex.join([sys.executable, "-c", f"print({json.dumps(peer_figures)!r})"])
        with tempfile.TemporaryDirectory() as output:
            result = run([sys.executable, "-B", COMPARE, *cases, "--rounds", "2", "--scale", "0.001",
                          "--skip", "alltoallv", "--peer", f"other={peer}", "--no-plots",
                          "--launcher", shlex.join(launcher(2)), "--bin", os.environ["RELAY_BIN"],
                          "--output", output])
            lines = pathlib.Path(output, "runs.jsonl").read_text().splitlines()
        return result, [json.loads(line) for line in lines]

    def test_contenders_take_turns_on_one_fresh_seed_a_round(self):
        result, runs = self.compare({"verified": True, "updates_per_s": 7e6})
        self.assertEqual(result.returncode, 0, result.stderr)
        self.assertEqual([kept["contender"] for kept in runs], ["relay", "other", "other", "relay"])
        self.assertEqual([kept["seed"] == runs[0]["seed"] for kept in runs],
                         [True, True, False, False])
        self.assertIn("7.00 (7.00 to 7.00)", result.stdout)

    def test_replies_and_early_closes_have_their_own_scores_and_no_foreign_peer(self):
        result, runs = self.compare({"verified": True}, cases=("replies-1x2", "closed-early"))
        self.assertEqual(result.returncode, 0, result.stderr)
        self.assertEqual([kept["contender"] for kept in runs], ["relay"] * 4)
        self.assertRegex(result.stdout, "replies-1x2 .* us a round")
        self.assertRegex(result.stdout, "closed-early .* us an epoch")

    def test_unverified_run_is_kept_but_does_not_count(self):
        result, runs = self.compare({"verified": False, "updates_per_s": 7e6})
        self.assertEqual(result.returncode, 1)
        self.assertEqual(len(runs), 4)
        self.assertIn("0, 2 REFUSED", result.stdout)


if __name__ == "__main__":
    unittest.main()
