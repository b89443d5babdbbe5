"""A host that sets the job's pace is named with the cause, and is drained only on request."""

import contextlib
import json
import os
import signal
import subprocess
import threading
import unittest

from gated import GatedTest, needs_namespaces
from harness import RELAY
from programs import program, run, wait_until

SLOW = 2
NAMED = "the host of ranks 4-5 "


class SlowHosts(GatedTest):
    def start_endless_job(self, *flags):
        self.count = 3
        self.command = [program("relay-bench"), "--resume", "--items", 10**11]
        for host in range(self.count):
            self.launch(host, *flags)
        self.hosts[0].wait_for_error("generation 0 has formed")

    def throttle(self):
        """As a quota does: the processes run for a twentieth of the time."""
        handles = [os.pidfd_open(pid) for pid in self.hosts[SLOW].children()]
        ended = threading.Event()

        def alternate():
            while not ended.is_set():
                for number, seconds in [(signal.SIGSTOP, 0.38), (signal.SIGCONT, 0.02)]:
                    for handle in handles:
                        with contextlib.suppress(ProcessLookupError):
                            signal.pidfd_send_signal(handle, number)
                    ended.wait(seconds)

        threading.Thread(target=alternate, daemon=True).start()
        self.addCleanup(ended.set)

    def assert_only_named(self, cause):
        prefix = self.machines.on(0) if self.machines else []

        def is_in_the_status():
            result = run([*prefix, RELAY, "status", "--pid", self.hosts[0].pid, "--json",
                          "--interval", 2, "--wait", 30])
            slow = json.loads(result.stdout)["slow_hosts"]
            return [(host["ranks"], host["cause"]) for host in slow] == [([4, 5], cause)]

        self.hosts[0].wait_for_error(NAMED)
        self.assertRegex(self.hosts[0].errors, f"{NAMED}.* its {cause} is the cause")
        wait_until(is_in_the_status, "the status names it")
        self.assertEqual(self.hosts[0].errors.count("sets the job's pace"), 1)
        self.assertNotIn("notice", self.hosts[SLOW].errors)

    def test_a_slow_processor(self):
        self.start_endless_job()
        self.throttle()
        self.assert_only_named("processor")

    def test_a_rank_in_a_blocking_call_wants_no_processor(self):
        self.count = 3
        self.command = [program("launcher-one-epoch"), "block-between-epochs", 2]
        for host in range(self.count):
            self.follow(host, self.start_node(host, self.count, "-n", 1, *self.command,
                                              RELAY_LOG="info"))
        self.hosts[0].wait_for_error("generation 0 has formed")
        # The agents take about 8 s to name a host.
        for interval in (4, 26):
            result = run([RELAY, "status", "--pid", self.hosts[0].pid, "--json",
                          "--interval", interval, "--wait", 30])
            self.assertEqual(json.loads(result.stdout)["slow_hosts"], [])
        for host in range(self.count):
            self.assertNotIn("is the cause", self.hosts[host].errors)

    @needs_namespaces
    def test_a_slow_link(self):
        self.make_machines(3)
        cap = "tc qdisc add dev eth0 root tbf rate 20mbit burst 64k limit 256k".split()
        subprocess.run([*self.machines.on(SLOW), *cap], check=True)
        self.start_endless_job()
        self.assert_only_named("link")

    def test_with_the_option_it_hands_over_and_leaves(self):
        self.start_endless_job("--drain-slow")
        self.throttle()
        self.assertEqual(self.hosts[SLOW].finish(), 0, self.hosts[SLOW].errors)
        self.hosts[0].wait_for_error("has formed. Processes: 4")


if __name__ == "__main__":
    unittest.main()
