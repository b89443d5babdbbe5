"""A start that meets a limit of the system names that limit."""

import os
import random
import secrets
import shutil
import subprocess
import unittest

import programs
from harness import ONE_EPOCH, RELAY

OWN_MOUNTS = ["unshare", "--mount"]


@unittest.skipUnless(os.geteuid() == 0, "it needs root")
class Limits(unittest.TestCase):
    def setUp(self):
        self.folder = programs.temporary_folder(self)

    def run_as_rank_0(self, command):
        variables = {"PMIX_NAMESPACE": secrets.token_hex(), "OMPI_COMM_WORLD_SIZE": "2",
                     "OMPI_COMM_WORLD_RANK": "0", "RELAY_JOIN_DIR": str(self.folder)}
        return programs.run(command, variables).stderr

    def with_tasks(self, limit):
        """As a user who has no other processes."""
        self.folder.chmod(0o777)
        user = random.randrange(1 << 30, 1 << 31)
        return ["setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups",
                "prlimit", f"--nproc={limit}", shutil.copy(ONE_EPOCH, self.folder)]

    def with_a_full_folder(self, *command):
        if subprocess.run([*OWN_MOUNTS, "true"]).returncode != 0:
            self.skipTest("it needs mounts of its own")
        script = 'mount -t tmpfs -o size=4k none "$0" && head -c 4k /dev/zero >"$0/x" && exec "$@"'
        return [*OWN_MOUNTS, "sh", "-c", script, self.folder, *command]

    def test_no_room_for_a_thread(self):
        ended = programs.run(self.with_tasks(1), {"RELAY_LAUNCHER": "none"})
        self.assertIn("ulimit -u", ended.stderr)

    def test_no_room_for_an_agent(self):
        for limit in (1, 2):
            errors = self.run_as_rank_0(self.with_tasks(limit))
            self.assertIn("ulimit -u", errors)
            self.assertNotIn("RELAY_AGENT", errors)

    def test_a_full_join_folder(self):
        self.assertIn("Make room on that disk",
                      self.run_as_rank_0(self.with_a_full_folder(ONE_EPOCH)))

    def test_a_full_folder_of_statistics(self):
        command = [RELAY, "run", "-n", 1, "--stats", self.folder / "stats", ONE_EPOCH]
        self.assertIn("Make room on that disk",
                      programs.run(self.with_a_full_folder(*command)).stderr)


if __name__ == "__main__":
    unittest.main()
