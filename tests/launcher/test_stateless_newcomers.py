"""New hosts that fail can't end a job, even one that has no Checkpoints."""

import time
import unittest

from harness import SECRET, TIME_TO_APPLY_S, LauncherTest
from programs import new_job, reserve_port


class Newcomers(LauncherTest):
    def start_job(self, count):
        self.count = count
        self.doors = [reserve_port(self) for _ in range(count)]
        self.launchers = {
            host: self.start_node(host, count, "-n", 1, "--join-port", door, *self.obedient_puppet)
            for host, door in enumerate(self.doors)}
        self.puppets = {host: launcher.events("joined", 1)[0]
                        for host, launcher in self.launchers.items()}

    def join(self, hosts, through):
        for host in hosts:
            self.launchers[host] = self.start(
                "-n", 1, "--nodes", self.count, "--node-rank", host, "--join",
                f"127.0.0.1:{self.doors[through]}", *self.obedient_puppet,
                **new_job() | {"RELAY_SECRET": SECRET, "RELAY_JOB_NAME": "job"})
            [self.puppets[host]] = self.launchers[host].events("joined", 1)
        time.sleep(TIME_TO_APPLY_S)

    def crash(self, hosts):
        for host in hosts:
            self.launchers[host].process.kill()
        for host in hosts:
            self.launchers[host].finish()

    def regroup_until(self, hosts, is_wanted):
        """Returns the size. The first generation may be an interim, or come before an applicant."""
        while True:
            self.send_order([self.puppets[host] for host in hosts], "regroup-by-default")
            events = [self.launchers[host].events("regrouped", 1)[0] for host in hosts]
            if is_wanted(len(events[0]["members"])):
                return len(events[0]["members"])

    def outlive(self, old, new):
        self.join(new, through=old[0])
        size = self.regroup_until(old, lambda size: size > len(old))
        self.crash(new)
        self.regroup_until(old, lambda size: size == len(old))
        self.assertLessEqual(size, 2 * len(old))

    def test_added_hosts_never_outnumber_the_old(self):
        self.start_job(2)
        self.outlive([0, 1], [2, 3, 4])

    def test_nor_do_hosts_that_return_unawaited(self):
        self.start_job(3)
        for lost in [2, 1]:
            self.crash([lost])
            self.regroup_until(range(lost), lambda size: size == lost)
        self.outlive([0], [1, 2])

    def test_a_lower_one_does_not_win_the_tie(self):
        self.start_job(2)
        self.order(self.launchers[0], [self.puppets[0]], "leave")
        self.order(None, [self.puppets[0]], "exit 0")
        self.regroup_until([1], lambda size: size == 1)
        self.launchers[0].finish()
        self.outlive([1], [0])


if __name__ == "__main__":
    unittest.main()
