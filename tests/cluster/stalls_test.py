"""A link whose retries have no fair chance only delays (P5)."""

import contextlib
import ctypes
import os
import pathlib
import re
import signal
import socket
import time
import unittest

import hot_target
import programs
from cuts_test import can_limit_back_off
from jam_test import CUT, HEAL, enter_own_network, paused, shell

FIRST_PORT = 9100


@contextlib.contextmanager
def dropping(table, *matches, hook="input", verdict="drop"):
    shell(f"nft 'add table inet {table}; "
          f"add chain inet {table} arrivals {{ type filter hook {hook} priority 0; }}; "
          + "".join(f"add rule inet {table} arrivals {match} {verdict}; " for match in matches)
          + "'")
    try:
        yield
    finally:
        shell(f"nft delete table inet {table}")


def wait_for_a_match(table):
    """Of a rule with a counter."""
    programs.wait_until(lambda: "packets 0 " not in shell(f"nft list table inet {table}"),
                        "a packet is dropped", interval_s=0.1)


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

    TIMEOUT_S = 4

    def assert_only_delays_at(self, rank):
        self.start_job(4, self.TIMEOUT_S)
        self.start_load()
        with (dropping("lossy", f"{self.packets(3, rank)} meta length gt 1000 numgen inc mod 5 0"),
              dropping("starved", f"{self.packets(1, 2)} meta length gt 1000 counter")):
            wait_for_a_match("starved")
            time.sleep(5 * self.TIMEOUT_S)
            self.assert_finishes()

    def test_at_the_senders_host(self):
        self.assert_only_delays_at(1)

    def test_at_the_receivers_host(self):
        self.assert_only_delays_at(2)


class BadPort(Hosts):
    """No connection to the last process's port carries items, but those that it makes do."""

    TIMEOUT_S = 2

    def assert_only_delays(self, match, verdict="drop"):
        self.start_job(3, self.TIMEOUT_S)
        with dropping("small", f"{match} counter", verdict=verdict):
            self.start_load()
            wait_for_a_match("small")
            time.sleep(3 * self.TIMEOUT_S)
            self.assert_finishes()

    def test_that_sends_only_small_packets(self):
        self.assert_only_delays(f"tcp sport {FIRST_PORT + 2} meta length gt 1200")

    def test_that_takes_only_small_packets(self):
        self.assert_only_delays(f"tcp dport {FIRST_PORT + 2} meta length gt 1200")

    def test_that_passes_only_the_handshake(self):
        self.assert_only_delays(f"tcp sport {FIRST_PORT + 2} meta length gt 100")

    def test_that_is_reset_when_it_takes_a_large_packet(self):
        self.assert_only_delays(f"tcp dport {FIRST_PORT + 2} meta length gt 1000",
                                "reject with tcp reset")

    def test_that_is_reset_when_it_sends_a_large_packet(self):
        self.assert_only_delays(f"tcp sport {FIRST_PORT + 2} meta length gt 1000",
                                "reject with tcp reset")


class ShortCutsOnAnOldKernel(Hosts):
    """Each retry of a link falls into a cut. To be sure, they are dropped in between too."""

    def test_only_delay(self):
        # The link retries after 14 and 27 s.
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


class KeptCall(Hosts):
    """Host 1 is paused and has lost its connections. Only a signed call shows that it lives."""

    def setUp(self):
        if not programs.can_sign():
            programs.skip_case(self, "this needs a kernel that signs packets")

    @contextlib.contextmanager
    def kept_call(self):
        self.start_job(2, timeout_s=6)
        self.start_load()
        # On busy cores the first connections may be plain ones.
        end = time.monotonic() + programs.PATIENCE_S
        while len(agents := self.signed_connections()) != 2:
            self.assertLess(time.monotonic(), end, f"the agents' signed connections are {agents}")
            time.sleep(0.2)
        ports = {re.search(r":(\d+) ", line)[1] for line in agents}
        [self.port] = ports & set(re.findall(r":(\d+) ", shell("ss -tlnH")))
        with paused([self.launchers[1].pid, self.pids[1]]):
            shell("nft 'add table inet wall; "
                  "add chain inet wall arrivals { type filter hook input priority 0; }'")
            for line in agents:
                own, other = re.findall(r"127.0.0.1\]?:(\d+)", line)
                for ends in (f"sport {own} tcp dport {other}", f"sport {other} tcp dport {own}"):
                    shell(f"nft add rule inet wall arrivals tcp {ends} reject with tcp reset")
            self.addCleanup(shell, "nft delete table inet wall")
            programs.wait_until(self.bytes_with_the_callee, "a call waits", interval_s=0.1)
            yield

    def signed_connections(self):
        """Those of host 1's agent. Signed packets have no timestamps."""
        def is_signed(line):
            # One at a time, since ss can garble the lines that follow a key.
            own, other = re.findall(r"127.0.0.1\]?:(\d+)", line)
            details = shell(f"ss -tnioH state established sport = :{own} dport = :{other}")
            return " sack " in details and " ts sack " not in details

        return [line for line in shell("ss -tnpH state established").splitlines()
                if f"pid={self.launchers[1].pid}," in line and is_signed(line)]

    def bytes_with_the_callee(self):
        lines = shell(f"ss -tnpH state established sport = :{self.port}").splitlines()
        return sum(int(line.split()[0]) for line in lines if "pid=" not in line)

    def test_shows_life_for_as_long_as_it_takes_bytes(self):
        with self.kept_call():
            first = self.bytes_with_the_callee()
            programs.wait_until(lambda: self.bytes_with_the_callee() >= first + 2,
                                "it has taken more", interval_s=0.5)
        self.assert_finishes()

    def test_shows_none_by_answers_that_could_be_replays(self):
        """All that still comes from there is the same answer to each probe."""
        calls_and_bytes = "tcp flags & (syn | psh) != 0"
        with self.kept_call(), dropping("new", f"tcp dport {self.port} {calls_and_bytes}"):
            result = programs.finish(self.launchers[0], programs.PATIENCE_S)
        self.assertIn("lost rank 1", result.stdout + result.stderr)


class DroppedHello(Hosts):
    # The handshake's packets are smaller.
    HELLO = f"tcp dport {FIRST_PORT + 1} meta length gt 110"

    def test_has_the_host_named_before_the_connection_is_deaf(self):
        self.start_job(2, timeout_s=2)
        with dropping("hellos", f"{self.HELLO} counter"):
            self.load.order("start")
            doublings = 0
            while self.launchers[0].poll() is None:
                seen = re.findall(r" backoff:(\d+)", shell(f"ss -tniH dport = :{FIRST_PORT + 1}"))
                doublings = max([doublings, *map(int, seen)])
                time.sleep(0.2)
            dropped = int(re.search(r"packets (\d+)", shell("nft list table inet hellos"))[1])
        result = programs.finish(self.launchers[0])
        self.assertIn("lost rank", result.stdout + result.stderr)
        # A call is replaced soon after its first retry, so the looks may miss every one. The two
        # links' first tries are two packets.
        self.assertGreater(dropped, 2)
        self.assertLess(doublings, 6)

    def test_has_it_named_when_that_is_promised(self):
        # The timeout is long, so that a busy machine's delay can't be mistaken for a second one.
        timeout_s, promised_s, delay_s = 12, 14, 5
        self.start_job(2, timeout_s)
        with dropping("hellos", f"{self.HELLO} counter"):
            ordered_at = time.monotonic()
            self.load.order("start")
            programs.wait_until(lambda: "packets 0 " not in shell("nft list table inet hellos"),
                                "the first is dropped", interval_s=0.1)
            dropped_at = time.monotonic()
            programs.wait_until(lambda: not programs.is_alive(self.pids[0]), "rank 0 is told")
            told_at = time.monotonic()
        result = programs.finish(self.launchers[0])
        print(f"told after {told_at - dropped_at:.1f} s")
        self.assertIn("lost rank", result.stdout + result.stderr)
        self.assertGreater(told_at - ordered_at, timeout_s)
        self.assertLess(told_at - dropped_at, promised_s + delay_s)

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


def set_receive_buffers(test, pid, size):
    pidfd_getfd = 438
    with open(os.pidfd_open(pid)) as process:
        for number in re.findall(rf"pid={pid},fd=(\d+)", shell("ss -tnpH state established")):
            copy = ctypes.CDLL(None).syscall(pidfd_getfd, process.fileno(), int(number), 0)
            if copy < 0:
                programs.skip_case(test, "this needs pidfd_getfd")
            with socket.socket(fileno=copy) as theirs:
                theirs.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, size)


def sleeps_of(pid):
    status = pathlib.Path(f"/proc/{pid}/status").read_text()
    return int(re.search(r"^voluntary_ctxt_switches:\s+(\d+)", status, re.MULTILINE)[1])


class ShrunkWindow(Hosts):
    """A paused process's kernel drops bytes that it had offered room for, and closes its window."""

    def test_lost_retries_only_delay(self):
        self.lose_retries(contextlib.nullcontext())

    def test_so_they_do_while_the_sender_is_paused(self):
        self.lose_retries(paused([self.pids[1]]))

    def test_so_they_do_while_the_sender_computes(self):
        self.lose_retries(self.computing())

    @contextlib.contextmanager
    def computing(self):
        """Unlike in a pause, the sender's control thread runs, and could report its peer."""
        self.load.order("compute")
        yield
        self.load.withdraw("compute")

    def setUp(self):
        if not can_limit_back_off():
            programs.skip_case(self, "this needs Linux 6.15")
        self.start_job(2, timeout_s=20)
        self.start_load()
        receiver, sender = self.pids
        programs.wait_until(lambda: re.search(r" bytes_acked:\d{7}", self.senders_links()),
                            "the link is up to speed", interval_s=0.1)
        # The sender gathers credit, and spends it once the receiver is short of memory.
        with paused([sender]):
            programs.wait_until(lambda: programs.state_of(sender) == "T", "the sender has stopped")
            # The receiver sleeps after each turn, and grants only what it has pulled.
            enough = sleeps_of(receiver) + 300
            programs.wait_until(lambda: sleeps_of(receiver) > enough, "it has granted all it will")
            os.kill(receiver, signal.SIGSTOP)
            programs.wait_until(lambda: programs.state_of(receiver) == "T", "it has stopped")
            set_receive_buffers(self, receiver, 1)
        programs.wait_until(lambda: re.search(r" backoff:.* unacked:", self.senders_links()),
                            "the sender retries in vain", interval_s=0.1)

    def lose_retries(self, senders_state):
        """Until the sender's kernel has ended the connection."""
        before = kernels_count("TCPAbortOnTimeout")
        with senders_state, dropping("lossy", f"{self.packets(1, 0)} meta length gt 100"):
            programs.wait_until(lambda: kernels_count("TCPAbortOnTimeout") > before,
                                "the kernel gives up", interval_s=0.5)
        os.kill(self.pids[0], signal.SIGCONT)
        self.assert_finishes()

    @staticmethod
    def senders_links():
        return shell(f"ss -tniHO state established sport = :{FIRST_PORT + 1}")


if __name__ == "__main__":
    if "HAS_OWN_NETWORK" not in os.environ:
        enter_own_network()
    unittest.main()
