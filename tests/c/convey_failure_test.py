"""When an epoch fails, a loop in bale's style neither spins nor passes for done."""

import re
import unittest

import programs

PROCESSES = 6
VICTIM = 2
SURVIVORS = [rank for rank in range(PROCESSES) if rank != VICTIM]


class Failure(unittest.TestCase):
    def run_victim(self, scenario):
        report_exit = ["sh", "-c", '"$@"; code=$?; echo "rank $RELAY_RANK exit $code"; exit $code']
        self.result = programs.run([*programs.launcher(PROCESSES, nodes=3), *report_exit, "sh",
                                    programs.program("convey-victim"), scenario])
        self.exit_codes = {int(rank): int(code) for rank, code
                           in re.findall(r"rank (\d+) exit (\d+)", self.result.stdout)}

    def assert_survivors_give_up(self, scenario, reason):
        self.run_victim(scenario)
        self.assertNotIn("finished", self.result.stdout)
        self.assertNotEqual(self.result.returncode, 0)
        for rank in SURVIVORS:
            self.assertEqual(self.exit_codes[rank], 1, self.result.stderr)
            self.assertRegex(self.result.stderr, f"rank {rank} gives up.*{reason}")

    def assert_only_the_victim_is_named(self, scenario):
        self.assert_survivors_give_up(scenario, rf"\brank {VICTIM}\b")
        self.assertNotRegex(self.result.stderr, r"gives up.*\branks \d")

    def test_a_kill_in_the_loop_ends_every_survivor(self):
        self.assert_only_the_victim_is_named("killed_in_the_loop")

    def test_a_kill_in_an_elastic_loop_ends_every_survivor(self):
        self.assert_only_the_victim_is_named("killed_in_an_elastic_loop")

    def test_a_kill_before_begin_ends_every_survivor(self):
        self.assert_only_the_victim_is_named("killed_before_begin")

    def test_an_exit_in_the_loop_ends_every_survivor(self):
        self.assert_survivors_give_up("exits_in_the_loop", rf"\brank {VICTIM}\b")

    def test_item_sizes_that_differ_end_the_job(self):
        self.assert_survivors_give_up("begins_with_another_size", "16-byte items")

    def test_a_rank_that_is_not_the_pe_number_ends_the_job(self):
        self.assert_survivors_give_up("has_another_number_in_shmem", "OpenSHMEM")

    def test_a_program_that_asks_for_the_error_and_misses_it_does_not_spin(self):
        self.assert_survivors_give_up("killed_and_the_error_is_missed", "missed")

    def test_after_an_error_of_its_own_a_process_finds_the_job_failed(self):
        self.run_victim("meets_an_error_of_its_own")
        self.assertEqual(self.result.stdout.count("finished"), PROCESSES, self.result.stderr)

    def test_a_program_that_heeds_the_error_can_regroup(self):
        self.run_victim("killed_and_the_others_regroup")
        self.assertEqual(self.result.stdout.count("finished"), len(SURVIVORS), self.result.stderr)
        self.assertEqual({self.exit_codes[rank] for rank in SURVIVORS}, {0})

    def test_one_that_exits_instead_of_regrouping_is_in_the_next_list(self):
        self.run_victim("another_exits_instead_of_regrouping")
        self.assertEqual(self.result.stdout.count("finished"), len(SURVIVORS) - 1,
                         self.result.stderr)


if __name__ == "__main__":
    unittest.main()
