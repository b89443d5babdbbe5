"""A reset or silent connection, and a dead path that a third host can bridge, only delay.

Each host is a network namespace. An epoch is done only once every item has arrived, so a job that
ends well while a fault lasts has got round it.
"""

import json
import os
import pathlib
import re
import signal
import time
import unittest

import hot_target
import programs
from jam_test import enter_own_network, paused, shell
from slow_switch import SlowSwitch

TIMEOUT_S = 4
PAST_THE_TIMEOUT_S = TIMEOUT_S + 3


def address_of(host):
    return f"10.83.0.{host + 1}"


class Hosts(unittest.TestCase):
    """Host N is named hN, and has rank N."""

    def boot(self, hosts, slow_switch=None):
        shell("ip link add switch type bridge && ip link set switch up")
        self.addCleanup(shell, "ip link del switch")
        self.holders = []
        for host in range(hosts):
            holder = self.enterContext(programs.started(
                ["unshare", "--net", "--uts", "sh", "-c", f"hostname h{host} && exec sleep inf"]))
            programs.wait_until(
                lambda: pathlib.Path(f"/proc/{holder.pid}/comm").read_text() == "sleep\n",
                "the host has a network")
            self.holders.append(holder.pid)
            port = f"port{holder.pid}"
            if slow_switch:
                slow_switch.add_port("eth0", address_of(host))
                shell(f"ip link set eth0 netns {holder.pid}")
            else:
                shell(f"ip link add {port} type veth peer eth0 netns {holder.pid} && "
                      f"ip link set {port} master switch up")
            self.on(host, f"ip link set lo up && ip address add {address_of(host)}/24 dev eth0 && "
                          "ip link set eth0 up && nft add table ip faults && nft add chain ip "
                          'faults arrivals "{ type filter hook input priority 0; }"')

    def entering(self, host):
        return ["nsenter", "--target", str(self.holders[host]), "--net", "--uts"]

    def on(self, host, command):
        return shell(f"{' '.join(self.entering(host))} sh -c '{command}'")

    def start_load(self, timeout_s=TIMEOUT_S, processes=1):
        self.join(timeout_s, processes)
        self.connect()

    def join(self, timeout_s=TIMEOUT_S, processes=1):
        hosts = len(self.holders)
        meeting = pathlib.Path(programs.temporary_folder(self))
        variables = {"MEETING_DIR": str(meeting), "RELAY_SECRET": os.urandom(16).hex(),
                     "RELAY_HOPS": "1", "RELAY_PACKING": "off"} | programs.new_job()
        self.launchers = [self.enterContext(programs.started(
            [*self.entering(host), programs.program("relay"), "run", "-n", processes, "--nodes",
             hosts, "--node-rank", host, "--rendezvous", f"{address_of(0)}:7000", "--timeout",
             timeout_s, programs.program("cluster-client"), "Memory.HotTargetFallsBehind"],
            variables))
            for host in range(hosts)]
        self.load = hot_target.Load(self.launchers[0], hosts * processes, meeting)
        self.pids = self.load.hear("pid")

    def connect(self):
        self.load.order("start")
        self.load.hear("bound")

    def drop(self, host, match, how="drop"):
        self.on(host, f"nft add rule ip faults arrivals {match} {how}")

    def cut(self, one, other, match="", how="drop"):
        self.drop(one, f"ip saddr {address_of(other)} {match}", how)
        self.drop(other, f"ip saddr {address_of(one)} {match}", how)

    def heal(self, *hosts):
        for host in hosts:
            self.on(host, "nft flush chain ip faults arrivals")

    def connections(self, host, other):
        """Those of the process there: how nft knows their packets, and how many bytes have come."""
        lines = self.on(host, f"ss -tnpiHO state established dst {address_of(other)}").splitlines()
        return {"tcp dport {} tcp sport {}".format(*re.findall(r":(\d+) ", line)):
                int((re.findall(r"bytes_received:(\d+)", line) or [0])[0])
                for line in lines if f"pid={self.pids[host]}," in line}

    def status(self, host, *flags):
        return self.on(host, f"{programs.program('relay')} status --pid {self.launchers[host].pid} "
                             f"--interval 0.1 --wait 0.5 {' '.join(flags)}")

    def wait_until(self, condition, what):
        def holds():
            for launcher in self.launchers:
                if launcher.poll() is not None:
                    self.fail(programs.finish(launcher).stderr)
            return condition()

        programs.wait_until(holds, what, interval_s=0.2)

    def wait_for_detours(self, host, pairs):
        def detours():
            return {frozenset({int(row["host"][1:]), int(other[1:])})
                    for row in json.loads(self.status(host, "--json"))["detours"]
                    for other in row["to_hosts"]}

        self.wait_until(lambda: detours() == set(map(frozenset, pairs)), f"{pairs} are detoured")

    def wait_for_items(self, host, other):
        """Until more have come than any buffers hold."""
        before = self.connections(host, other)
        self.wait_until(lambda: any(count > before.get(connection, 0) + (8 << 20) for
                                    connection, count in self.connections(host, other).items()),
                        "items arrive")

    def assert_finishes(self):
        self.load.order("stop")
        results = []
        for launcher in self.launchers:
            results.append(result := programs.finish(launcher))
            self.assertEqual(result.returncode, 0, result.stdout + result.stderr)
        return results


class Connection(Hosts):
    def check_only_delays(self, how, times):
        self.boot(2)
        self.start_load()
        for _ in range(times):
            self.wait_for_items(0, 1)
            for connection in self.connections(0, 1):
                self.drop(0, connection, how)
        self.wait_for_items(0, 1)
        self.assert_finishes()

    def test_resets_only_delay(self):
        self.check_only_delays("reject with tcp reset", times=5)

    def test_silence_only_delays(self):
        self.check_only_delays("drop", times=1)

    def test_a_paused_peer_is_not_named_for_a_reset(self):
        self.boot(2)
        self.start_load()
        self.wait_for_items(0, 1)
        with paused([self.pids[1]]):
            for connection in self.connections(1, 0):
                self.drop(1, connection, "reject with tcp reset")
            time.sleep(PAST_THE_TIMEOUT_S)
        self.wait_for_items(0, 1)
        self.assert_finishes()


class DeadPath(Hosts):
    def test_three_cost_nobody(self):
        pairs = [(0, 1), (0, 2), (3, 4)]
        self.boot(6)
        self.start_load()
        for pair in pairs:
            self.cut(*pair)
        self.wait_for_detours(5, pairs)
        self.assertIn("h0 reaches h1, h2 only through other hosts", self.status(5))
        time.sleep(PAST_THE_TIMEOUT_S)
        self.assert_finishes()

    def test_is_used_again_once_it_heals(self):
        self.boot(3)
        self.start_load()
        self.cut(0, 1)
        self.wait_for_detours(2, [(0, 1)])
        self.heal(0, 1)
        self.wait_for_detours(2, [])
        self.wait_for_items(0, 1)
        self.assert_finishes()

    def test_one_that_loses_only_large_packets_costs_nobody(self):
        self.boot(3)
        self.start_load()
        self.cut(0, 1, "meta length gt 1000")
        self.wait_for_detours(2, [(0, 1)])
        time.sleep(PAST_THE_TIMEOUT_S)
        self.assert_finishes()

    def test_nor_do_most_of_one_hosts_paths_if_they_are_such(self):
        self.boot(7)
        self.start_load()
        for other in range(1, 6):
            self.cut(0, other, "meta length gt 1000")
        self.wait_for_detours(6, [(0, other) for other in range(1, 6)])
        time.sleep(PAST_THE_TIMEOUT_S)
        self.assert_finishes()

    def test_such_a_one_waits_for_its_only_third_to_wake(self):
        self.boot(3)
        self.start_load()
        with paused([self.launchers[2].pid]):
            self.cut(0, 1, "meta length gt 1000")
            time.sleep(3 * TIMEOUT_S + 2)
        self.wait_for_detours(2, [(0, 1)])
        self.assert_finishes()


class SlowNetwork(Hosts):
    def test_a_dead_path_is_bridged(self):
        if not os.access("/dev/net/tun", os.W_OK):
            programs.skip_case(self, "this needs /dev/net/tun")
        switch = SlowSwitch(round_trip_s=0.4)
        self.boot(3, switch)
        self.addCleanup(switch.close)
        switch.start()
        self.start_load()
        self.cut(0, 1)
        self.assert_finishes()


class Start(Hosts):
    def test_dead_pairs_keep_nobody_out(self):
        self.boot(4)
        self.cut(1, 2)
        self.cut(2, 3, "meta l4proto tcp", "reject with tcp reset")
        self.start_load()
        self.wait_for_detours(0, [(1, 2), (2, 3)])
        time.sleep(PAST_THE_TIMEOUT_S)
        self.assert_finishes()


class Third(Hosts):
    """At first only host 2 can bridge the path between hosts 0 and 1. Later host 3 can too."""

    def setUp(self):
        self.boot(4)
        self.start_load()
        port = re.search(rf":(\d+) .*pid={self.pids[1]},", self.on(1, "ss -tlnpH"))[1]
        other_port = re.search(rf":(\d+) .*pid={self.pids[0]},", self.on(0, "ss -tlnpH"))[1]
        for host, own_port in ((0, other_port), (1, port)):
            self.on(host, "nft add chain ip faults calls "
                          '"{ type filter hook input priority 1; }" && '
                          f"nft add rule ip faults calls ip saddr {address_of(3)} "
                          f"tcp dport {own_port} tcp flags == syn drop")
        self.cut(0, 1)
        self.wait_for_detours(2, [(0, 1)])

    def open_host_3(self):
        for host in (0, 1):
            self.on(host, "nft flush chain ip faults calls")

    def test_one_that_is_paused_is_changed(self):
        self.open_host_3()
        with paused([self.launchers[2].pid]):
            time.sleep(PAST_THE_TIMEOUT_S)
            self.load.order("stop")
            programs.wait_until(lambda: not programs.is_alive(self.pids[0]), "the epoch is done")
        self.assert_finishes()

    def test_nobody_is_named_while_only_a_paused_one_could_bridge(self):
        with paused([self.launchers[2].pid]):
            time.sleep(2 * PAST_THE_TIMEOUT_S)
        self.assert_finishes()

    def test_one_that_is_killed_is_named_alone(self):
        self.open_host_3()
        for pid in (self.launchers[2].pid, self.pids[2]):
            os.kill(pid, signal.SIGKILL)
        for host in (0, 1, 3):
            result = programs.finish(self.launchers[host])
            self.assertRegex(result.stdout + result.stderr, r"lost rank 2 \(on h2\)")


if __name__ == "__main__":
    if "HAS_OWN_NETWORK" not in os.environ:
        enter_own_network()
    unittest.main()
