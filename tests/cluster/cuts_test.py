"""Cuts that heal within the timeout only delay (P5), whatever they do to one connection's retries.

A connection that stays deaf while its hosts answer each other still fails the epoch.
"""

import os
import pathlib
import re
import time
import unittest

import hot_target
import programs
from jam_test import CUT, HEAL, enter_own_network, shell


class TwoHosts(unittest.TestCase):
    """Two launchers with a process each, in the middle of an epoch."""

    def start_load(self, timeout_s):
        shell("ip link set lo up")
        meeting = pathlib.Path(programs.temporary_folder(self))
        variables = {"MEETING_DIR": str(meeting), "RELAY_SECRET": os.urandom(16).hex()}
        self.launchers = [self.enterContext(programs.started(
            [programs.program("relay"), "run", "-n", "1", "--nodes", "2", "--node-rank", str(node),
             "--rendezvous", "127.0.0.1:7000", "--timeout", str(timeout_s),
             programs.program("cluster-client"), "Memory.HotTargetFallsBehind"], variables))
            for node in range(2)]
        self.load = hot_target.Load(self.launchers[0], 2, meeting)
        self.load.order("start")
        self.load.hear("bound")
        time.sleep(1)

    def deafen_links(self):
        """The launchers still hear each other."""
        pid = self.load.hear("pid")[0]
        ports = {re.search(r":(\d+) ", line)[1]
                 for line in shell("ss -tnpH state established").splitlines()
                 if f"pid={pid}," in line}
        self.assertTrue(ports)
        shell("nft add table inet deaf && "
              "nft add chain inet deaf arrivals '{ type filter hook input priority 0; }'")
        for end in ("sport", "dport"):
            shell(f"nft add rule inet deaf arrivals tcp {end} '{{ {', '.join(ports)} }}' drop")

    def assert_finishes(self):
        self.load.order("stop")
        for launcher in self.launchers:
            result = programs.finish(launcher)
            self.assertEqual(result.returncode, 0, result.stdout + result.stderr)


class ImpatientKernel(TwoHosts):
    def test_ends_no_link_before_the_timeout(self):
        # Left to itself, Linux then gives up after 1.4 s. Its default does so after 15 minutes.
        shell("echo 2 >/proc/sys/net/ipv4/tcp_retries2")
        self.start_load(timeout_s=60)
        shell(CUT)
        time.sleep(5)
        shell(HEAL)
        self.assert_finishes()


class RepeatedCuts(TwoHosts):
    """Each retry of a link falls into a cut. To be sure of that, they are dropped in between too."""

    def test_only_delay(self):
        # One connection may be deaf for 22 s.
        self.start_load(timeout_s=10)
        self.deafen_links()
        for _ in range(4):
            time.sleep(2.25)
            shell(CUT)
            time.sleep(4)
            shell(HEAL)
        shell("nft delete table inet deaf")
        self.assert_finishes()


class DeafLink(TwoHosts):
    def test_fails_the_epoch(self):
        self.start_load(timeout_s=6)
        self.deafen_links()
        results = [programs.finish(launcher) for launcher in self.launchers]
        for result in results:
            self.assertNotEqual(result.returncode, 0)
        self.assertRegex("".join(result.stdout + result.stderr for result in results),
                         "the connection between rank . and rank . broke")


if __name__ == "__main__":
    if "HAS_OWN_NETWORK" not in os.environ:
        enter_own_network()
    unittest.main()
