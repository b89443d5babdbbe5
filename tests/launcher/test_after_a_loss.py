"""A loss hides no error that follows it, and only work makes up for it."""

import unittest

from harness import LauncherTest
from programs import program

PROGRAM = program("launcher-after-a-loss")


class AfterALoss(LauncherTest):
    def run_on_hosts(self, hosts, deed):
        """Four processes. Returns each launcher's exit code, and all the lines."""
        launchers = [self.start_node(host, hosts, "-n", 4 // hosts, PROGRAM, deed)
                     for host in range(hosts)]
        codes = [launcher.finish() for launcher in launchers]
        self.log = "".join(launcher.errors for launcher in launchers)
        return codes, [line for launcher in launchers for line in launcher.remaining_lines()]

    def assert_ends_the_job(self, deed, pattern, told=3):
        for hosts in (1, 4):
            with self.subTest(hosts=hosts):
                codes, lines = self.run_on_hosts(hosts, deed)
                self.assertEqual(len(lines), told, self.log)
                for line in lines:
                    self.assertRegex(line, pattern)
                self.assertNotIn(0, codes, self.log)

    def test_an_abort_ends_the_job(self):
        self.assert_ends_the_job("aborted", "^aborted: the input is corrupt")

    def test_so_does_one_through_a_copy_of_the_job_from_before_the_regroup(self):
        self.assert_ends_the_job("old-copy", "^aborted: the input is corrupt")

    def test_those_that_have_finished_and_leave_have_nothing_to_make_up_for(self):
        self.assertEqual(self.run_on_hosts(2, "finished"), ([0, 0], []), self.log)

    def test_misuse_ends_the_job(self):
        self.assert_ends_the_job("misuse", "^misuse: the input is corrupt")

    def test_an_overflow_ends_the_job(self):
        self.assert_ends_the_job("overflow", "^overflow: rank 1 .* overflow memory")

    def test_an_abort_outlives_its_process_and_its_host(self):
        self.assert_ends_the_job("abort-and-exit", "^aborted: the input is corrupt", told=2)

    def test_a_handler_s_exception_ends_the_job(self):
        self.assert_ends_the_job("throw", "^aborted: rank 1 .* the input is corrupt", told=2)

    def test_to_leave_a_failed_phase_unfinished_is_no_error(self):
        self.assertEqual(self.run_on_hosts(2, "walk-away"), ([0, 0], ["done"] * 3), self.log)

    def test_a_regroup_with_no_work_after_it_makes_up_for_nothing(self):
        codes, _ = self.run_on_hosts(2, "regroup-only")
        self.assertEqual(codes, [1, 137], self.log)
        self.assertIn("regrouped after a loss, and then finished no epoch", self.log)


if __name__ == "__main__":
    unittest.main()
