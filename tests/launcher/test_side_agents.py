"""Agents that Job::join() starts, as under mpirun, whose variables these tests set."""

import json
import unittest

from harness import ONE_EPOCH, PUPPET, LauncherTest
from programs import clean_environment, finish, run, skip_case, started

CONTAINER = ["unshare", "--map-root-user", "--pid", "--fork", "--kill-child"]


class Containers(LauncherTest):
    def setUp(self):
        super().setUp()
        if run([*CONTAINER, "true"]).returncode != 0:
            skip_case(self, "needs PID namespaces")

    def run_in_containers(self, *command):
        # The first process of a namespace can't be sent a signal from within, so that is a shell.
        ranks = [self.enterContext(started(
            [*CONTAINER, "sh", "-c", '"$@"; exit', "sh", *command],
            env=clean_environment(RELAY_JOIN_DIR=str(self.folder), OMPI_COMM_WORLD_SIZE="4",
                                  OMPI_COMM_WORLD_RANK=str(rank), PMIX_NAMESPACE="job", REGROUP="1")))
                 for rank in range(4)]
        return [finish(rank) for rank in ranks]

    def test_rank_0s_crash_costs_no_other_rank(self):
        _, *survivors = self.run_in_containers(ONE_EPOCH, "crash-within", 0)
        self.assertEqual([(each.returncode, each.stdout) for each in survivors], [(0, "done\n")] * 3)

    def test_the_containers_of_a_host_are_one_node(self):
        joined = [json.loads(each.stdout) for each in self.run_in_containers(PUPPET)]
        self.assertEqual(len({event["node_key"] for event in joined}), 1)


if __name__ == "__main__":
    unittest.main()
