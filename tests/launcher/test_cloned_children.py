"""A child that has kept a process's descriptors does not hide its crash."""

import subprocess
import unittest

from harness import ONE_EPOCH, LauncherTest
from programs import PATIENCE_S, clean_environment, program, run, skip_case

# Only rank 0 has the launcher's input, which stays open and so keeps its child alive.
CRASH = [ONE_EPOCH, "clone-and-crash", "0"]
WRAPPER = ["sh", "-c", '"$@" || read never', "sh"]


class ClonedChildren(LauncherTest):
    def assert_the_others_regroup(self, *wrapper, prefix=()):
        job = self.start("-n", 3, "--emulate-nodes", 3, *wrapper, *CRASH, prefix=prefix, REGROUP="1")
        self.assertEqual(job.lines(2), ["done"] * 2)

    def test_under_relay_run(self):
        self.assert_the_others_regroup()

    def test_a_child_that_shares_the_table_of_descriptors(self):
        job = self.start("-n", 3, "--emulate-nodes", 3, ONE_EPOCH, "share-and-crash", 0, REGROUP="1")
        self.assertEqual(job.lines(2), ["done"] * 2)

    def test_closing_copies_of_descriptors_is_no_crash(self):
        result = run([program("relay"), "run", "-n", "3", ONE_EPOCH, "copy-descriptors", "1"])
        self.assertEqual((result.returncode, result.stdout.split()), (0, ["done"] * 3), result.stderr)

    def test_in_a_wrapper_that_lives_on_and_on_linux_4_18(self):
        self.assert_the_others_regroup(*WRAPPER, prefix=[program("launcher-as-linux-4-18")])

    def test_in_a_pid_namespace_of_its_own(self):
        container = ["unshare", "--map-root-user", "--pid", "--fork", "--kill-child"]
        if run([*container, "true"]).returncode != 0:
            skip_case(self, "needs PID namespaces")
        self.assert_the_others_regroup(*container, *WRAPPER)

    def test_under_another_launcher(self):
        ranks = []
        for rank in range(3):
            environment = clean_environment(
                RELAY_JOIN_DIR=str(self.folder), OMPI_COMM_WORLD_SIZE="3",
                OMPI_COMM_WORLD_RANK=str(rank), PMIX_NAMESPACE="job", REGROUP="1")
            ranks.append(self.enterContext(subprocess.Popen(
                CRASH, env=environment, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)))
            self.addCleanup(ranks[-1].kill)
        self.assertEqual([each.wait(PATIENCE_S) for each in ranks[1:]], [0, 0])


if __name__ == "__main__":
    unittest.main()
