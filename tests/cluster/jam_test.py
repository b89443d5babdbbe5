"""A pause, or a cut that heals within the timeout, only delays (P5), even in a jammed conveyor.

A receiver that is short of memory takes back some of its window. Its sender then retransmits, and
Linux gives such a connection up after a silence of twice the longest interval between retries.
"""

import contextlib
import os
import pathlib
import re
import signal
import subprocess
import sys
import tempfile
import time
import unittest

import programs

PROCESSES = 12
TIMEOUT_S = 10
JAM_S = 6
CUT_S = 6
SKIPPED = 77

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


class CutInAJam(unittest.TestCase):
    def test_only_delays(self):
        shell(SET_UP)
        command = programs.launcher(PROCESSES, nodes=PROCESSES)
        command += [programs.program("cluster-client"), "Memory.HotTargetFallsBehind"]
        options = {"RELAY_HOPS": "1", "RELAY_PACKING": "off", "RELAY_SOCKET_BYTES": "128K",
                   "RELAY_TIMEOUT_S": str(TIMEOUT_S)}
        with tempfile.TemporaryDirectory() as directory:
            meeting = pathlib.Path(directory)
            (meeting / "start").touch()
            with programs.started(command, MEETING_DIR=directory, **options) as job:
                while job.poll() is None and len(list(meeting.glob("*.bound"))) < PROCESSES:
                    time.sleep(0.02)
                shell(SMALL_PACKETS)
                (meeting / "jam").touch()
                time.sleep(JAM_S)
                print(shell("ss -tonH").count("timer:(on"), "connections are retransmitting")
                shell(CUT)
                time.sleep(CUT_S)
                shell(HEAL)
                (meeting / "stop").touch()
                result = programs.finish(job)
        self.assertEqual(result.returncode, 0, result.stdout + result.stderr)


def retransmitting():
    """For each such connection: its retries, and how often its wait has doubled."""
    def number(pattern, line):
        found = re.search(pattern, line)
        return int(found[1]) if found else 0

    return [(number(r" retrans:\d+/(\d+)", line), number(r" backoff:(\d+)", line))
            for line in shell("ss -toniHO").splitlines() if "timer:(on" in line]


@contextlib.contextmanager
def started_load(processes, meeting, **options):
    """Runs the load of memory_test.py, and waits until every process has its conveyor."""
    command = programs.launcher(processes, nodes=processes)
    command += [programs.program("cluster-client"), "Memory.HotTargetFallsBehind"]
    (meeting / "start").touch()
    with programs.started(command, MEETING_DIR=str(meeting), RELAY_HOPS="1", RELAY_PACKING="off",
                          **options) as job:
        while job.poll() is None and len(list(meeting.glob("*.bound"))) < processes:
            time.sleep(0.02)
        yield job


class Jam(unittest.TestCase):
    def setUp(self):
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.meeting = pathlib.Path(directory.name)

    def assert_finishes(self, job):
        (self.meeting / "stop").touch()
        result = programs.finish(job)
        self.assertEqual(result.returncode, 0, result.stdout + result.stderr)


class LongJam(Jam):
    """If both ends of a connection drop packets, each may discard the other's answers."""

    # Enough for a silent connection to be given up, with a timeout of 2 s.
    JAM_S = 18

    def test_breaks_no_connection(self):
        shell("ip link set lo up mtu 1500")
        with started_load(16, self.meeting, RELAY_SOCKET_BYTES="128K", RELAY_TIMEOUT_S="2") as job:
            shell(SMALL_PACKETS)
            (self.meeting / "jam").touch()
            time.sleep(self.JAM_S)
            self.assert_finishes(job)


class PauseInAJam(Jam):
    """A new connection is promised 64 KiB, so sockets that are smaller must drop packets."""

    # Linux grants a silent peer six retries without backing off.
    MANY_RETRIES = 12
    MTU = 60000

    def test_no_connection_backs_off(self):
        shell(f"ip link set lo up mtu {self.MTU}")
        (self.meeting / "jam").touch()
        with started_load(PROCESSES, self.meeting, RELAY_SOCKET_BYTES="34K") as job:
            sleepers = [int((self.meeting / f"{rank}.pid").read_text())
                        for rank in range(0, PROCESSES, 2)]
            for sleeper in sleepers:
                os.kill(sleeper, signal.SIGSTOP)
            connections = self.wait_for_many_retries()
            for sleeper in sleepers:
                os.kill(sleeper, signal.SIGCONT)
            self.assert_finishes(job)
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
        print("SKIPPED: this needs a network namespace, nft, and Linux 6.5 or later")
        sys.exit(SKIPPED)
    os.execvpe(OWN_NETWORK[0], [*OWN_NETWORK, sys.executable, "-B", *sys.argv],
               {**os.environ, "HAS_OWN_NETWORK": "1"})


if __name__ == "__main__":
    if "HAS_OWN_NETWORK" not in os.environ:
        enter_own_network()
    unittest.main()
