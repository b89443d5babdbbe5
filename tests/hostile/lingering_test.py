"""A local stranger passes a descriptor whose closing blocks, to hold up whoever discards it."""

import os
import signal
import unittest

import attacks
from programs import launcher
from victims import VictimTest, listeners_of, wait_for_state

RANKS = 3


@unittest.skipUnless(attacks.can_refuse_descriptors(), "this kernel can't refuse descriptors")
class Lingering(VictimTest):
    def attack(self, pid, listener_count):
        addresses = filter(attacks.is_local, listeners_of([pid], listener_count))
        # The pause stands in for a stranger who closes its own copy before the victim reads.
        os.kill(pid, signal.SIGSTOP)
        wait_for_state(pid, "T")
        for address in addresses:
            caller = attacks.call(address)
            self.addCleanup(caller.close)
            self.addCleanup(attacks.pass_a_lingering_socket(caller).close)
        os.kill(pid, signal.SIGCONT)

    def assert_unharmed(self, job):
        for _ in range(3):
            job.wait_for("verified", RANKS, since=len(job.events))
        self.assert_ends_well(job, RANKS)
        self.assertEqual(job.details("failed"), {})

    def test_a_process_is_not_held_up(self):
        job = self.start([*launcher(RANKS), *self.victim("conveyors")])
        self.attack(job.pids(RANKS)[1], 2)
        self.assert_unharmed(job)

    def test_a_launcher_is_not_held_up(self):
        job = self.start([*launcher(RANKS), *self.victim("epochs")])
        job.pids(RANKS)
        self.attack(job.launchers[0].pid, 2)
        self.assert_unharmed(job)


if __name__ == "__main__":
    unittest.main()
