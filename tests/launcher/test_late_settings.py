"""A launcher that comes to a running job takes the job's settings, whatever it was given."""

import time
import unittest

from gated import EACH, GatedTest
from harness import SECRET, TIME_TO_APPLY_S
from programs import new_job, wait_until

SETTINGS = {"RELAY_MEMORY_BYTES": "16M", "RELAY_HOPS": "2", "RELAY_LANES": "off",
            "RELAY_FABRIC": "tcp", "RELAY_RING_BYTES": "64K", "RELAY_BLOCK_BYTES": "4K",
            "RELAY_FRAME_BYTES": "16K", "RELAY_SOCKET_BYTES": "128K", "RELAY_COPIES": "1",
            "RELAY_MAX_REGROUPS": "7", "RELAY_TIMEOUT_S": "200", "RELAY_SHORT_TIMEOUT_S": "100",
            "RELAY_PAUSE_LIMIT_S": "500"}


class LateSettings(GatedTest):
    def setUp(self):
        super().setUp()
        self.settings = SETTINGS | {"RELAY_CHECKPOINT_DIR": str(self.folder / "saved")}

    def join(self, host, **environment):
        environment |= new_job() | {"RELAY_SECRET": SECRET, "RELAY_JOB_NAME": "job",
                                    "RELAY_LOG": "info"}
        self.follow(host, self.start("-n", EACH, "--nodes", self.count, "--node-rank", host,
                                     "--join", f"127.0.0.1:{self.port}", *self.command,
                                     **environment))

    def assert_applies_with(self, host, expected):
        wait_until(lambda: self.hosts[host].errors.count("waits for a regroup") == EACH,
                   "its processes have applied")
        with open(f"/proc/{self.hosts[host].children()[0]}/environ") as file:
            variables = dict(entry.partition("=")[::2] for entry in file.read().split("\0"))
        self.assertEqual({name: variables[name] for name in self.settings if name in variables},
                         expected)
        time.sleep(TIME_TO_APPLY_S)

    def test_a_new_host_takes_those_that_it_lacks(self):
        self.start_job(2, **self.settings)
        self.join(2, RELAY_COPIES="3")
        self.assert_applies_with(2, self.settings)
        self.release()
        self.assert_ends(6)
        self.assertIn("RELAY_COPIES=3, but follows the running job, which has 1", self.log)

    def test_it_takes_the_jobs_waits_unless_it_has_its_own(self):
        self.settings = {"RELAY_NOTICE_WAIT_S": "0", "RELAY_COMMIT_INTERVAL_S": "3000",
                         "RELAY_REPLACEMENT_WAIT_S": "0"}
        self.start_job(2, **self.settings)
        self.join(2, RELAY_COMMIT_INTERVAL_S="2000")
        self.assert_applies_with(2, self.settings | {"RELAY_COMMIT_INTERVAL_S": "2000"})

    def test_a_new_host_drops_those_that_the_job_lacks(self):
        self.start_job(2)
        self.join(2, **self.settings)
        self.assert_applies_with(2, {})
        self.release()
        self.assert_ends(6)

    def rejoin_without_any(self, host):
        self.start_job(3, **self.settings)
        self.crash([host])
        self.launch(host)
        self.assert_applies_with(host, self.settings)
        self.release()
        self.assert_ends(6)

    def test_a_launcher_that_returns_takes_them(self):
        self.rejoin_without_any(1)

    def test_node_rank_0_takes_them_from_the_survivors(self):
        self.rejoin_without_any(0)


if __name__ == "__main__":
    unittest.main()
