"""A pause, or a cut that heals within the timeout, only delays (P5), even in a jammed conveyor.

A receiver that is short of memory takes back some of its window. Its sender then retransmits, and
Linux gives such a connection up after a silence of twice the longest interval between retries.
"""

import os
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


def retransmitting():
    """For each such connection: its retries, and how often its wait has doubled."""
    def number(pattern, line):
        found = re.search(pattern, line)
        return int(found[1]) if found else 0

    return [(number(r" retrans:\d+/(\d+)", line), number(r" backoff:(\d+)", line))
            for line in shell("ss -toniHO").splitlines() if "timer:(on" in line]


class Jam(unittest.TestCase):
    def start_load(self, processes, orders=(), **variables):
        """Each process is a node. Returns once all have their conveyors."""
        variables |= {"RELAY_HOPS": "1", "RELAY_PACKING": "off"}
        load = self.enterContext(
            hot_target.started(processes, processes, variables, orders=["start", *orders]))
        load.hear("bound")
        return load

    def assert_finishes(self, load):
        result = load.finish()
        self.assertEqual(result.returncode, 0, result.stdout + result.stderr)


class CutInAJam(Jam):
    def test_only_delays(self):
        shell(SET_UP)
        load = self.start_load(PROCESSES, RELAY_SOCKET_BYTES="128K", RELAY_TIMEOUT_S=str(TIMEOUT_S))
        shell(SMALL_PACKETS)
        load.order("jam")
        time.sleep(JAM_S)
        connections = retransmitting()
        shell(CUT)
        time.sleep(CUT_S)
        shell(HEAL)
        self.assert_finishes(load)
        print(len(connections), "connections were retransmitting at the cut")
        self.assertTrue(connections, "no packet was dropped, so nothing was tested")


class LongJam(Jam):
    """If both ends of a connection drop packets, each may discard the other's answers."""

    # Enough for a silent connection to be given up, with a timeout of 2 s.
    JAM_S = 18

    def test_breaks_no_connection(self):
        shell("ip link set lo up mtu 1500")
        load = self.start_load(16, RELAY_SOCKET_BYTES="128K", RELAY_TIMEOUT_S="2")
        shell(SMALL_PACKETS)
        load.order("jam")
        time.sleep(self.JAM_S)
        self.assert_finishes(load)


class PauseInAJam(Jam):
    """A new connection is promised 64 KiB, so sockets that are smaller must drop packets."""

    # Linux grants a silent peer six retries without backing off.
    MANY_RETRIES = 12
    MTU = 60000

    def test_no_connection_backs_off(self):
        shell(f"ip link set lo up mtu {self.MTU}")
        load = self.start_load(PROCESSES, orders=["jam"], RELAY_SOCKET_BYTES="34K")
        sleepers = load.hear("pid")[::2]
        for sleeper in sleepers:
            os.kill(sleeper, signal.SIGSTOP)
        connections = self.wait_for_many_retries()
        for sleeper in sleepers:
            os.kill(sleeper, signal.SIGCONT)
        self.assert_finishes(load)
        self.assertTrue(connections, "no packet was dropped, so nothing was tested")
        self.assertEqual([doublings for _, doublings in connections if doublings], [])

    def wait_for_many_retries(self):
        deadline = time.monotonic() + programs.TIMEOUT_S / 4
        while True:
            connections = retransmitting()
            has_settled = all(retries >= self.MANY_RETRIES or doublings > 2
                              for retries, doublings in connections)
            if (connections and has_settled) or time.monotonic() > deadline:
                return connections
            time.sleep(0.2)


class PauseInAJamOnEthernet(PauseInAJam):
    """Here what is dropped would be dozens of packets, if the sender did not slow down."""

    MTU = 1500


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
