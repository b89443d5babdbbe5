"""What can be seen of UCX from outside a job, and what a user is told who can't have it."""

import pathlib
import random
import re
import signal
import socket
import subprocess
import unittest

import hot_target
import programs


def ss(*options):
    return subprocess.run(["ss", "-nHO", *options], check=True, capture_output=True,
                          text=True).stdout.splitlines()


def sockets_of(pids, *options):
    """The lines of `ss` for these processes' TCP sockets."""
    return [line for line in ss("-tp", *options)
            if any(f"pid={pid}," in line for pid in pids)]


def listeners_of(pids):
    return {line.split()[3] for line in sockets_of(pids, "-l")}


def signal_set(task, field):
    mask = int(re.search(rf"^{field}:\s+(\w+)", (task / "status").read_text(), re.M)[1], 16)
    return {number for number in range(1, 32) if mask >> (number - 1) & 1}


class FromOutside(unittest.TestCase):
    PROCESSES = 3

    def setUp(self):
        """Starts a job, and notes how it was before it made its conveyor."""
        self.load = self.enterContext(
            hot_target.started(self.PROCESSES, self.PROCESSES, {"RELAY_PACKING": "off"}))
        self.pids = self.load.hear("pid")
        self.process = pathlib.Path(f"/proc/{self.pids[0]}")
        self.maps_before = (self.process / "maps").read_text()
        self.caught_before = signal_set(self.process, "SigCgt")
        relays_listeners = listeners_of(self.pids)
        self.load.order("start")
        self.load.hear("bound")
        self.ucx_listeners = listeners_of(self.pids) - relays_listeners

    def tearDown(self):
        result = self.load.finish()
        self.assertEqual((result.returncode, result.stdout, result.stderr), (0, "", ""))

    def received_bytes(self):
        """On connections to UCX's listeners, and on all others."""
        by_ucx = by_relay = 0
        for line in sockets_of(self.pids, "-i"):
            received = sum(map(int, re.findall(r"bytes_received:(\d+)", line)))
            if self.ucx_listeners & set(line.split()[3:5]):
                by_ucx += received
            else:
                by_relay += received
        return by_ucx, by_relay

    def test_items_go_through_ucx(self):
        while sum(self.received_bytes()) < 20 << 20:
            self.assertIsNone(self.load.launcher.poll())
        by_ucx, by_relay = self.received_bytes()
        self.assertGreater(by_ucx, 100 * by_relay)

    def test_ucx_listens_only_where_relay_does_and_shrugs_off_noise(self):
        self.assertEqual([listener.split(":")[0] for listener in self.ucx_listeners],
                         ["127.0.0.1"] * self.PROCESSES)
        for listener in self.ucx_listeners:
            host, port = listener.split(":")
            for size in (0, 3, 5000):
                with socket.create_connection((host, int(port))) as stranger:
                    stranger.sendall(random.Random(size).randbytes(size))

    def test_ucx_is_loaded_on_demand_and_takes_no_signal(self):
        self.assertNotIn("libucs", self.maps_before)
        self.assertIn("libucs", (self.process / "maps").read_text())
        self.assertEqual(signal_set(self.process, "SigCgt"), self.caught_before)
        for thread in (self.process / "task").iterdir():
            is_main = int(thread.name) == self.pids[0]
            self.assertEqual(signal.SIGTERM in signal_set(thread, "SigBlk"), not is_main)


class Failing(unittest.TestCase):
    def expect_error(self, text, setup="true", **environment):
        """`setup` is a shell command that each process runs first."""
        command = programs.launcher(4, 2) + ["sh", "-c", setup + '; exec "$0" --items 1000']
        result = programs.run(command + [programs.program("relay-bench")], environment)
        self.assertNotEqual(result.returncode, 0)
        self.assertIn(text, result.stderr)


class Errors(Failing):
    def test_processes_that_disagree(self):
        self.expect_error("such as RELAY_FABRIC", '[ "$RELAY_RANK" != 3 ] || RELAY_FABRIC=tcp')

    def test_no_rdma_device(self):
        self.expect_error("no InfiniBand or RoCE device", RELAY_FABRIC="ucx",
                          UCX_NET_DEVICES="lo")

    def test_unknown_fabric(self):
        self.expect_error("must be tcp, ucx or ucx-tcp", RELAY_FABRIC="infiniband")


class NotBuilt(Failing):
    def test_the_error_names_the_build_option(self):
        self.expect_error("-DRELAY_WITH_UCX=ON")


if __name__ == "__main__":
    unittest.main()
