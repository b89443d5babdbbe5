"""Agents sign their packets where they can, and start all the same where they can't."""

import contextlib
import os
import random
import signal
import socket
import struct
import subprocess
import sys
import threading
import time
import unittest

from programs import can_sign, new_job, program, reserve_port, skip_case, skip_script, wait_until
from victims import SECRET, VictimTest, as_node, listeners_of

TIMEOUT_S = 3
LOOPBACK = socket.inet_aton("127.0.0.1")
FIN, SYN, RST, ACK = 1, 2, 4, 16
# Lets the forger's packets through the firewall.
MARK = 1
OWN_NETWORK = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]


def nft(commands):
    subprocess.run(["nft", commands], check=True)


def filter_input(rule):
    nft("add table ip t; add chain ip t c { type filter hook input priority 0; }; "
        f"add rule ip t c {rule}")


class Pair(VictimTest):
    def start_job(self, *prefixes, timeout_s=TIMEOUT_S, **environment):
        port = reserve_port(self)
        self.job = self.start(
            *([*prefix, *as_node(node, port, 2, 1), *self.victim("epochs")]
              for node, prefix in enumerate(prefixes or ([], []))),
            RELAY_SECRET=SECRET, RELAY_TIMEOUT_S=str(timeout_s), **new_job(), **environment)
        self.job.wait_for("verified", 2)
        self.agents = [launcher.pid for launcher in self.job.launchers]

    def assert_unharmed(self):
        self.assertEqual(self.job.details("failed"), {})
        self.job.wait_for("verified", 2, since=len(self.job.events))
        self.assert_ends_well(self.job, 2)
        self.assertEqual(self.job.details("failed"), {})


class StartsAnyway(Pair):
    def test_if_only_one_kernel_can_sign(self):
        self.start_job([], [program("hostile-no-signing")])
        listeners_of(self.agents[1:], 2)
        self.assert_unharmed()

    def test_if_one_only_pretends_to(self):
        self.start_job([], [program("hostile-no-signing"), "--pretend"])
        listeners_of(self.agents[1:], 2)
        self.assert_unharmed()

    def start_in_range(self, last_port):
        def on_a_host_of_its_own():
            ip = "127." + ".".join(str(random.randrange(1, 255)) for _ in range(3))
            return ["env", f"RELAY_LISTEN_ADDRESS={ip}"]

        self.start_job(on_a_host_of_its_own(), on_a_host_of_its_own(),
                       RELAY_PORT_RANGE=f"21100-{last_port}")

    def test_if_the_range_has_no_port_to_spare(self):
        self.start_in_range(21101)
        self.assert_unharmed()

    def start_on_one_host(self, ports, options, rendezvous_port=21099, prefixes=([], [])):
        """Two launchers with a process each, in a range of that many ports from 21100."""
        ip = "127." + ".".join(str(random.randrange(1, 255)) for _ in range(3))
        self.job = self.start(
            *([*prefix, program("relay"), "run", "-n", "1", "--nodes", "2", "--node-rank", str(node),
               "--rendezvous", f"{ip}:{rendezvous_port}", *options, *self.victim("epochs")]
              for node, prefix in enumerate(prefixes)),
            RELAY_SECRET=SECRET, RELAY_LISTEN_ADDRESS=ip, RELAY_PORT_RANGE=f"21100-{21099 + ports}",
            **new_job())
        self.job.wait_for("verified", 2)

    def test_if_the_rendezvous_takes_the_port_to_spare(self):
        self.start_on_one_host(6, [], rendezvous_port=21100)
        self.assert_unharmed()

    def test_if_a_neighbours_spares_do(self):
        self.start_on_one_host(8, ["--spares", "2"])
        self.assert_unharmed()
        self.assertNotIn("no free port", self.job.story())

    def test_if_a_neighbour_on_other_cores_does(self):
        cores = sorted(os.sched_getaffinity(0))
        pinned = [["taskset", "-c", str(core)] for core in (cores[0], cores[-1])]
        self.start_on_one_host(4, [], prefixes=pinned)
        self.assert_unharmed()

    def test_if_a_neighbour_with_another_host_name_does(self):
        if subprocess.run(["unshare", "--uts", "true"], stderr=subprocess.DEVNULL).returncode != 0:
            self.skipTest("it needs host names of its own")
        named = [["unshare", "--uts", "sh", "-c", 'hostname $0 && exec "$@"', name]
                 for name in ("first", "second")]
        self.start_on_one_host(4, [], prefixes=named)
        self.assert_unharmed()

    def test_and_signs_within_a_range_that_has(self):
        self.start_in_range(21109)
        listeners_of(self.agents[1:], 2, signed=1)
        for address in listeners_of(self.agents[1:], 2 + can_sign()):
            self.assertTrue(isinstance(address, str) or 21100 <= address[1] <= 21109, address)
        self.assert_unharmed()


class Wire:
    """Sees every TCP packet, and sends what it likes. `react` gets each of those that it sees."""

    def __init__(self, react):
        self._react = react
        self._is_open = True
        self._tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x0800))
        self._tap.settimeout(0.1)
        self._pen = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_TCP)
        self._pen.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, MARK)
        self._pen.setsockopt(socket.IPPROTO_IP, socket.IP_TTL, 7)
        self._thread = threading.Thread(target=self._watch)
        self._thread.start()

    def close(self):
        self._is_open = False
        self._thread.join()
        self._tap.close()
        self._pen.close()

    def send(self, segment):
        segment = segment[:16] + bytes(2) + segment[18:]
        covered = LOOPBACK * 2 + struct.pack("!HH", 6, len(segment)) + segment
        total = sum(struct.unpack(f"!{len(covered) // 2}H", covered))
        self._pen.sendto(segment[:16] + struct.pack("!H", -total % 65535) + segment[18:],
                         ("127.0.0.1", 0))

    def answer(self, segment, flags):
        """With the numbers that its sender expects."""
        own, other, sent, expected, words = struct.unpack("!HHIIB", segment[:13])
        length = max(len(segment) - words // 16 * 4, 1) if flags == ACK else 0
        taken = (sent + length) % 2**32
        self.send(struct.pack("!HHIIBBH4x", other, own, expected, taken, 0x50, flags, 65535))

    def _watch(self):
        while self._is_open:
            with contextlib.suppress(TimeoutError):
                packet = self._tap.recv(70000)
                if packet[9] == socket.IPPROTO_TCP and packet[8] != 7:
                    self._react(self, packet[20:])


def ends_of(segment):
    return struct.unpack("!HH", segment[:4])


def is_bare(segment):
    """A probe, or an acknowledgement without data."""
    return len(segment) == segment[12] // 16 * 4 and segment[13] == ACK


class ForgedPackets(Pair):
    def setUp(self):
        super().setUp()
        self.addCleanup(nft, "add table ip t; delete table ip t")

    def start_signed_job(self, **options):
        if not can_sign():
            skip_case(self, "this kernel can't sign")
        self.start_job(**options)
        time.sleep(0.5)

    def ports_of(self, agent):
        table = subprocess.check_output(["ss", "-Htnp", "state", "established"], text=True)
        return {int(row.split()[2].rpartition(":")[2])
                for row in table.splitlines() if f"pid={agent}," in row}

    def watch(self, react):
        wire = Wire(react)
        self.addCleanup(wire.close)
        return wire

    def test_closes_name_nobody_where_nothing_is_signed(self):
        self.start_job(*[[program("hostile-no-signing")]] * 2)
        [port] = (address[1] for address in listeners_of(self.agents[1:], 2)
                  if not isinstance(address, str))
        end = time.monotonic() + 2

        def close(wire, segment):
            if ends_of(segment)[0] == port and is_bare(segment) and time.monotonic() < end:
                wire.answer(segment, FIN | ACK)

        self.watch(close)
        time.sleep(3)
        self.assert_unharmed()

    def test_closes_and_resets_do_not_name_a_paused_host(self):
        self.start_signed_job()
        ports = self.ports_of(self.agents[0])

        def end_both_connections(wire, segment):
            if ends_of(segment)[0] in ports:
                wire.answer(segment, FIN | ACK if is_bare(segment) else RST)

        os.kill(self.agents[1], signal.SIGSTOP)
        self.watch(end_both_connections)
        time.sleep(TIMEOUT_S + 2)
        os.kill(self.agents[1], signal.SIGCONT)
        self.assert_unharmed()

    def assert_named_despite(self, forge):
        """The second host dies without a word, and `forge` answers each packet for it."""
        ports = self.ports_of(self.agents[1])
        is_dead = False
        recorded = {}

        def react(wire, segment):
            source, target = ends_of(segment)
            if not is_dead and source in ports and is_bare(segment):
                # A probe is one byte behind, and is no answer.
                best = recorded.get((source, target), segment)
                recorded[source, target] = max(best, segment, key=lambda seen: seen[4:12])
            elif is_dead and target in ports and not segment[13] & (SYN | RST):
                forge(wire, segment, recorded.get((target, source)))

        self.watch(react)
        # The survivor soon has nothing more to ask of a paused host, and only probes it.
        for pid in (self.agents[1], self.job.pids(2)[1]):
            os.kill(pid, signal.SIGSTOP)
        time.sleep(3)
        filter_input(f"meta mark != {MARK} drop")
        is_dead = True
        began = time.monotonic()
        self.job.launchers[1].kill()
        wait_until(lambda: 0 in self.job.details("failed") or
                   time.monotonic() > began + 4 * TIMEOUT_S + 8, "it is time")
        self.assertRegex(self.job.details("failed").get(0, "nothing"), r"^\[1,\] .*did not answer")

    def test_acknowledgements_do_not_keep_the_dead_alive(self):
        self.start_signed_job()
        self.assert_named_despite(lambda wire, segment, _: wire.answer(segment, ACK))

    def test_nor_do_its_own_if_they_are_sent_again(self):
        # With less, a ping would come before any probe.
        self.start_signed_job(timeout_s=2 * TIMEOUT_S)
        self.assert_named_despite(lambda wire, _, recorded: recorded and wire.send(recorded))

    def test_a_job_starts_where_signatures_are_stripped(self):
        filter_input("reset tcp option 19")
        self.start_job()
        self.assert_unharmed()


if __name__ == "__main__":
    if sys.argv[1:] != ["StartsAnyway"] and "HAS_OWN_NETWORK" not in os.environ:
        if subprocess.run([*OWN_NETWORK, "nft", "flush ruleset"], check=False).returncode != 0:
            skip_script("this needs root and nft")
        os.execvpe(OWN_NETWORK[0], [*OWN_NETWORK, sys.executable, "-B", *sys.argv],
                   {**os.environ, "HAS_OWN_NETWORK": "1"})
    unittest.main()
