"""Hosts that were added to a job keep a rerun from its directory, also while they are paused."""

import signal
import unittest

from gated import address, needs_namespaces
from programs import wait_until
from test_joining import JoiningTest
from test_reruns import RerunTest


@needs_namespaces
class PausedAddedHosts(RerunTest, JoiningTest):
    def test_the_first_hosts_are_too_few_to_start_it_again(self):
        self.make_machines(5)
        self.start_job(2)
        self.hold("making", 2, range(5))
        for host in 2, 3, 4:
            self.join(host, f"{address(0)}:{self.port}", prefix=self.machines.on(host),
                      WORK="sample")
        self.release()
        wait_until(lambda: (2, "held making 2") in self.said, "phase 1 is committed")
        self.send(signal.SIGSTOP, [2, 3, 4])
        self.crash([0, 1])
        self.launch_all()
        self.assertEqual([self.hosts[host].finish() for host in (0, 1)], [1, 1])
        self.assertIn("still running on 3 hosts", self.hosts[0].errors)


if __name__ == "__main__":
    unittest.main()
