"""A frozen control group, as `docker pause` makes, is a pause and no loss."""

import os
import time
import unittest
from pathlib import Path

from gated import GatedTest
from programs import run, skip_case, wait_until

TIMEOUT_S = 3


class FrozenHost(GatedTest):
    def make_group(self):
        """Below this process's own, so that the limits of that still hold."""
        mounts = run(["findmnt", "--noheadings", "--types=cgroup2", "--output=TARGET"]).stdout
        if not mounts:
            skip_case(self, "there is no cgroup2")
        own = Path("/proc/self/cgroup").read_text().rpartition("0::/")[2].strip()
        group = Path(mounts.splitlines()[0], own, f"relay-test-{os.getpid()}")
        try:
            group.mkdir()
        except OSError as error:
            skip_case(self, f"it can't make a control group: {error}")
        self.addCleanup(self.remove, group)
        return group

    def remove(self, group):
        (group / "cgroup.freeze").write_text("0")
        for launcher in self.hosts.values():
            launcher.process.kill()
        self.await_event(group, "populated 0")
        group.rmdir()

    def await_event(self, group, event):
        wait_until(lambda: event in (group / "cgroup.events").read_text(), event)

    def test_it_only_delays_the_job(self):
        group = self.make_group()
        self.start_job(3, "--timeout", TIMEOUT_S)
        for pid in [self.hosts[1].pid, *self.hosts[1].children()]:
            (group / "cgroup.procs").write_text(str(pid))
        (group / "cgroup.freeze").write_text("1")
        self.await_event(group, "frozen 1")
        self.release()
        self.hosts[0].wait_for_error("waiting for rank")
        time.sleep(3 * TIMEOUT_S)
        self.assertEqual(self.numbers_after("ended"), [])
        (group / "cgroup.freeze").write_text("0")
        self.assert_ends(6)
        self.assertEqual(self.numbers_after("restored"), [(0, 6)])


if __name__ == "__main__":
    unittest.main()
