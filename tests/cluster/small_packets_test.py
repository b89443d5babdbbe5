"""A conveyor stays within its bound (P9) where the kernel spends far more on a packet than it holds."""

import os
import re
import signal
import time
import unittest

import hot_target
import programs
from jam_test import enter_own_network, paused, shell
from memory_test import Watched, queued_bytes_by_inode

PROCESSES = 4
LIMIT_BYTES = 8 << 20
ROUNDS = 6
# About all that one link can have been granted at an MTU of 1,500.
GRANT_BYTES = 512 << 10


def busy_links(pid, figure):
    """That figure of `ss -i` by inode, for the connections that have brought it a million bytes."""
    own = programs.socket_inodes(pid)
    found = re.findall(r" ino:(\d+)( .* bytes_received:\d{7}.*)", shell("ss -tneiHO"))
    return {inode: int(re.search(rf" {figure}:(\d+)", rest)[1])
            for inode, rest in found if inode in own}


class SmallPackets(unittest.TestCase):
    def test_the_bound_holds_with_all_credit_in_the_sockets(self):
        self.check_bound(first_mtu=128)

    def test_so_it_does_after_the_mtu_has_fallen(self):
        self.check_bound(first_mtu=1500)

    def test_and_for_a_process_that_is_paused_soon_after_the_fall(self):
        shell("ip link set lo up mtu 1500 gso_max_segs 1")
        with hot_target.started(PROCESSES, PROCESSES, {"RELAY_PACKING": "off"}) as load:
            watched = [Watched(pid) for pid in load.hear("pid")]
            load.order("start")
            bounds = load.hear("bound")
            target = watched[0]
            for _ in range(ROUNDS):
                programs.wait_until(lambda: len(busy_links(target.pid, "mss")) == PROCESSES - 1,
                                    "its links are up to speed")
                # Grants are large again once every link has looked.
                time.sleep(1.3)
                shell("ip link set lo mtu 128")
                self.wait_for_new_grants(target.pid)
                self.sample_with_grants_unread(watched, [target])
                shell("ip link set lo mtu 1500")
            result = load.finish()
        self.assert_within(bounds, [target], result)

    def wait_for_new_grants(self, pid):
        """A gateway looks ten times a second. What it has granted before that can't be helped."""
        programs.wait_until(lambda: max(busy_links(pid, "mss").values()) < 128,
                            "its kernel has seen the fall")
        time.sleep(0.1)
        before = busy_links(pid, "bytes_received")
        programs.wait_until(
            lambda: all(count > before[link] + GRANT_BYTES
                        for link, count in busy_links(pid, "bytes_received").items()),
            "the earlier grants are used up")

    def check_bound(self, first_mtu):
        shell(f"ip link set lo up mtu {first_mtu} gso_max_segs 1")
        with hot_target.started(PROCESSES, PROCESSES, {"RELAY_PACKING": "off"}) as load:
            watched = [Watched(pid) for pid in load.hear("pid")]
            load.order("start")
            bounds = load.hear("bound")
            if first_mtu != 128:
                shell("ip link set lo mtu 128")
                # Links look once a second.
                time.sleep(3)
            for _ in range(ROUNDS):
                time.sleep(0.3)
                self.sample_with_grants_unread(watched, watched)
            result = load.finish()
        self.assert_within(bounds, watched, result)

    def assert_within(self, bounds, watched, result):
        self.assertEqual(result.returncode, 0, result.stderr)
        for rank, (process, bound) in enumerate(zip(watched, bounds)):
            print(f"rank {rank} used {process.peak_bytes / bound:.0%} of its bound")
            self.assertLessEqual(process.peak_bytes, bound, f"rank {rank}")
            self.assertLessEqual(bound, LIMIT_BYTES, f"rank {rank}")
        self.assertTrue(any(process.peak_socket_bytes for process in watched),
                        "the measurement missed the sockets")

    def sample_with_grants_unread(self, watched, targets):
        """One process grants all that it will, and is paused before the others send it."""
        for target in targets:
            with paused([other.pid for other in watched if other is not target]):
                time.sleep(0.1)
                os.kill(target.pid, signal.SIGSTOP)
            time.sleep(0.1)
            queued = queued_bytes_by_inode()
            for process in targets:
                process.sample(queued)
            os.kill(target.pid, signal.SIGCONT)


class TooSmallPackets(unittest.TestCase):
    def test_are_an_error_that_says_how_much_memory_would_do(self):
        shell("ip link set lo up mtu 576")
        with self.assertRaisesRegex(AssertionError, "too small for a network") as refusal:
            self.bounds_within(LIMIT_BYTES)
        enough = int(re.search(r"RELAY_MEMORY_BYTES\) to (\d+)", str(refusal.exception))[1])
        self.assertLessEqual(max(self.bounds_within(enough)), enough)

    def bounds_within(self, limit_bytes):
        variables = {"RELAY_MEMORY_BYTES": str(limit_bytes), "RELAY_FRAME_BYTES": "400K"}
        with hot_target.started(PROCESSES, PROCESSES, variables, orders=["start"]) as load:
            bounds = load.hear("bound")
            result = load.finish()
        self.assertEqual(result.returncode, 0, result.stderr)
        return bounds


if __name__ == "__main__":
    if "HAS_OWN_NETWORK" not in os.environ:
        enter_own_network()
    unittest.main()
