"""A cut that heals within the timeout only delays (P5), even if it strikes a jammed conveyor.

A receiver that is short of memory takes back some of its window. Its sender then retransmits, and
Linux gives such a connection up after a silence of twice the longest interval between retries.
"""

import os
import pathlib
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
