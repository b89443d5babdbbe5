"""Jobs run with what came after Linux 4.18 refused, or hidden."""

import re
import sys
import unittest

from harness import ONE_EPOCH, LauncherTest
from programs import clean_environment, finish, launcher, program, run, skip_case, started

OLD = [program("launcher-as-linux-4-18")]


class OldKernel(LauncherTest):
    def setUp(self):
        super().setUp()
        if run([*OLD, "true"]).returncode != 0:
            skip_case(self, "needs seccomp")

    def test_the_errors_are_really_injected(self):
        for call in ("os.pidfd_open(os.getpid())", "os.memfd_create('x', 16)",
                     "mmap.mmap(-1, 4096).madvise(20)", "socket.socket().getsockopt(1, 62)",
                     "socket.socket().getsockopt(6, 37)"):
            self.assertIn("OSError", run([*OLD, sys.executable, "-c",
                                          "import mmap, os, socket; " + call]).stderr, call)

    def test_a_job_outlives_a_crash(self):
        job = self.start("-n", 6, "--emulate-nodes", 3, ONE_EPOCH, "crash-within", 0,
                         prefix=OLD, REGROUP="1")
        self.assertEqual((job.finish(), job.remaining_lines()), (0, ["done"] * 5))

    def test_a_side_agent_starts_from_memory(self):
        ranks = [self.enterContext(started([*OLD, ONE_EPOCH], env=clean_environment(
            RELAY_JOIN_DIR=str(self.folder), OMPI_COMM_WORLD_SIZE="3",
            OMPI_COMM_WORLD_RANK=str(rank), PMIX_NAMESPACE="job"))) for rank in range(3)]
        self.assertEqual([finish(rank).stdout for rank in ranks], ["done\n"] * 3)

    def test_a_job_starts_with_the_short_queue_of_calls_that_was_the_default_before_5_4(self):
        script = 'echo 128 >/proc/sys/net/core/somaxconn && ip link set lo up && exec "$@"'
        short = ["unshare", "--net", "sh", "-c", script, "sh", *OLD]
        if run([*short, "true"]).returncode != 0:
            skip_case(self, "needs root")
        job = self.start("-n", 200, "--emulate-nodes", 2, "--startup-timeout", 10000,
                         ONE_EPOCH, prefix=short)
        self.assertEqual(job.finish(), 0, job.errors)

    def test_relay_kmer_knows_its_share_of_the_pools_without_the_figure_of_5_3(self):
        def memory_mib(setting):
            wrapper = ["unshare", "--mount", "sh", "-c", setting + ' && exec "$@"', "sh"]
            if run([*wrapper, "true"]).returncode != 0:
                skip_case(self, "needs root")
            result = run([*launcher(8), *wrapper, program("relay-kmer"), "count", reads])
            return float(re.search(r"([\d.]+) MiB in all", result.stdout + result.stderr)[1])

        reads = self.folder / "reads.fa"
        reads.write_text(">a\n" + "ACGT" * 100 + "\n")
        self.assertLess(memory_mib("mount --bind /dev/null /proc/$$/smaps_rollup"),
                        1.25 * memory_mib("true"))


if __name__ == "__main__":
    unittest.main()
