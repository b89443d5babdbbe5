"""Owners that stay, parity, and what both cost. Faults strike on the events of large/main.cpp."""

import json
import shutil
import unittest

from programs import launcher, program, run, skip_case, temporary_folder
from stored_formats import unpack

KEYS = 100_003
UPDATES = 48 * 2000
KINDS = ["array", "cyclic", "map", "lists"]
# Shards of several pieces, in jobs of up to eight processes.
CODED = {"LARGE_PART_BYTES": 0, "KEYS": 3_000_017, "SLICE_UPDATES": 15_000}


class LargeTest(unittest.TestCase):
    def run_job(self, processes, nodes, kind, phases, *events, flags=(), prefix=(), **variables):
        command = [*prefix, *launcher(processes, nodes), *flags, program("state-large"), kind,
                   phases, *events]
        variables = {"RELAY_COMMIT_INTERVAL_S": 0, **variables}
        self.result = run(command, {name: str(value) for name, value in variables.items()})
        self.lines = [json.loads(line) for line in self.result.stdout.splitlines()]

    def said(self, what, field, generation=None):
        """By launch rank."""
        lines = [line for line in self.lines
                 if line["what"] == what and generation in (None, line["generation"])]
        return [line[field] for line in sorted(lines, key=lambda line: line["launch_rank"])]

    def assert_ends(self, size):
        self.assertEqual(self.said("ended", "wrong"), [0] * size, self.result)
        self.assertEqual(self.result.returncode, 0, self.result)

    def assert_even(self, generation):
        owned = self.said("restored", "owned", generation)
        self.assertEqual(sum(owned), KEYS)
        self.assertLess(max(owned), 1.08 * min(owned))


class Owners(LargeTest):
    def test_survivors_keep_their_keys(self):
        for kind in ["array", "map", "lists"]:
            with self.subTest(kind):
                self.run_job(6, 3, kind, 3, "kill making 6 0 1", "kill committed 5 2 4")
                self.assert_ends(4)
                self.assertEqual(set(self.said("restored", "gone")), {0})
                self.assert_even(generation=2)

    def test_an_array_without_the_option_is_dealt_like_cards_again(self):
        self.run_job(4, 2, "cyclic", 2, "kill making 4 1 1")
        self.assert_ends(3)
        self.assertEqual(self.said("restored", "owned", 1), [33335, 33334, 33334])

    def test_and_keeps_still_if_the_rank_is_replaced(self):
        self.run_job(4, 2, "cyclic", 2, "kill making 4 1 1", flags=["--restart"])
        self.assert_ends(4)
        self.assertEqual(set(self.said("restored", "gone")), {0})

    def test_a_weight_counts_from_the_first_restore_on(self):
        for kind in ["array", "map"]:
            self.run_job(4, 4, kind, 2, "kill making 4 1 0", SLOW=3)
            self.assert_ends(3)
            for generation, share in [(0, 1 / 31), (1, 1 / 21)]:
                owned = self.said("restored", "owned", generation)[-1]
                self.assertAlmostEqual(owned / KEYS, share, delta=0.006)

    def test_a_scratch_map_that_was_filled_before_the_restore_stays_right(self):
        self.run_job(4, 2, "map", 2, "kill making 4 1 1", SCRATCH=500)
        self.assert_ends(3)

    def test_a_new_job_resumes_half_a_phase_whose_owners_had_moved(self):
        for kind in ["array", "lists"]:
            directory = temporary_folder(self)
            self.run_job(5, 5, kind, 2, "kill committed 5 1 0", "kill making 4 1 3",
                         "kill restored 3 1 1 2 4", "kill failed 3 1 1 2 4", DIRECTORY=directory)
            self.assertEqual(self.said("ended", "wrong"), [])
            self.run_job(2, 1, kind, 2, DIRECTORY=directory, RELAY_RESUME=1)
            self.assert_ends(2)
            self.assertLess(sum(self.said("ended", "sent")), 0.7 * UPDATES)

    def test_so_does_a_later_release(self):
        """The events were "kill committed 7 1 0", "kill making 6 1 1" and so on to
        "kill making 3 1 4", and "kill restored 2 1 5 6".
        """
        for kind in ["array", "lists"]:
            directory = unpack(self, 4, "moved") / kind
            self.run_job(3, 1, kind, 2, DIRECTORY=directory, KEYS=1009, SLICE_UPDATES=10,
                         RELAY_RESUME=1)
            self.assert_ends(3)
            self.assertLess(sum(self.said("ended", "sent")), 0.9 * 48 * 10)


class Parity(LargeTest):
    def test_two_nodes_at_once(self):
        for kind in KINDS:
            with self.subTest(kind):
                self.run_job(6, 6, kind, 2, "kill making 6 1 1 4", **CODED)
                self.assert_ends(4)

    def test_two_nodes_inside_a_commit(self):
        for moment in ["send-1", "send-30"]:
            with self.subTest(moment):
                self.run_job(6, 6, "array", 3, f"kill {moment} 6 1 0 2", "kill failed 6 1 0 2",
                             **CODED)
                self.assert_ends(4)

    def test_a_second_node_inside_the_restore(self):
        for moment in ["restoring", "send-2", "dealt"]:
            with self.subTest(moment):
                self.run_job(6, 6, "array", 2, "kill making 6 1 5", f"kill {moment} 5 1 0", **CODED)
                self.assert_ends(4)

    def test_a_restore_makes_up_for_the_losses_before_it(self):
        self.run_job(8, 8, "map", 2, "kill committed 8 1 7", "kill send-2 7 1 0",
                     "kill making 6 1 3", "kill send-1 5 1 4", "kill making 4 1 1 5", **CODED)
        self.assert_ends(2)

    def test_also_where_the_lost_processes_nodes_stay(self):
        self.run_job(8, 4, "array", 2, "kill making 8 1 1 2", "kill making 6 1 4 5 6 7", **CODED)
        self.assert_ends(2)

    def test_and_so_does_a_hand_over(self):
        self.run_job(8, 8, "array", 2, "leave committed 8 1 0 3 6", "kill restoring 5 1 1 4",
                     "kill failed 5 1 1 4", **CODED)
        self.assert_ends(3)

    def test_three_nodes_are_beyond_it(self):
        self.run_job(6, 6, "array", 2, "kill making 6 1 1 2 3", **CODED)
        told = self.said("failed", "message")
        self.assertEqual(["the committed state is gone" in text for text in told], [True] * 3)

    def test_unless_a_directory_has_the_commit(self):
        self.run_job(7, 7, "array", 2, "kill making 7 1 0", "kill making 6 1 1 2 3",
                     DIRECTORY=temporary_folder(self), **CODED)
        self.assert_ends(3)

    def test_among_thirty_nodes_the_parts_of_a_node_count_together(self):
        # A part has 13 KB. These three nodes would hold all of each other's copies.
        self.run_job(60, 30, "array", 2, "kill committed 60 1 2 3 22 23 42 43",
                     LARGE_PART_BYTES=20_000)
        self.assert_ends(54)


class Attempts(LargeTest):
    def test_two_hosts_lost_together_cost_only_the_unfinished_slices(self):
        self.run_job(8, 8, "array", 1, "kill making 8 0 2 3", STRIKING_SLICE=40)
        self.assert_ends(6)
        self.assertLess(sum(self.said("ended", "sent")), (1 - 5 / 6 + 0.02) * UPDATES)

    def test_a_later_loss_undoes_no_finished_slice(self):
        for kind in KINDS:
            for moment in ["dealt", "restored", "making"]:
                with self.subTest(kind=kind, moment=moment):
                    self.run_job(6, 6, kind, 1, "kill making 6 0 2", f"kill {moment} 5 0 4",
                                 STRIKING_SLICE=42)
                    self.assert_ends(4)
                    self.assertLess(sum(self.said("ended", "sent")), (1 - 42 / 48 + 0.02) * UPDATES)

    def test_losses_down_to_the_last_process(self):
        events = [f"kill making {7 - victim} 0 {victim}" for victim in range(6)]
        self.run_job(7, 7, "map", 1, *events, LARGE_PART_BYTES=0)
        self.assert_ends(1)


class Newcomers(LargeTest):
    """The job goes on without a rank, and later admits its replacement."""

    def grow(self, kind, *events, **variables):
        self.run_job(5, 5, kind, 3, *events, flags=["--restart"], GATE=temporary_folder(self),
                     RELAY_REPLACEMENT_WAIT_S=0, LARGE_PART_BYTES=0, **variables)

    def test_one_gets_its_share_and_nothing_else_moves(self):
        for kind in ["array", "map"]:
            self.grow(kind, "kill making 5 0 1", "regroup committed 4 2")
            self.assert_ends(5)
            self.assert_even(generation=2)
            self.assertEqual(sum(self.said("restored", "gone", 2)),
                             self.said("restored", "owned", 2)[1])

    def test_of_half_a_phase_too(self):
        self.grow("lists", "kill making 5 2 1", "regroup restored 4 2", STRIKING_SLICE=40)
        self.assert_ends(5)
        self.assertLess(sum(self.said("ended", "sent")), 0.4 * UPDATES)

    def test_a_loss_while_it_gets_that(self):
        self.grow("map", "kill making 5 2 1", "regroup restored 4 2", "kill dealt 5 2 3")
        self.assert_ends(5)
        self.assertGreaterEqual(min(self.said("ended", "generation")), 3)

    def test_one_with_an_old_or_empty_disk_is_refused_and_undoes_nothing(self):
        for is_empty in [False, True]:
            shared, own = (temporary_folder(self) / "saved" for _ in range(2))
            self.run_job(2, 2, "array", 1, DIRECTORY=shared)
            if not is_empty:
                shutil.copytree(shared, own)
            self.grow("array", "kill making 5 1 1", "regroup committed 4 2", DIRECTORY=shared,
                      NEWCOMERS_DIRECTORY=own, RELAY_RESUME=1)
            self.assertRegex(self.result.stderr, "lost rank 1 .* could not join .* same directory")
            self.assertEqual(self.said("failed", "launch_rank"), [1])
            self.assertIn("the same directory", self.said("failed", "message")[0])
            self.assert_ends(4)
            self.run_job(3, 3, "array", 3, DIRECTORY=shared, RELAY_RESUME=3)
            self.assert_ends(3)
            self.assertEqual(self.said("restored", "phase"), [3] * 3)


class Costs(LargeTest):
    # The last line has the bytes that have passed between the nodes.
    COUNTING = ["unshare", "-rn", "sh", "-c",
                'ip link set lo up && "$@" && awk \'/lo:/ { print $2 }\' /proc/net/dev >&2', "sh"]

    def traffic(self, *events):
        self.run_job(16, 16, "map", 1, *events, prefix=self.COUNTING, KEYS=2_000_000,
                     SLICE_UPDATES=40_000, RELAY_PACKING="off")
        self.assert_ends(16 - len(events))
        return int(self.result.stderr.splitlines()[-1])

    def test_a_restore_sends_about_what_the_lost_held(self):
        if run([*self.COUNTING, "true"]).returncode != 0:
            skip_case(self, "it can't make namespaces of its own")
        part_bytes = 16 * 1_234_000 / 16
        # Its part goes to new owners, and that and the two copies that it held get new holders.
        self.assertLess(self.traffic("kill committed 16 1 5") - self.traffic(), 7 * part_bytes)

    def peak_in_tables(self, *events, flags=(), left=8):
        self.run_job(8, 8, "array", 3, *events, flags=flags)
        empty = max(self.said("ended", "peak_bytes"))
        self.run_job(8, 8, "array", 3, *events, flags=flags, KEYS=8 * 8_000_000)
        self.assert_ends(left)
        peak = max(self.said("ended", "peak_bytes"))
        return (peak - empty) / max(self.said("ended", "table_bytes"))

    def test_commits_take_less_than_three_times_the_table(self):
        self.assertLess(self.peak_in_tables(), 3)

    def test_and_so_does_the_restore_of_half_a_phase(self):
        self.assertLess(self.peak_in_tables("kill making 8 2 3", flags=["--restart"]), 3)

    def test_and_the_commits_after_a_node_is_lost_for_good(self):
        self.assertLess(self.peak_in_tables("kill making 8 1 3", left=7), 3)


if __name__ == "__main__":
    unittest.main()
