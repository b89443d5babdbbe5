"""A job listens where RELAY_LISTEN_ADDRESS and RELAY_PORT_RANGE say, and nowhere else."""

import random
import unittest

from programs import launcher
from victims import VictimTest, listeners_of


class Listening(VictimTest):
    def setUp(self):
        super().setUp()
        # All of 127/8 is this host, so each test can have an address's ports to itself.
        self.ip = "127." + ".".join(str(random.randrange(1, 255)) for _ in range(3))

    def start_job(self, **environment):
        environment.setdefault("RELAY_LISTEN_ADDRESS", self.ip)
        return self.start(launcher(4, 2) + self.victim("epochs"), **environment)

    def assert_fails_with(self, job, message):
        self.assertNotEqual(job.finish(), [0])
        self.assertRegex(job.story(), message)
        self.assertEqual(len(job.details("error")), 4, job.story())

    def test_range_that_just_fits(self):
        job = self.start_job(RELAY_PORT_RANGE="21100-21103")
        owners = [*job.pids(4).values(), job.launchers[0].pid]
        on_network = [address for address in listeners_of(owners, 2 * 4 + 2)
                      if isinstance(address, tuple)]
        self.assertCountEqual(on_network, [(self.ip, port) for port in range(21100, 21104)])
        self.assert_ends_well(job, 4)

    def test_range_that_is_too_small(self):
        self.assert_fails_with(self.start_job(RELAY_PORT_RANGE="21100-21102"),
                               f"no free port on {self.ip} in RELAY_PORT_RANGE")

    def test_range_that_is_backwards(self):
        job = self.start_job(RELAY_PORT_RANGE="21103-21100")
        self.assertEqual(job.finish(), [1])
        self.assertIn('RELAY_PORT_RANGE is "21103-21100", but must be a range', job.story())
        self.assertEqual(job.events, [])

    def test_address_of_another_host(self):
        self.assert_fails_with(self.start_job(RELAY_LISTEN_ADDRESS="203.0.113.7"),
                               "could not listen on 203.0.113.7")


if __name__ == "__main__":
    unittest.main()
