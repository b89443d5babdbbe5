"""Nodes with many processes, several NUMA domains, and several interfaces."""

import json
import os
import subprocess
import unittest
from pathlib import Path

from harness import PUPPET, LauncherTest, values
from programs import program, run, skip_case, started


def mapped_rosters(puppet):
    """The permissions and the inode of each."""
    lines = Path(f"/proc/{puppet['pid']}/maps").read_text().splitlines()
    return frozenset((line.split()[1], line.split()[4]) for line in lines if "relay-roster" in line)


class SharedRoster(LauncherTest):
    def assert_all_map_the_same(self, puppets, generations):
        [rosters] = {mapped_rosters(puppet) for puppet in puppets}
        self.assertEqual([access for access, _ in rosters], ["r--s"] * generations)

    def test_a_node_has_one_roster_for_each_generation(self):
        launcher = self.start("-n", 130, *self.obedient_puppet)
        dead, *survivors = launcher.events("joined", 130)
        self.assertEqual(values(survivors, "roster_rank"), list(range(1, 130)))
        self.assert_all_map_the_same(survivors, 1)
        self.kill([dead])
        self.order(launcher, survivors[:1], "await-failure")
        self.regroup({launcher: survivors}, 1)
        self.assert_all_map_the_same(survivors, 2)


class Domains(LauncherTest):
    def setUp(self):
        super().setUp()
        self.cores = sorted(os.sched_getaffinity(0))[:2]
        if len(self.cores) < 2 or not Path("/usr/include/hwloc.h").exists():
            skip_case(self, "needs two cores, and libhwloc-dev")

    def bindings(self, count, *flags):
        """On a machine whose first domain has the higher of two cores."""
        low, high = self.cores
        launcher = self.start("-n", count, *flags, *self.obedient_puppet,
                              prefix=["taskset", "-c", f"{low},{high}"],
                              HWLOC_SYNTHETIC=f"pack:2 [numa] core:1 pu:1(indexes={high},{low})")
        return [os.sched_getaffinity(each["pid"]) for each in launcher.events("joined", count)]

    def test_consecutive_ranks_share_a_domain(self):
        low, high = self.cores
        self.assertEqual(self.bindings(2), [{high}, {low}])
        self.assertEqual(self.bindings(4), [{high}, {high}, {low}, {low}])
        self.assertEqual(self.bindings(3, "--pin"), [{high}, {high}, {low}])

    def test_an_uneven_job_is_not_bound_and_neither_is_one_that_declines(self):
        self.assertEqual(self.bindings(3), [set(self.cores)] * 3)
        self.assertEqual(self.bindings(4, "--no-pin"), [set(self.cores)] * 4)


class Interfaces(LauncherTest):
    """Two hosts, which are network namespaces without names, and two cables between them."""

    def setUp(self):
        super().setUp()
        if run(["unshare", "--net", "ip", "link", "add", "type", "veth"]).returncode != 0:
            skip_case(self, "can't make network namespaces")
        first, second = self.make_host(), self.make_host()
        self.hosts = [["nsenter", "--net", "--target", str(pid)] for pid in (first, second)]
        for rail in (0, 1):
            self.ip(0, f"link add rail{rail} type veth peer name rail{rail} netns {second}")
            for host in (0, 1):
                self.ip(host, f"address add 10.9.{rail}.{host + 1}/24 dev rail{rail}")
                self.ip(host, f"link set rail{rail} up")

    def make_host(self):
        command = ["unshare", "--net", "sh", "-c", "ip link set lo up; echo ready; read line"]
        holder = self.enterContext(started(command, stdin=subprocess.PIPE))
        self.assertEqual(holder.stdout.readline(), "ready\n")
        return holder.pid

    def ip(self, host, line):
        return subprocess.check_output([*self.hosts[host], "ip", *line.split()])

    def launch(self, *command):
        return [self.start_node(node, 2, "-n", 4, "--interface", "rail0+rail1", *command,
                                host="10.9.0.1", prefix=prefix)
                for node, prefix in enumerate(self.hosts)]

    def test_a_nodes_processes_take_the_interfaces_in_turn(self):
        for host, launcher in enumerate(self.launch(PUPPET), 1):
            self.assertEqual(values(launcher.events("joined", 4), "ip"),
                             [f"10.9.0.{host}", f"10.9.1.{host}"] * 2)

    def test_each_interface_carries_its_share_both_ways(self):
        items = 100_000
        for launcher in self.launch(program("relay-bench"), "--items", items):
            self.assertEqual(launcher.finish(), 0, launcher.errors)
        # Half of a node's items leave it, and half of those by each cable.
        share_bytes = 4 * items * 16 / 2 / 2
        for rail in (0, 1):
            [link] = json.loads(self.ip(0, f"-json -stats link show rail{rail}"))
            for way in ("rx", "tx"):
                self.assertGreater(link["stats64"][way]["bytes"], 0.9 * share_bytes)


if __name__ == "__main__":
    unittest.main()
