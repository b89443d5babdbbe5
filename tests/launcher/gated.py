"""Runs gated_phases.cpp under several launchers, and holds its processes at chosen moments."""

import contextlib
import os
import queue
import re
import signal
import sys
import threading
import unittest
from pathlib import Path

from harness import RELAY, LauncherTest
from programs import clean_environment, is_alive, program, run, wait_until

sys.path.append(str(Path(__file__).resolve().parent / "../independent/soak"))
from local import Machines, address  # noqa: E402
from soak_test import can_make_namespaces  # noqa: E402

EACH = 2
PHASES = 3
UPDATES = PHASES * 48 * 500

WAITS_FOR_A_COMMIT = {"RELAY_NOTICE_WAIT_S": "3600"}

needs_namespaces = unittest.skipUnless(can_make_namespaces(),
                                       "CUTS ARE NOT TESTED: that needs root, ip and nft")


class GatedTest(LauncherTest):
    """Hosts go by their node ranks."""

    machines = None

    def setUp(self):
        super().setUp()
        self.hosts = {}
        self.said = []
        self.readers = []
        self.command = [program("launcher-gated-phases"), self.folder, PHASES]

    def make_machines(self, count):
        self.machines = self.enterContext(Machines(count))

    def follow(self, host, launcher):
        def read():
            with contextlib.suppress(AssertionError):
                while True:
                    with contextlib.suppress(queue.Empty):
                        self.said.append((host, launcher.lines(1)[0]))

        self.hosts[host] = launcher
        self.readers.append(threading.Thread(target=read, daemon=True))
        self.readers[-1].start()

    def launch(self, host, *flags, **environment):
        # A process that is held commits no slices, so only some tests have a leaver wait for that.
        environment = {"RELAY_NOTICE_WAIT_S": "0", "RELAY_COMMIT_INTERVAL_S": "3600"} | environment
        if self.machines:
            environment |= {"host": address(0), "prefix": self.machines.on(host)}
        self.follow(host, self.start_node(host, self.count, "-n", EACH, *flags, *self.command,
                                          RELAY_LOG="info", **environment))

    def start_job(self, count, *flags, **environment):
        """Returns once all are held in the middle of phase 1."""
        self.count = count
        self.hold("making", 1, range(count))
        for host in range(count):
            self.launch(host, *flags, **environment)
        self.wait_for("held making 1", range(count))

    def gates(self, moment, number, hosts):
        return [self.folder / f"{moment}-{number}-{host * EACH + place}"
                for host in hosts for place in range(EACH)]

    def hold(self, moment, number, hosts):
        for gate in self.gates(moment, number, hosts):
            gate.write_text("hold")

    def release(self, moment="making", number=1):
        for gate in self.folder.glob(f"{moment}-{number}-*"):
            gate.unlink()

    def wait_for(self, line, hosts):
        wait_until(lambda: all(self.said.count((host, line)) >= EACH for host in hosts), line)

    def numbers_after(self, start):
        return [tuple(map(int, re.findall(r"\d+", line)))
                for _, line in self.said if line.startswith(start)]

    def order_command(self, verb, hosts, through):
        prefix = self.machines.on(through) if self.machines else []
        names = ([address(host) for host in hosts] if self.machines
                 else [f"--rank={host * EACH}" for host in hosts])
        return [*prefix, RELAY, verb, "--pid", self.hosts[through].pid, *names]

    def give_order(self, verb, hosts, through=0, force=False):
        command = self.order_command(verb, hosts, through) + ["--force"] * force
        return run(command, env=clean_environment())

    def send(self, number, hosts):
        for host in hosts:
            os.kill(self.hosts[host].pid, number)

    def crash(self, hosts):
        pids = [pid for host in hosts for pid in self.hosts[host].children()]
        self.send(signal.SIGKILL, hosts)
        wait_until(lambda: not any(map(is_alive, pids)), "their processes are dead")

    def await_failure(self, through=0):
        """The generation has failed, although the processes are held and have not seen that."""
        prefix = self.machines.on(through) if self.machines else []
        command = [*prefix, RELAY, "status", "--pid", self.hosts[through].pid, "--json",
                   "--interval", 0.1, "--wait", 1]
        wait_until(lambda: '"state":"failed"' in run(command).stdout, "the epoch has failed")

    def await_wish_to_commit(self):
        """Every process will stop after the slice in which it is held."""
        for host in range(self.count):
            self.hosts[host].wait_for_error("waits for the next commit")

    def finish(self):
        """Returns the exit codes, by host."""
        codes = {host: launcher.finish() for host, launcher in self.hosts.items()}
        for reader in self.readers:
            reader.join()
        self.log = "\n".join([*map(str, self.said), *(one.errors for one in self.hosts.values())])
        self.assertEqual(self.numbers_after("wrong"), [], self.log)
        return codes

    def assert_ends(self, size, failing=()):
        """With the right table, no commit undone, and the code 0 on all but the `failing` hosts."""
        codes = self.finish()
        self.assertEqual(self.numbers_after("ended"), [(size,)], self.log)
        phases = [phase for phase, _ in self.numbers_after("restored")]
        self.assertEqual(phases.count(0), 1, self.log)
        self.assertEqual({host for host, code in codes.items() if code}, set(failing), self.log)

    def assert_nothing_was_redone(self):
        self.assertEqual(sum(count for count, in self.numbers_after("applied")), UPDATES, self.log)
