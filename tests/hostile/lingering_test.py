"""A local stranger passes a descriptor whose closing blocks, to hold up whoever discards it."""

import itertools
import os
import resource
import signal
import socket
import unittest

import attacks
from programs import launcher, program
from victims import VictimTest, listeners_of, wait_for_state

RANKS = 3


class LingeringTest(VictimTest):
    def start_job(self, mode):
        return self.start([*self.kernel(), *launcher(RANKS), *self.victim(mode)])

    def kernel(self):
        return []

    def attack(self, pid, listener_count):
        addresses = filter(attacks.is_local, listeners_of([pid], listener_count))
        # The pause stands in for a stranger who closes its own copy before the victim reads.
        os.kill(pid, signal.SIGSTOP)
        wait_for_state(pid, "T")
        # It comes first, within the handshake, or behind all that the victim will read.
        for address, before, flags in itertools.product(addresses, (0, 9, 99), (0, socket.MSG_OOB)):
            caller = attacks.call(address)
            self.addCleanup(caller.close)
            caller.sendall(bytes(before))
            self.addCleanup(attacks.pass_a_lingering_socket(caller, flags).close)
        os.kill(pid, signal.SIGCONT)

    def assert_unharmed(self, job):
        for _ in range(3):
            job.wait_for("verified", RANKS, since=len(job.events))
        self.assert_ends_well(job, RANKS)
        self.assertEqual(job.details("failed"), {})


class Lingering(LingeringTest):
    def test_a_process_is_not_held_up(self):
        job = self.start_job("conveyors")
        self.attack(job.pids(RANKS)[1], 2)
        self.assert_unharmed(job)

    def test_a_launcher_is_not_held_up(self):
        job = self.start_job("epochs")
        job.pids(RANKS)
        self.attack(job.launchers[0].pid, 2)
        self.assert_unharmed(job)


class OnAnOldKernel(Lingering):
    def kernel(self):
        return [program("hostile-old-kernel")]


class WithoutUnshare(Lingering):
    def kernel(self):
        return [program("hostile-old-kernel"), "--no-unshare"]


class LeftInAListener(LingeringTest):
    def kernel(self):
        return [program("hostile-old-kernel")]

    def test_a_launcher_ends_although_such_callers_are_still_waiting(self):
        job = self.start_job("epochs")
        job.pids(RANKS)
        pid = job.launchers[0].pid
        addresses = list(filter(attacks.is_local, listeners_of([pid], 2)))
        # Without descriptors it accepts nobody, so they are left in its listeners.
        _, most = resource.prlimit(pid, resource.RLIMIT_NOFILE)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, most))
        for address in addresses * 2:
            caller = attacks.call(address)
            self.addCleanup(caller.close)
            self.addCleanup(attacks.pass_a_lingering_socket(caller).close)
        self.assert_unharmed(job)


if __name__ == "__main__":
    unittest.main()
