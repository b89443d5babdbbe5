"""A passing shortage in the launcher costs no rank for good."""

import resource
import unittest

from harness import LauncherTest


class FailedRestart(LauncherTest):
    def test_a_replacement_that_could_not_be_started_is_tried_again(self):
        launcher = self.start("-n", 2, "--restart", *self.obedient_puppet)
        _, victim = launcher.events("joined", 2)
        limits = resource.prlimit(launcher.pid, resource.RLIMIT_NOFILE)
        resource.prlimit(launcher.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
        self.kill([victim])
        launcher.wait_for_error("could not create a pair of sockets")
        resource.prlimit(launcher.pid, resource.RLIMIT_NOFILE, limits)
        self.assertEqual(launcher.events("joined", 1)[0]["launch_rank"], 1)


if __name__ == "__main__":
    unittest.main()
