"""A paused host does not keep the others from hearing of a crash."""

import os
import signal
import time
import unittest

from gated import GatedTest, needs_namespaces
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


class UnderAPausedLauncher(GatedTest):
    TIMEOUT_S = 4

    def pause_launcher(self, host):
        self.send(signal.SIGSTOP, [host])
        wait_until(lambda: state_of(self.hosts[host].pid) == "T", "it has stopped")

    def test_a_crash_is_told_to_the_other_hosts(self):
        self.start_job(3, "--timeout", self.TIMEOUT_S)
        self.pause_launcher(0)
        os.kill(self.hosts[0].children()[0], signal.SIGKILL)
        self.release()
        self.wait_for("regrouping 0", [1, 2])
        self.send(signal.SIGCONT, [0])
        self.assert_ends(5)
        self.assertRegex(self.log, "lost rank 0 .*refused every call")

    def crash_beside(self, count, paused, told):
        self.start_job(count, "--timeout", self.TIMEOUT_S)
        for host in paused:
            self.pause_launcher(host)
        os.kill(self.hosts[count - 1].children()[0], signal.SIGKILL)
        self.release()
        wait_until(lambda: len(self.numbers_after("regrouping")) == told, "the running are told")
        os.kill(self.hosts[0].children()[0], signal.SIGKILL)
        self.send(signal.SIGCONT, paused)
        self.assert_ends(2 * count - 2)

    def test_a_crash_elsewhere_is_told_while_the_first_of_two_is_paused(self):
        self.crash_beside(2, paused=[0], told=1)

    def test_or_while_most_are(self):
        self.crash_beside(5, paused=[0, 1, 2], told=3)

    def refuse_calls_to_host_2(self, *flags):
        """From generation 1 on, which the crash of a process on host 0 brings about."""
        self.make_machines(3)
        self.command = ["env", "RELAY_PORT_RANGE=9100-9101", *self.command]
        self.start_job(3, "--timeout", self.TIMEOUT_S, *flags)
        self.hold("restoring", 1, range(3))
        os.kill(self.hosts[0].children()[0], signal.SIGKILL)
        self.release()
        self.wait_for("held restoring 1", [1, 2])
        self.pause_launcher(2)
        self.machines.filter_input(2, ["tcp dport 9100-9101 reject with tcp reset"])
        self.release("restoring", 1)

    @needs_namespaces
    def test_a_link_that_cannot_be_made_is_told(self):
        self.refuse_calls_to_host_2()
        self.wait_for("regrouping 1", [1])
        self.send(signal.SIGCONT, [2])
        self.assert_ends(3, failing=[2])

    @needs_namespaces
    def test_but_not_at_the_price_of_a_commit(self):
        self.refuse_calls_to_host_2("--copies", 1)
        time.sleep(2 * self.TIMEOUT_S)
        self.machines.filter_input(2, [])
        self.send(signal.SIGCONT, [2])
        self.assert_ends(5)


if __name__ == "__main__":
    unittest.main()
