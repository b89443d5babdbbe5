"""Cuts that heal within the timeout only delay (P5), whatever they do to one connection's retries.

So does a connection that stays deaf. If no connection between two hosts carries items, one is named.
"""

import os
import pathlib
import re
import socket
import subprocess
import time
import unittest

import hot_target
import programs
from jam_test import CUT, HEAL, enter_own_network, paused, shell


def can_limit_back_off():
    tcp_rto_max_ms = 44
    with socket.socket() as probe:
        try:
            return probe.getsockopt(socket.IPPROTO_TCP, tcp_rto_max_ms) > 0
        except OSError:
            return False


class TwoHosts(unittest.TestCase):
    """Two launchers with a process each, in the middle of an epoch."""

    def start_load(self, timeout_s, flags=()):
        self.start_job(timeout_s, flags)
        self.load.order("start")
        self.load.hear("bound")
        time.sleep(1)

    def start_job(self, timeout_s, flags=()):
        shell("ip link set lo up")
        meeting = pathlib.Path(programs.temporary_folder(self))
        variables = {"MEETING_DIR": str(meeting), "RELAY_SECRET": os.urandom(16).hex()}
        variables |= programs.new_job()
        self.launchers = [self.enterContext(programs.started(
            [programs.program("relay"), "run", "-n", "1", "--nodes", "2", "--node-rank", str(node),
             "--rendezvous", "127.0.0.1:7000", "--timeout", str(timeout_s), *flags,
             programs.program("cluster-client"), "Memory.HotTargetFallsBehind"], variables))
            for node in range(2)]
        self.load = hot_target.Load(self.launchers[0], 2, meeting)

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
        self.start_load(timeout_s=10)
        self.deafen_links()
        for _ in range(4):
            time.sleep(2.25)
            shell(CUT)
            time.sleep(4)
            shell(HEAL)
        shell("nft delete table inet deaf")
        self.assert_finishes()


class CutsThatNoAgentSees(TwoHosts):
    """To a link these are like retries that are dropped while the launchers hear each other."""

    def test_beside_paused_agents(self):
        self.start_load(timeout_s=2)
        with paused([launcher.pid for launcher in self.launchers]):
            self.deafen_links()
            time.sleep(16)
            shell("nft delete table inet deaf")
            # Older kernels retry after 27 s.
            time.sleep(2 if can_limit_back_off() else 14)
        self.assert_finishes()

    def test_under_a_shorter_pause_limit(self):
        """Each cut catches an agent's answer, and lets bare acknowledgements through first."""
        self.start_load(timeout_s=30, flags=["--pause-limit", "2"])
        for cut_s in (3.2, 3.5, 2.9):
            with paused([self.launchers[1].pid]):
                time.sleep(0.3)
                shell("nft add table inet bare && "
                      "nft add chain inet bare arrivals '{ type filter hook input priority 0; }' && "
                      f"nft add rule inet bare arrivals meta length gt 80 drop && {CUT}")
            time.sleep(cut_s)
            shell(f"{HEAL} && sleep 0.5 && nft delete table inet bare")
            time.sleep(4)
        self.assert_finishes()

    def test_short_ones(self):
        if not can_limit_back_off():
            programs.skip_script("this needs Linux 6.15")
        # Left to itself Linux would retry after 7.5, 14 and 27 s, and the link be deaf at the last.
        self.start_load(timeout_s=10)
        for deaf_s in (16, 9):
            self.deafen_links()
            time.sleep(deaf_s)
            shell("nft delete table inet deaf")
            time.sleep(3)
        self.assert_finishes()


class LateHandshake(TwoHosts):
    def test_leaves_no_link_that_retries_slowly(self):
        self.start_job(timeout_s=20)
        self.load.hear("pid")
        ports = ", ".join(set(re.findall(r":(\d+)", shell("ss -tnH state established"))))
        rule = f"nft add rule inet late arrivals tcp sport != '{{ {ports} }}'"
        shell("nft add table inet late && "
              "nft add chain inet late arrivals '{ type filter hook input priority 0; }' && "
              f"{rule} tcp flags == ack drop")
        self.load.order("start")
        while len(shell("ss -tnH state syn-recv").splitlines()) < 2:
            time.sleep(0.05)
        # A fresh call would have a true estimate.
        shell(f"{rule} tcp flags == syn drop")
        time.sleep(4)
        # So would one that had carried items.
        no_items = f"nft flush chain inet late arrivals && {rule} meta length gt 600 drop"
        shell(f"{no_items} && {rule} tcp flags == syn drop")
        while shell("ss -tnH state syn-recv"):
            time.sleep(0.05)
        shell(no_items)
        self.load.hear("bound")
        round_trips_ms = re.findall(r"\brtt:(\d+)", shell("ss -tniH state established"))
        shell("nft delete table inet late")
        self.assertLess(max(map(int, round_trips_ms)), 2000)
        self.assert_finishes()


class AwaitedVerdict(unittest.TestCase):
    def test_is_no_pause(self):
        shell("ip link set lo up")
        variables = {"RELAY_SECRET": os.urandom(16).hex(), "CUT": CUT, "HEAL": f"sleep 15; {HEAL}"}
        variables |= programs.new_job()
        launchers = [self.enterContext(programs.started(
            [programs.program("relay"), "run", "-n", "2", "--nodes", "2", "--node-rank", str(node),
             "--rendezvous", "127.0.0.1:7000", "--timeout", "60", "--pause-limit", "10",
             programs.program("cluster-client"), "DeafLinks.AbortDuringACut"], variables))
            for node in range(2)]
        for launcher in launchers:
            result = programs.finish(launcher)
            self.assertIn("failed: aborted, 0 named", result.stdout, result.stderr)
            self.assertNotIn("Failure", result.stdout + result.stderr)


class HandlerUnderACap(unittest.TestCase):
    def test_waits_for_its_link(self):
        self.run_through_a_cut("OverflowStop.ACutLinkOnlyDelays")

    def test_a_walk_waits_for_any_link(self):
        self.run_through_a_cut("OverflowStop.ACutLinkThatIsOnNoTrailOnlyDelays")

    def test_also_if_the_packets_cannot_leave(self):
        self.run_through_a_cut("OverflowStop.ACutLinkThatIsOnNoTrailOnlyDelays", hook="output")

    def run_through_a_cut(self, scenario, hook="input"):
        shell("ip link set lo up && nft add table inet deaf && "
              f"nft add chain inet deaf arrivals '{{ type filter hook {hook} priority 0; }}'")
        # The process of host N listens at port 9100 + N. New calls still get through.
        cut = ("for port in $(ss -tnpH state established | "
               "grep pid=$PPID, | grep -oP '127.0.0.1:\\K\\d+(?= +127.0.0.1:9102)'); do "
               "nft add rule inet deaf arrivals tcp sport $port drop; done; "
               "nft list ruleset | grep -q drop")
        variables = {"RELAY_SECRET": os.urandom(16).hex(), "RELAY_HOPS": "1", "CUT": cut,
                     "HEAL": "nft flush ruleset", "RELAY_COMMANDS_DIFFER": "1"}
        variables |= programs.new_job()
        launchers = [self.enterContext(programs.started(
            [programs.program("relay"), "run", "-n", "1", "--nodes", "3", "--node-rank", str(node),
             "--rendezvous", "127.0.0.1:7000", "--timeout", "60",
             "env", f"RELAY_PORT_RANGE={9100 + node}-{9100 + node}",
             programs.program("cluster-client"), scenario], variables))
            for node in range(3)]
        for launcher in launchers:
            result = programs.finish(launcher)
            self.assertEqual(result.returncode, 0, result.stdout + result.stderr)


class RefusedFabric(TwoHosts):
    """For UCX, whose own calls go to ports that open only with a conveyor."""

    def test_only_delays(self):
        self.start_job(timeout_s=30)
        self.load.hear("pid")
        ports = {re.search(r":(\d+) ", line)[1] for line in shell("ss -tlnH").splitlines()}
        shell("nft add table inet wall && "
              "nft add chain inet wall arrivals '{ type filter hook input priority 0; }' && "
              f"nft add rule inet wall arrivals tcp dport != '{{ {', '.join(ports)} }}' "
              "'tcp flags & (syn | ack) == syn' reject with tcp reset")
        self.load.order("start")
        time.sleep(4)
        shell("nft delete table inet wall")
        self.assert_finishes()


class LargePacketsLost(unittest.TestCase):
    """No large packet arrives anywhere, while the launchers hear each other."""

    def run_job(self, hosts, scenario):
        """Returns each host's lines."""
        shell("ip link set lo up")
        variables = {"RELAY_SECRET": os.urandom(16).hex(), "RELAY_HOPS": "1"}
        variables |= programs.new_job()
        launchers = [self.enterContext(programs.started(
            [programs.program("relay"), "run", "-n", "1", "--nodes", str(hosts),
             "--node-rank", str(node), "--rendezvous", "127.0.0.1:7000", "--timeout", "2",
             programs.program("cluster-client"), f"DeafLinks.{scenario}"], variables))
            for node in range(hosts)]
        children = pathlib.Path(f"/proc/{launchers[-1].pid}/task/{launchers[-1].pid}/children")
        ports = []
        while not ports and launchers[-1].poll() is None:
            time.sleep(0.1)
            ports = [re.search(r":(\d+) ", line)[1] for line in shell("ss -tlnpH").splitlines()
                     if "cluster-client" in line
                     and any(f"pid={pid}," in line for pid in children.read_text().split())]
        shell("nft flush ruleset && nft add table inet small && "
              "nft add chain inet small arrivals '{ type filter hook input priority 0; }' && "
              "nft add rule inet small arrivals meta length gt 1200 drop")
        return [programs.finish(launcher).stdout.splitlines() for launcher in launchers]

    def assert_only_the_last_goes(self, lines):
        for survivors_lines in lines[:-1]:
            self.assertEqual(survivors_lines,
                             ["failed: broken_link, 0 named", "failed: lost, 1 named", "went on"])
        self.assertIn("failed: excluded, 1 named", lines[-1])
        self.assertNotIn("went on", lines[-1])


class DeadFabric(LargePacketsLost):
    def test_costs_one_end(self):
        self.assert_only_the_last_goes(self.run_job(2, "AllToAll"))


class FabricPortDown(LargePacketsLost):
    """UCX lists only the ports that are up, and each conveyor asks it anew."""

    def run_with_ports(self, scenario):
        shell("ip link set lo up && ip link add others type veth peer name others-switch && "
              "ip link add last type veth peer name last-switch")
        self.addCleanup(shell, "ip link del others && ip link del last")
        for number, port in enumerate(("others", "last"), 1):
            shell(f"ip address add 10.9.{number}.1/24 dev {port} && "
                  f"ip link set {port}-switch up && ip link set {port} up")
        while shell("ip -o link show").count("state UP") < 4:
            time.sleep(0.1)
        variables = {"RELAY_SECRET": os.urandom(16).hex(), "RELAY_COMMANDS_DIFFER": "1"}
        variables |= programs.new_job()
        # UCX reads the names of the interfaces in /sys.
        own_sys = ["unshare", "--mount", "sh", "-c", 'mount -t sysfs sysfs /sys && exec "$@"', "-"]
        if subprocess.run([*own_sys, "true"], check=False).returncode != 0:
            self.skipTest("this needs a mount of its own on /sys")
        launchers = [self.enterContext(programs.started(
            [*own_sys, programs.program("relay"), "run", "-n", "1", "--nodes", "3",
             "--node-rank", str(node), "--rendezvous", "127.0.0.1:7000", "--timeout", "4",
             programs.program("cluster-client"), f"DeafLinks.{scenario}"],
            {**variables, "UCX_NET_DEVICES": port}))
            for node, port in enumerate(("others", "others", "last"))]
        results = [programs.finish(launcher) for launcher in launchers]
        self.assertIn("no device with a port that is up", results[-1].stderr)
        return [result.stdout.splitlines() for result in results]

    def test_for_a_moment_only_delays(self):
        self.assertEqual(self.run_with_ports("PortFlaps"), 3 * [["went on"]])

    def test_for_good_costs_only_its_host(self):
        self.assert_only_the_last_goes(self.run_with_ports("PortStaysDown"))


class FaultFromTheStart(unittest.TestCase):
    def run_job(self, hosts, scenario, dropped):
        """Returns each host's lines. The process of host N listens at port 9100 + N."""
        shell("ip link set lo up mtu 1500 gso_max_segs 1 && nft add table inet small && "
              "nft add chain inet small arrivals '{ type filter hook input priority 0; }' && "
              f"nft add rule inet small arrivals {dropped} drop")
        self.addCleanup(shell, "nft flush ruleset")
        variables = {"RELAY_SECRET": os.urandom(16).hex(), "RELAY_HOPS": "1",
                     "RELAY_COMMANDS_DIFFER": "1"}
        variables |= programs.new_job()
        launchers = [self.enterContext(programs.started(
            [programs.program("relay"), "run", "-n", "1", "--nodes", str(hosts),
             "--node-rank", str(node), "--rendezvous", "127.0.0.1:7000", "--timeout", "2",
             "env", f"RELAY_PORT_RANGE={9100 + node}-{9100 + node}",
             programs.program("cluster-client"), f"DeafLinks.{scenario}"], variables))
            for node in range(hosts)]
        return [programs.finish(launcher).stdout.splitlines() for launcher in launchers]

    def test_calls_that_connect_and_hear_nothing(self):
        lines = self.run_job(3, "AllToAll", "tcp sport 9102 meta length gt 70")
        self.assertEqual(lines[:2], 2 * [["failed: lost, 1 named", "went on"]])
        self.assertNotIn("went on", lines[2])

    def test_a_limit_just_under_the_full_size(self):
        lines = self.run_job(2, "MiddlingPacketsFirst", "meta length gt 1400")
        self.assertEqual(lines[0], ["failed: lost, 1 named", "went on"])
        self.assertIn("failed: excluded, 1 named", lines[1])
        self.assertNotIn("went on", lines[1])

    def test_a_limit_that_no_full_packet_meets(self):
        lines = self.run_job(2, "NoPacketIsFull", "meta length gt 1200")
        self.assertEqual(lines[0], ["failed: lost, 1 named", "went on"])


class DeafLink(TwoHosts):
    def test_is_replaced(self):
        self.start_load(timeout_s=6)
        self.deafen_links()
        self.assert_finishes()


if __name__ == "__main__":
    if "HAS_OWN_NETWORK" not in os.environ:
        enter_own_network()
    unittest.main()
