"""The pause limit spares Relay's own work, and nothing else (bugs 2609 and 2610)."""

import contextlib
import unittest

from programs import launcher, program, started, temporary_folder


class PauseLimit(unittest.TestCase):
    def expect(self, outcome, *ways):
        with contextlib.ExitStack() as stack:
            jobs = [stack.enter_context(started(
                [*launcher(2), "--no-pin", "--pause-limit", 2, program("fault-own-work"), way,
                 temporary_folder(self)])) for way in ways]
            for way, job in zip(ways, jobs):
                with self.subTest(way):
                    self.assertRegex(job.stdout.readline(), outcome)
                job.kill()

    def test_long_work_on_a_table_or_a_disk_is_no_pause(self):
        self.expect("^done$", "erase", "clear", "slow-disk", "removal-from-disk")

    def test_a_stop_in_that_work_is_a_pause_and_so_is_a_dead_disk(self):
        self.expect("rank 1 .*pause limit", "stopped", "dead-disk")

    def test_a_busy_loop_in_any_function_of_the_programs_is_a_pause(self):
        self.expect("rank 1 .*pause limit",
                    "operation", "operator", "handler", "batch-handler", "byte-handler", "slice")


if __name__ == "__main__":
    unittest.main()
