"""A pause, or a cut that heals within the timeout, only delays (P5), even in a jammed conveyor.

If a receiver's kernel dropped packets for want of memory, their sender would retransmit ever more
rarely, and Linux gives such a connection up after twice the longest interval between retries. So
nothing is sent without credit, and the kernel must take all that has been granted.
"""

import collections
import contextlib
import os
import pathlib
import re
import signal
import subprocess
import sys
import time
import unittest

import hot_target
import programs

PROCESSES = 12
TIMEOUT_S = 10
JAM_S = 6
CUT_S = 6
# Linux retries a silent peer six times, 0.2 s apart, before it backs off.
PAUSE_S = 4

OWN_NETWORK = ["unshare", "--map-root-user", "--net"]
# With this setting a window shrinks whenever memory is short, and not only now and then.
SET_UP = "ip link set lo up mtu 1500 && echo 1 >/proc/sys/net/ipv4/tcp_shrink_window"
# These take more memory than the windows on offer allow for.
SMALL_PACKETS = "ip link set lo mtu 576 gso_max_segs 1"
CUT = ("nft add table inet cut && "
       "nft add chain inet cut arrivals '{ type filter hook input priority 0; policy drop; }'")
HEAL = "nft delete table inet cut"


def shell(command):
    return subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout


Connection = collections.namedtuple("Connection", "inode unread unacknowledged doublings")


def connections():
    """For each: the bytes in its two queues, and how often its wait has doubled."""
    def number(pattern, line):
        found = re.search(pattern, line)
        return int(found[1]) if found else 0

    return [Connection(str(number(r" ino:(\d+)", line)), *map(int, line.split()[:2]),
                       number(r" backoff:(\d+)", line))
            for line in shell("ss -teoniHO state established").splitlines()]


def packets_refused():
    """In this network, for want of memory or of a window, by the name of the kernel's counter."""
    names, values = (line.split() for line in
                     pathlib.Path("/proc/net/netstat").read_text().splitlines()[:2])
    return {name: int(value) for name, value in zip(names, values)
            if name in ("TCPRcvQDrop", "TCPZeroWindowDrop", "TCPOFODrop", "RcvPruned", "OfoPruned")
            and value != "0"}


@contextlib.contextmanager
def signalled(pids, before, after):
    for pid in pids:
        os.kill(pid, before)
    try:
        yield
    finally:
        for pid in pids:
            os.kill(pid, after)


def paused(pids):
    return signalled(pids, signal.SIGSTOP, signal.SIGCONT)


def resumed(pids):
    return signalled(pids, signal.SIGCONT, signal.SIGSTOP)


class Jam(unittest.TestCase):
    # None for the default, with which grants are large.
    SOCKET_BYTES = "128K"

    def start_load(self, processes, orders=(), **variables):
        """Each process is a node. Returns once all have their conveyors."""
        variables |= {"RELAY_HOPS": "1", "RELAY_PACKING": "off"}
        if self.SOCKET_BYTES:
            variables["RELAY_SOCKET_BYTES"] = self.SOCKET_BYTES
        load = self.enterContext(
            hot_target.started(processes, processes, variables, orders=["start", *orders]))
        load.hear("bound")
        return load

    def watch(self, seconds):
        """Lets the time pass, in which no connection may back off."""
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            time.sleep(0.2)
            self.assertEqual([each for each in connections() if each.doublings], [])

    def assert_kernels_took_all(self):
        """It can't be known when the last packet leaves, but one that has no room never does."""
        programs.wait_until(lambda: not any(each.unacknowledged for each in connections()),
                            "all that was sent is acknowledged", patience_s=10, interval_s=0.05)
        self.assertEqual(packets_refused(), {})

    def assert_finishes(self, load):
        result = load.finish()
        self.assertEqual(result.returncode, 0, result.stdout + result.stderr)


class CutInAJam(Jam):
    def test_only_delays(self):
        shell(SET_UP)
        load = self.start_load(PROCESSES, RELAY_TIMEOUT_S=str(TIMEOUT_S))
        shell(SMALL_PACKETS)
        load.order("jam")
        self.watch(JAM_S)
        self.assert_kernels_took_all()
        shell(CUT)
        time.sleep(CUT_S)
        shell(HEAL)
        self.assert_finishes(load)


class CutAsAJamForms(Jam):
    """Nothing is in flight once a jam has formed. Here blocks are, and then nobody pulls them."""

    # More than any connection has under way without blocks.
    BLOCKS_BYTES = 2048

    def test_only_delays(self):
        shell(SET_UP)
        load = self.start_load(PROCESSES, RELAY_TIMEOUT_S=str(TIMEOUT_S))
        shell(SMALL_PACKETS)
        self.watch(JAM_S)
        shell(CUT)
        load.order("jam")
        time.sleep(CUT_S)
        held_up = [each for each in connections() if each.unacknowledged > self.BLOCKS_BYTES]
        shell(HEAL)
        time.sleep(JAM_S)
        self.assert_kernels_took_all()
        self.assert_finishes(load)
        print(len(held_up), "connections had blocks in flight during the cut")
        self.assertTrue(held_up, "no block was in flight, so nothing was tested")


class CutAsAJamFormsWithDefaultBuffers(CutAsAJamForms):
    SOCKET_BYTES = None


class LongJam(Jam):
    """If both ends of a connection dropped packets, each might discard the other's answers."""

    # Enough for a silent connection to be given up, with a timeout of 2 s.
    JAM_S = 18

    def test_breaks_no_connection(self):
        shell("ip link set lo up mtu 1500")
        load = self.start_load(16, RELAY_TIMEOUT_S="2")
        shell(SMALL_PACKETS)
        load.order("jam")
        self.watch(self.JAM_S)
        self.assert_kernels_took_all()
        self.assert_finishes(load)


class LongJamWithDefaultBuffers(LongJam):
    SOCKET_BYTES = None


class PauseInAJam(Jam):
    """A new connection is promised 64 KiB, which is more than a link has in the kernel here."""

    SOCKET_BYTES = "34K"
    MTU = 60000

    def test_no_connection_backs_off(self):
        shell(f"ip link set lo up mtu {self.MTU}")
        load = self.start_load(PROCESSES, orders=["jam"])
        with paused(load.hear("pid")[::2]):
            self.watch(PAUSE_S)
            self.assert_kernels_took_all()
        self.assert_finishes(load)


class PauseInAJamOnEthernet(PauseInAJam):
    MTU = 1500


class PauseInAJamWithDefaultBuffers(PauseInAJamOnEthernet):
    SOCKET_BYTES = None


class PauseWithGrants(Jam):
    """The hot target is paused after it has granted all that it will, and before that is sent."""

    SOCKET_BYTES = None
    PROCESSES = PROCESSES
    MEMORY_BYTES = "8M"
    PACKETS = "true"
    # One of its connections must come to hold more than this.
    LEAST_BYTES = 2048
    MOST_ROUNDS = 10

    def test_its_kernel_takes_all(self):
        # Otherwise a buffer that has been read quickly would happen to be large enough.
        shell(f"{SET_UP} && echo 0 >/proc/sys/net/ipv4/tcp_moderate_rcvbuf && {self.PACKETS}")
        load = self.start_load(self.PROCESSES, RELAY_MEMORY_BYTES=self.MEMORY_BYTES)
        target, *senders = load.hear("pid")
        self.watch(0.5)
        # A grant is as large as the backlog that was told, and a starved sender has none while the
        # target runs. So they only run in turn from here on, and each round leaves a backlog.
        with paused(senders):
            for _ in range(self.MOST_ROUNDS):
                held_bytes = self.pause_with_grants(target, senders)
                print("a connection of the paused target held", held_bytes)
                if held_bytes > self.LEAST_BYTES:
                    break
        self.assert_finishes(load)
        self.assertGreater(held_bytes, self.LEAST_BYTES, "too little was granted to test anything")

    def pause_with_grants(self, target, senders):
        time.sleep(0.5)
        with paused([target]), resumed(senders):
            self.watch(PAUSE_S)
            self.assert_kernels_took_all()
            inodes = programs.socket_inodes(target)
            return max(each.unread for each in connections() if each.inode in inodes)


class PauseWithGrantsInSmallBuffers(PauseWithGrants):
    SOCKET_BYTES = "34K"
    PACKETS = SMALL_PACKETS


class PauseWithALargeGrant(PauseWithGrants):
    PROCESSES = 2
    MEMORY_BYTES = "32M"
    # Linux's own size for a buffer.
    LEAST_BYTES = 128 << 10


class PauseWithALargeGrantInSmallPackets(PauseWithALargeGrant):
    PACKETS = SMALL_PACKETS


def enter_own_network():
    trial = [*OWN_NETWORK, "sh", "-c", f"{SET_UP} && {CUT}"]
    if subprocess.run(trial, check=False).returncode != 0:
        programs.skip_script("this needs a network namespace, nft, and Linux 6.5 or later")
    os.execvpe(OWN_NETWORK[0], [*OWN_NETWORK, sys.executable, "-B", *sys.argv],
               {**os.environ, "HAS_OWN_NETWORK": "1"})


if __name__ == "__main__":
    if "HAS_OWN_NETWORK" not in os.environ:
        enter_own_network()
    unittest.main()
