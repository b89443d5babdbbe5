"""A process has the key that it has joined with, whatever it sets later."""

import sys
import unittest

import programs

COUNTS = """
import os, sys, numpy as np, relay
job = relay.Job.join()
checkpoints = relay.Checkpoints(name="counts")
updates = relay.Updates(job)
counts = relay.HashMap(updates, name="counts")
for phase in relay.State(checkpoints, updates).phases(3):
    counts.add(np.arange(100_000 if phase == 0 else 10))
    if phase == 1 and sys.argv[1:]:
        os.environ["RELAY_KEY_FILE"] = "key"
        exec(sys.argv[1])
print(len(counts.local_entries().keys))
"""

JOINS_TWICE = """
import os, relay
relay.Job.join(may_run_alone=True).leave()
os.environ["RELAY_KEY_FILE"] = "key"
relay.Job.join(may_run_alone=True)
"""


class Keys(unittest.TestCase):
    def setUp(self):
        self.folder = programs.temporary_folder(self)
        (self.folder / "key").touch(0o600)
        (self.folder / "key").write_text("0123456789abcdef" * 2)

    def count(self, flags, *late):
        result = programs.run([*programs.launcher(1), *flags, sys.executable, "-c", COUNTS, *late],
                              cwd=self.folder)
        self.assertEqual(result.returncode, 0, result.stderr)
        return result.stdout.split()

    def test_a_late_key_leaves_the_commits_plain(self):
        self.count(["--checkpoint-dir", "saved"], "pass")
        self.assertEqual(self.count(["--checkpoint-dir", "saved", "--resume=3"]), ["100000"])

    def test_a_second_job_with_another_key_is_refused(self):
        result = programs.run([sys.executable, "-c", JOINS_TWICE], cwd=self.folder,
                              env=programs.clean_environment())
        self.assertIn("has joined a job with no key", result.stderr)


if __name__ == "__main__":
    unittest.main()
