"""What a link's next connection mends, and what costs a host because no connection can carry it.

Each host is a network namespace.
"""

import os
import re
import time
import unittest

import programs
from healing_test import Hosts, address_of
from jam_test import enter_own_network, paused


class Scenario(Hosts):
    def run_scenario(self, name, timeout_s=2):
        """Returns each host's lines."""
        variables = {"MEETING_DIR": programs.temporary_folder(self), "RELAY_HOPS": "1",
                     "RELAY_SECRET": os.urandom(16).hex()} | programs.new_job()
        hosts = len(self.holders)
        launchers = [self.enterContext(programs.started(
            [*self.entering(host), programs.program("relay"), "run", "-n", "1", "--nodes", hosts,
             "--node-rank", host, "--rendezvous", f"{address_of(0)}:7000", "--timeout", timeout_s,
             programs.program("cluster-client"), f"DeafLinks.{name}"], variables))
            for host in range(hosts)]
        return [programs.finish(launcher).stdout.splitlines() for launcher in launchers]

    def matches(self, host):
        return int(re.search(r"counter packets (\d+)", self.on(host, "nft list ruleset"))[1])

    def assert_only_the_last_goes(self, lines):
        for survivors_lines in lines[:-1]:
            self.assertEqual(survivors_lines, ["failed: lost, 1 named", "went on"], lines)
        self.assertIn("failed: excluded, 1 named", lines[-1])
        self.assertNotIn("went on", lines[-1])


class OnlySmallPackets(Scenario):
    """The last host loses its large packets on every path, while the launchers hear each other."""

    LARGE = "meta length gt 1200"

    def lose_what_the_last_sends(self, hosts):
        self.boot(hosts)
        for host in range(hosts - 1):
            self.drop(host, f"ip saddr {address_of(hosts - 1)} {self.LARGE}")

    def test_arrive(self):
        self.boot(3)
        self.drop(2, self.LARGE)
        self.assert_only_the_last_goes(self.run_scenario("AllToAll"))

    def test_leave(self):
        self.lose_what_the_last_sends(3)
        self.assert_only_the_last_goes(self.run_scenario("AllToAll"))

    def test_leave_for_one_host_at_a_time(self):
        """Nothing shows which end of the first link is at fault, but the second does."""
        self.lose_what_the_last_sends(4)
        lines = self.run_scenario("Gather")
        self.assertGreaterEqual(sum("went on" in host for host in lines[:-1]), 2, lines)
        self.assertNotIn("went on", lines[-1])


class PausedThird(Scenario):
    def test_its_pause_does_not_count_against_a_path_that_loses_large_packets(self):
        self.boot(3)
        self.start_load()
        with paused([self.launchers[2].pid]):
            self.cut(0, 1, OnlySmallPackets.LARGE)
            time.sleep(20)
        self.wait_for_detours(2, [(0, 1)])
        self.assert_finishes()


class ResettingHost(Scenario):
    def test_is_named_if_its_firewall_resets_every_connection_at_the_first_large_packet(self):
        self.boot(3)
        self.drop(2, "meta l4proto tcp meta length gt 1000", "reject with tcp reset")
        self.assert_only_the_last_goes(self.run_scenario("AllToAll", timeout_s=4))


class LostDone(Scenario):
    # A frame with one WaveMessage, whose kind is `done`.
    DONE = "meta l4proto tcp meta length 156 @ih,808,8 2 counter"

    def assert_arrives(self):
        self.assertEqual(self.run_scenario("DoneArrivesWithoutItsSender", timeout_s=30),
                         2 * [["done"]])
        self.assertGreaterEqual(self.matches(1), 3)

    def test_with_a_reset_of_which_only_its_sender_hears(self):
        self.boot(2)
        self.drop(1, self.DONE, "reject with tcp reset")
        self.assert_arrives()

    def test_with_a_connection_that_falls_silent(self):
        self.boot(2)
        self.on(1, 'nft add set ip faults silent "{ type inet_service . inet_service; '
                   'flags dynamic; }"')
        self.drop(1, self.DONE, 'add @silent "{ tcp sport . tcp dport }"')
        self.drop(1, "tcp sport . tcp dport @silent")
        self.assert_arrives()


class FullQueues(Scenario):
    def test_only_delay_though_the_kernel_ends_the_connections(self):
        """A packet that can't leave is tried twice a second, and only tcp_retries2 times."""
        self.boot(2)
        self.start_load(timeout_s=30)
        self.wait_for_items(0, 1)
        first_connections = self.connections(0, 1)
        for host in (0, 1):
            self.on(host, "tc qdisc add dev eth0 root pfifo limit 0")
        time.sleep(12)
        for host in (0, 1):
            self.on(host, "tc qdisc del dev eth0 root")
        self.wait_for_items(0, 1)
        self.assertNotEqual(self.connections(0, 1).keys(), first_connections.keys())
        self.assert_finishes()


if __name__ == "__main__":
    if "HAS_OWN_NETWORK" not in os.environ:
        enter_own_network()
    unittest.main()
