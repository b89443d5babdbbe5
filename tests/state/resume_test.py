"""A resumable phase applies each update once through any losses, and makes only the slices that are left.

The client's phases update lists, an array and a map that combines, in turn.
"""

import unittest

from jobs import StateTest
from programs import temporary_folder

RESUMABLE = ["--resumable"]
UPDATES_PER_PHASE = 97 * 300


class EachSliceIsCommitted(StateTest):
    variables = {"RELAY_COMMIT_INTERVAL_S": "0"}


class Resuming(EachSliceIsCommitted):
    def test_random_losses_in_each_kind_of_container(self):
        faults = [self.fault("resumable", unit) for unit in ["rank", "node", "rank", "node", "rank"]]
        record = self.run_job(12, 6, 12, faults, RESUMABLE)
        self.assert_right(record, 12, size=record.of("ended")[0].size)
        self.assertGreaterEqual(record.of("ended")[0].generation, 5)
        self.assertEqual(len(record.struck_generations), 5, record.result)

    def test_many_losses_in_one_phase_of_an_array_with_replacements(self):
        faults = [f"resumable {when} node {self.random.randrange(3)}" for when in [1.6, 0.3, 0.8, 0.95]]
        record = self.run_job(6, 3, 3, faults, RESUMABLE, ["--restart"])
        self.assert_right(record, 3, size=6)
        self.assertEqual(len(record.struck_generations), 4, record.result)

    def test_many_losses_in_one_phase_of_lists_down_to_the_last_process(self):
        faults = [f"resumable {when} rank {self.random.randrange(60)}" for when in [0.4, 0.7, 0.1, 0.85]]
        self.assert_right(self.run_job(5, 1, 2, faults, RESUMABLE), 2, size=1)

    def test_a_process_dies_in_the_restore_of_half_a_phase(self):
        faults = ["resumable 1.5 node 1", self.fault("restore", "node"), "resumable 0.8 rank 0"]
        self.assert_right(self.run_job(10, 5, 3, faults, [*RESUMABLE, "--copies", 2]), 3, size=5)

    def test_a_container_that_combines(self):
        self.assert_right(self.run_job(4, 2, 3, ["resumable 2.5 rank 1"], RESUMABLE), 3, size=3)


class OnlyWhatIsMissing(EachSliceIsCommitted):
    def share_sent_again(self, record):
        last = record.of("ended")[0].generation
        sent = sum(int(line.text) for line in record.of("sent") if line.generation == last)
        return sent / UPDATES_PER_PHASE

    def test_after_a_loss_at_80_percent(self):
        record = self.run_job(8, 4, 2, ["resumable 1.8 rank 3"], RESUMABLE)
        self.assert_right(record, 2, size=7)
        # Nine rounds of eight slices were done, of 97.
        self.assertLess(self.share_sent_again(record), 1 - 72 / 97 + 0.02)

    def test_in_a_new_job_after_the_survivors_were_killed_too(self):
        flags = [*RESUMABLE, "--directory", temporary_folder(self)]
        faults = ["resumable 1.8 rank 3", "resumable 0.1 node 0 1 2 3"]
        self.assertEqual(self.run_job(8, 4, 2, faults, flags).of("ended"), [])
        record = self.run_job(3, 1, 2, flags=[*flags, "--resume-any"])
        self.assert_right(record, 2, size=3, confirmed_before=1)
        self.assertLess(self.share_sent_again(record), 0.4)


class Misuse(EachSliceIsCommitted):
    def run_with(self, plant):
        return self.run_job(4, 2, 2, ["resumable 1.6 rank 1"], [*RESUMABLE, "--plant", plant])

    def test_another_update_of_the_container(self):
        self.assert_all_fail(self.run_with("repeat"), 3, "got other updates")

    def test_going_on_with_an_ordinary_commit(self):
        self.assert_all_fail(self.run_with("other-phase"), 3, "Call that again")

    def test_the_check_finds_slices_that_leave_updates_out(self):
        self.assertIn("wrong sums", self.run_with("unsteady").breaches())


if __name__ == "__main__":
    unittest.main()
