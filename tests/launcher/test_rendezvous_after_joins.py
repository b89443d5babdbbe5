"""Launchers can come back by the rendezvous, whichever way the others have come in."""

import time
import unittest

from harness import SECRET, TIME_TO_APPLY_S, LauncherTest
from programs import new_job, reserve_port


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


if __name__ == "__main__":
    unittest.main()
