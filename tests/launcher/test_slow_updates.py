"""Under a pause limit, making and applying updates is no pause (bugs 450 and 451)."""

import unittest

from harness import LauncherTest
from programs import program

SLOW_UPDATES = program("launcher-slow-updates")


class PauseLimit(LauncherTest):
    def expect(self, outcome, *ways, size=2):
        """The jobs mostly sleep, so they run side by side."""
        launchers = [self.start("-n", size, "--no-pin", "--pause-limit", 2, SLOW_UPDATES, way)
                     for way in ways]
        for way, launcher in zip(ways, launchers):
            with self.subTest(way):
                self.assertRegex(launcher.lines(1)[0], outcome)

    def test_many_short_handler_calls_are_no_pause(self):
        self.expect("^done$", "handler", "byte-handler", "operation")

    def test_updates_that_fill_no_buffer_are_no_pause(self):
        self.expect("^done$", "update", "try-update", "byte-send", "survey", "hot-key")

    def test_updates_through_a_thread_handle_are_no_pause(self):
        self.expect("^done$", "handle", "byte-handle")

    def test_keys_that_wait_for_a_run_are_no_pause(self):
        launcher = self.start("-n", 64, "--emulate-nodes", 64, "--no-pin", "--pause-limit", 10,
                              SLOW_UPDATES, "runs")
        self.assertEqual(launcher.lines(1)[0], "done")
        launcher.wait_for_error("rank 1 has worked for 10 s without serving the others")

    def test_a_process_without_a_limit_of_its_own_shows_life_too(self):
        launcher = self.start("-n", 2, "--no-pin", "sh", "-c",
                              '[ "$RELAY_RANK" = 0 ] && export RELAY_PAUSE_LIMIT_S=2; exec "$@"',
                              "sh", SLOW_UPDATES, "update")
        self.assertEqual(launcher.lines(1)[0], "done")

    def test_the_limit_of_any_host_is_that_of_the_job(self):
        launchers = [self.start_node(node, 2, "-n", 1, *limit, SLOW_UPDATES, "stuck-program")
                     for node, limit in enumerate([[], ["--pause-limit", 2]])]
        self.assertRegex(launchers[0].lines(1)[0], "rank 1 .*pause limit")

    def test_a_loop_that_runs_to_its_end_after_a_failure_is_no_pause(self):
        self.expect("^regrouped with 2$", "update-after-a-failure", "progress-after-a-failure",
                    size=3)

    def test_a_replay_that_sends_nothing_is_no_pause(self):
        self.expect("^done with 2$", "replay", size=3)

    def test_a_process_that_is_stuck_is_named(self):
        self.expect("rank 1 .*pause limit", "stuck-handler", "stuck-program", "stuck-refused")

    def test_updates_that_are_dropped_after_a_failure_are_no_sign_of_life(self):
        self.expect("^regrouped", "ignore-a-failure", size=3)


if __name__ == "__main__":
    unittest.main()
