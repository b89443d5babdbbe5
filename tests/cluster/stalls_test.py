"""A link whose retries have no fair chance only delays (P5), for longer than a deaf one would."""

import contextlib
import os
import pathlib
import re
import time
import unittest

import hot_target
import programs
from jam_test import CUT, HEAL, enter_own_network, paused, shell

FIRST_PORT = 9100


@contextlib.contextmanager
def dropping(table, *matches, hook="input"):
    shell(f"nft 'add table inet {table}; "
          f"add chain inet {table} arrivals {{ type filter hook {hook} priority 0; }}; "
          + "".join(f"add rule inet {table} arrivals {match} drop; " for match in matches) + "'")
    try:
        yield
    finally:
        shell(f"nft delete table inet {table}")


def kernels_count(name):
    names, values = map(str.split, pathlib.Path("/proc/net/netstat").read_text().splitlines()[:2])
    return int(values[names.index(name)])


class Hosts(unittest.TestCase):
    """Launchers with a process each. That of host N listens at FIRST_PORT + N."""

    def start_job(self, hosts, timeout_s, wrapper=()):
        shell("ip link set lo up mtu 1500 gso_max_segs 1")
        meeting = pathlib.Path(programs.temporary_folder(self))
        variables = {"MEETING_DIR": str(meeting), "RELAY_SECRET": os.urandom(16).hex(),
                     "RELAY_HOPS": "1", "RELAY_PACKING": "off", "RELAY_COMMANDS_DIFFER": "1"}
        variables |= programs.new_job()
        self.launchers = [self.enterContext(programs.started(
            [*wrapper, programs.program("relay"), "run", "-n", "1", "--nodes", hosts,
             "--node-rank", host, "--rendezvous", "127.0.0.1:7000", "--timeout", timeout_s,
             "env", f"RELAY_PORT_RANGE={FIRST_PORT + host}-{FIRST_PORT + host}",
             programs.program("cluster-client"), "Memory.HotTargetFallsBehind"], variables))
            for host in range(hosts)]
        self.load = hot_target.Load(self.launchers[0], hosts, meeting)
        self.pids = self.load.hear("pid")

    def start_load(self):
        self.load.order("start")
        self.load.hear("bound")

    def packets(self, sender, receiver):
        """Matches those of the links that now stand between these two ranks."""
        caller, callee = sorted((sender, receiver))
        ports = re.findall(rf":(\d+) +\S+:{FIRST_PORT + callee} .*pid={self.pids[caller]},",
                           shell("ss -tnpH state established"))
        self.assertTrue(ports)
        return f"tcp {'sport' if sender == caller else 'dport'} {{ {', '.join(ports)} }}"

    def assert_finishes(self):
        self.load.order("stop")
        for launcher in self.launchers:
            result = programs.finish(launcher)
            self.assertEqual(result.returncode, 0, result.stdout + result.stderr)


class Congestion(Hosts):
    """The link from rank 1 to rank 2 starves, while one of rank 3's loses much and gets on."""

    # At this timeout, a link that is deaf is found after 13 s.
    TIMEOUT_S = 4
    CONGESTION_S = 20

    def setUp(self):
        self.start_job(4, self.TIMEOUT_S)
        self.start_load()

    def congestion_at(self, rank):
        return dropping("lossy", f"{self.packets(3, rank)} meta length gt 1000 numgen inc mod 5 0")

    def starvation(self):
        return dropping("starved", f"{self.packets(1, 2)} meta length gt 1000")

    def assert_only_delays_at(self, rank):
        with self.congestion_at(rank), self.starvation():
            time.sleep(self.CONGESTION_S)
        self.assert_finishes()

    def test_at_the_senders_host(self):
        self.assert_only_delays_at(1)

    def test_at_the_receivers_host(self):
        self.assert_only_delays_at(2)

    def test_hides_a_deaf_link_only_while_it_lasts(self):
        with self.starvation():
            with self.congestion_at(2):
                time.sleep(self.TIMEOUT_S)
            result = programs.finish(self.launchers[0])
        self.assertRegex(result.stdout + result.stderr,
                         "the connection between rank [12] and rank [12] broke")


class ShortCutsOnAnOldKernel(Hosts):
    """Each retry of a link falls into a cut. To be sure of that, they are dropped in between too."""

    def test_only_delay(self):
        # The link retries after 14 and 27 s, and would be deaf after 30 s.
        self.start_job(2, timeout_s=14, wrapper=[programs.program("launcher-as-linux-4-18")])
        self.start_load()
        with dropping("deaf", self.packets(0, 1), self.packets(1, 0)):
            end = time.monotonic() + 36
            while time.monotonic() < end:
                shell(f"{CUT} && sleep 0.8 && {HEAL} && sleep 1.1")
        self.assert_finishes()


class PacketsThatCannotLeave(Hosts):
    def test_have_no_paused_host_named_where_agents_cannot_sign(self):
        # Linux then gives up after two tries. Behind a full queue, its usual 15 take only 8 s.
        shell("echo 2 >/proc/sys/net/ipv4/tcp_retries2")
        self.start_job(2, timeout_s=15, wrapper=[programs.program("hostile-no-signing")])

        with paused([self.launchers[1].pid, self.pids[1]]):
            with dropping("stuck", "meta l4proto tcp", hook="output"):
                programs.wait_until(lambda: kernels_count("TCPAbortOnTimeout") > 0,
                                    "the kernel gives up a connection")
            time.sleep(20)
        self.start_load()
        self.assert_finishes()


class DroppedHello(Hosts):
    # The handshake's packets are smaller.
    HELLO = f"tcp dport {FIRST_PORT + 1} meta length gt 110"

    def test_has_the_host_named_before_the_connection_is_deaf(self):
        self.start_job(2, timeout_s=2)
        with dropping("hellos", self.HELLO):
            self.load.order("start")
            doublings = 0
            while self.launchers[0].poll() is None:
                seen = re.findall(r" backoff:(\d+)", shell(f"ss -tniH dport = :{FIRST_PORT + 1}"))
                doublings = max([doublings, *map(int, seen)])
                time.sleep(0.2)
        result = programs.finish(self.launchers[0])
        self.assertIn("lost rank", result.stdout + result.stderr)
        self.assertIn(doublings, range(1, 6))

    def test_on_some_connections_only_delays(self):
        self.start_job(2, timeout_s=6)
        with contextlib.ExitStack() as faults:
            with paused([self.pids[1]]):
                self.load.order("start")
                programs.wait_until(
                    lambda: shell(f"ss -tnH state established dport = :{FIRST_PORT + 1}"),
                    "rank 0 calls")
                faults.enter_context(dropping("hellos", f"{self.packets(0, 1)} {self.HELLO}"))
            time.sleep(10)
        self.assert_finishes()


if __name__ == "__main__":
    if "HAS_OWN_NETWORK" not in os.environ:
        enter_own_network()
    unittest.main()
