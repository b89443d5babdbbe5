"""A paused host does not keep the others from hearing of a crash."""

import os
import signal
import unittest

from harness import LauncherTest
from programs import program, reserve_port, state_of, wait_until


class AsAnEpochEnds(LauncherTest):
    def crash_beside_the_paused_root(self, kind, turns):
        self.port = reserve_port(self)
        first, *running, last = [
            self.start_node(host, 4, "-n", 1, program("launcher-pausing-root"), kind, turns)
            for host in range(4)]
        wait_until(lambda: [state_of(pid) for pid in first.children()] == ["T"], "it has stopped")
        os.kill(last.children()[0], signal.SIGKILL)
        told = [launcher.lines(1)[0] for launcher in running]
        for pid in [*first.children(), first.pid]:
            os.kill(pid, signal.SIGCONT)
        self.assertEqual(first.lines(1) * 2, told)
        self.assertRegex(told[0], r"^epoch \d+ lost 3$")

    def pause_after_each_turn(self, kind, most):
        for turns in range(1, most + 1):
            with self.subTest(turns=turns):
                self.crash_beside_the_paused_root(kind, turns)

    def test_without_items(self):
        self.pause_after_each_turn("empty", 2)

    def test_when_closed(self):
        self.pause_after_each_turn("closed", 5)

    def test_when_quiet(self):
        self.pause_after_each_turn("quiet", 6)


if __name__ == "__main__":
    unittest.main()
