"""Launchers can come back by the rendezvous, whichever way the others have come in."""

import re
import signal
import time
import unittest
from pathlib import Path

from harness import SECRET, TIME_TO_APPLY_S, LauncherTest
from programs import new_job, reserve_port, wait_until
from test_joining import JoiningTest


class AfterJoins(LauncherTest):
    def setUp(self):
        super().setUp()
        self.ports = [reserve_port(self) for _ in range(3)]
        self.launchers = [self.launch(node) for node in range(3)]
        self.puppets = [launcher.events("joined", 1) for launcher in self.launchers]
        self.generation = 0

    def launch(self, node):
        return self.start_node(node, 3, "-n", 1, "--join-port", self.ports[node],
                               *self.obedient_puppet)

    def join(self, node):
        return self.start("-n", 1, "--nodes", 3, "--node-rank", node,
                          "--join", f"127.0.0.1:{self.ports[node - 1]}",
                          "--join-port", self.ports[node], *self.obedient_puppet,
                          **new_job() | {"RELAY_SECRET": SECRET, "RELAY_JOB_NAME": "job"})

    def replace(self, node, start):
        self.launchers[node].close()
        self.ports[node] = reserve_port(self)
        self.launchers[node] = start(node)
        self.puppets[node] = self.launchers[node].events("joined", 1)
        time.sleep(TIME_TO_APPLY_S)
        self.generation += 1
        self.regroup(dict(zip(self.launchers, self.puppets)), self.generation, self.puppets[node])

    def test_node_rank_0_hears_of_the_job_from_launchers_that_joined(self):
        self.replace(2, self.join)
        self.replace(1, self.join)
        self.replace(0, self.launch)

    def test_a_node_rank_0_that_joins_opens_the_rendezvous_again(self):
        self.replace(0, self.join)
        self.replace(1, self.launch)


class OnlyLaterHostsAreLeft(JoiningTest):
    def test_all_the_first_hosts_return_at_once(self):
        self.assert_they_find_the_job(new_job() | {"RELAY_JOB_NAME": "job"})

    def test_also_with_empty_disks(self):
        self.assert_they_find_the_job({})

    def assert_they_find_the_job(self, remembering):
        self.start_job(2, **remembering)
        self.join(2, self.address_by(1))
        self.hold("making", 2, range(3))
        self.release()
        self.wait_for("held making 2", range(3))
        self.crash([0, 1])
        # So that its next call comes only after both seats are taken.
        self.send(signal.SIGSTOP, [2])
        for host in 0, 1:
            self.launch(host, **remembering)
        wait_until(lambda: callers_of(self.port) >= 2 or self.hosts[0].errors, "both have called")
        self.send(signal.SIGCONT, [2])
        for host in 0, 1:
            wait_until(lambda: re.search("waits for a regroup|no job", self.hosts[host].errors) or
                       self.said.count((0, "restored 0 with 4")) > 1, "it has had its answer")
            self.assertEqual(self.said.count((0, "restored 0 with 4")), 1, "a second job began")
            self.assertNotIn("no job to rejoin", self.hosts[host].errors)


def callers_of(port):
    """How many established connections lead to that port of this host."""
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()]
    return sum(row[1].endswith(f":{port:04X}") and row[3] == "01" for row in rows)


if __name__ == "__main__":
    unittest.main()
