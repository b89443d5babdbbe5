"""Under a hot target, a conveyor stays within its bound (P9).

All is measured from outside: private and shared pages from /proc, socket buffers from `ss -m`.
"""

import pathlib
import re
import subprocess
import time
import unittest

import hot_target
from programs import socket_inodes

SAMPLES_A_STAGE = 8


def page_bytes(pid):
    """Private memory, and the process's share of shared memory."""
    rollup = pathlib.Path(f"/proc/{pid}/smaps_rollup").read_text()
    sizes = re.findall(r"^(?:Pss_Anon|Pss_Shmem|SwapPss): +(\d+) kB", rollup, re.MULTILINE)
    assert len(sizes) == 3, f"this kernel's smaps_rollup lacks a field:\n{rollup}"
    return 1024 * sum(map(int, sizes))


def queued_bytes_by_inode():
    """What the kernel holds for each TCP socket: received, and waiting to be sent."""
    listing = subprocess.run(["ss", "-tmenHO"], check=True, capture_output=True, text=True).stdout
    sockets = re.findall(r"ino:(\d+).*skmem:\(r(\d+),.*?,w(\d+),", listing)
    return {inode: int(received) + int(unsent) for inode, received, unsent in sockets}


class Watched:
    """One process, from just before it makes its conveyor."""

    def __init__(self, pid):
        self.pid = pid
        self.pages_before = page_bytes(pid)
        self.peak_bytes = 0
        self.peak_socket_bytes = 0

    def sample(self, queued):
        socket_bytes = sum(queued.get(inode, 0) for inode in socket_inodes(self.pid))
        used = page_bytes(self.pid) - self.pages_before + socket_bytes
        self.peak_bytes = max(self.peak_bytes, used)
        self.peak_socket_bytes = max(self.peak_socket_bytes, socket_bytes)


class Memory(unittest.TestCase):
    """The scenario's items are all alike, so they travel packed between nodes."""

    def measure(self, load):
        watched = [Watched(pid) for pid in load.hear("pid")]
        load.order("start")
        bounds = load.hear("bound")
        for next_stage in ("jam", "stop"):
            for _ in range(SAMPLES_A_STAGE):
                time.sleep(0.15)
                queued = queued_bytes_by_inode()
                for process in watched:
                    process.sample(queued)
            load.order(next_stage)
        return watched, bounds

    def check(self, processes, nodes, limit_bytes, **environment):
        with hot_target.started(processes, nodes, environment) as load:
            watched, bounds = self.measure(load)
            result = load.finish()
        self.assertEqual(result.returncode, 0, result.stderr)

        fullest = max(process.peak_bytes / bound for process, bound in zip(watched, bounds))
        print(f"the fullest process used {fullest:.0%} of its bound; the largest is {max(bounds)}")
        in_sockets = max(process.peak_socket_bytes for process in watched)
        print(f"the most that one had in its sockets was {in_sockets}")
        for rank, (process, bound) in enumerate(zip(watched, bounds)):
            self.assertLessEqual(process.peak_bytes, bound, f"rank {rank}")
            self.assertLessEqual(bound, limit_bytes, f"rank {rank}")
        self.assertGreater(fullest, 0.3, "the measurement missed the conveyor's memory")
        if nodes > 1:
            self.assertTrue(any(process.peak_socket_bytes for process in watched),
                            "the measurement missed the sockets")

    def test_one_node(self):
        self.check(16, 1, 8 << 20)

    def test_three_hops(self):
        self.check(32, 8, 8 << 20, RELAY_HOPS="3")

    def test_sockets_only(self):
        self.check(12, 12, 8 << 20)

    def test_tight_bound(self):
        self.check(32, 8, 1 << 20, RELAY_MEMORY_BYTES=str(1 << 20))


class Unpacked(Memory):
    """The same with items at their full size, as random ones travel."""

    def check(self, processes, nodes, limit_bytes, **environment):
        super().check(processes, nodes, limit_bytes, RELAY_PACKING="off", **environment)


if __name__ == "__main__":
    unittest.main()
