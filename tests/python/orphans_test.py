"""What a killed rank leaves running does not fail a job that has recovered."""

import sys
import unittest

import programs

SCRIPT = """
import os, subprocess, relay
worker = subprocess.Popen(["sleep", "1000"])
def attempt(job):
    if (job.generation, job.rank) == (0, 1):
        os.kill(os.getpid(), 9)
    relay.Collectives(job).barrier()
relay.Job.join().run_with_recovery(attempt)
worker.kill()
worker.wait()
"""


class Orphans(unittest.TestCase):
    def test_the_worker_of_a_killed_rank_is_ended(self):
        for wrapper in [[], ["sh", "-c", '"$@"; exit', "-"]]:
            result = programs.run([*programs.launcher(3), "--exit-timeout", 5, *wrapper,
                                   sys.executable, "-c", SCRIPT])
            self.assertEqual(result.returncode, 0, result.stderr)
            self.assertIn("killing what rank 1", result.stderr)


if __name__ == "__main__":
    unittest.main()
