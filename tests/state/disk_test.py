"""What happens to a directory or a job between two commits, or during one, costs no commit."""

import os
import signal
import time
import unittest

from cases_test import CaseTest, command, obey_permissions
from programs import finish, launcher, program, run, skip_case, started

WHOLE = f"result {sum(range(10000))} made "


class Disk(CaseTest):
    def constant(self, processes, *flags):
        return [*launcher(processes), "--checkpoint-dir", self.directory, *flags,
                program("state-halves"), "constant", self.folder / "release-"]

    def test_damage_that_leaves_size_and_time_alone_is_not_passed_on(self):
        with started(self.constant(2)) as job:
            self.assertEqual(job.stdout.readline(), "waiting\n")
            (path,) = self.directory.glob("commit-*/rank-1")
            before, content = path.stat(), bytearray(path.read_bytes())
            content[len(content) // 2] ^= 1
            path.write_bytes(content)
            os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
            (self.folder / "release-0").touch()
            self.assertEqual(finish(job).returncode, 0)
        self.assertTrue(list(self.directory.glob("commit-*/rank-0-of-*")))
        self.assertIn(WHOLE, run(self.constant(2, "--resume=2")).stdout)

    def test_a_restore_while_it_is_read_only_does_not_end_the_job_later(self):
        with started(self.constant(3), {"LOSSES": "1"}, preexec_fn=obey_permissions) as job:
            self.assertEqual(job.stdout.readline(), "waiting\n")
            self.directory.chmod(0o500)
            self.addCleanup(self.directory.chmod, 0o700)
            if run(["test", "-w", self.directory], preexec_fn=obey_permissions).returncode == 0:
                skip_case(self, "it can't give up the right to write")
            (self.folder / "release-0").touch()
            self.assertEqual(job.stdout.readline(), "waiting\n")
            self.directory.chmod(0o700)
            (self.folder / "release-1").touch()
            self.assertIn(WHOLE, job.stdout.read())
            finish(job)
        self.assertIn(WHOLE, run(self.constant(2, "--resume=2")).stdout)

    def test_a_commit_that_has_begun_outlasts_the_wait_of_a_host_without_heirs(self):
        self.phases(3)
        release = self.folder / "release"
        with started(command(1, "phases", self.directory, 4),
                     {"WAIT_TO_PUBLISH": str(release), "RELAY_NOTICE_WAIT_S": "0.5"}) as job:
            self.assertIn("waiting\n", job.stdout)
            job.send_signal(signal.SIGTERM)
            time.sleep(2)  # Nothing must happen meanwhile.
            release.touch()
            finish(job)
        self.assertEqual(self.phases(0), ["restored 4"])


class Names(unittest.TestCase):
    def test_a_process_in_two_jobs_needs_none_for_one_checkpoints_in_each(self):
        result = run([program("state-halves"), "emptied"], {"TWO_JOBS": "1"})
        self.assertEqual(result.stdout.count("result 10"), 2, result)


if __name__ == "__main__":
    unittest.main()
