"""Runs `relay run` on puppets (puppet.cpp), and watches it from outside."""

import contextlib
import json
import os
import queue
import signal
import subprocess
import threading
import unittest
from pathlib import Path

from programs import (PATIENCE_S, clean_environment, is_alive, new_job, program, reserve_port,
                      state_of, temporary_folder, wait_until)

RELAY = program("relay")
PUPPET = program("launcher-puppet")
SECRET = "open, o sesame"
ONE_EPOCH = program("launcher-one-epoch")
# A start-up timeout that a test would not live to see.
ENDLESS = ["--startup-timeout", "10000"]
# A regroup waits only for replacements of those that it loses. Other newcomers get this long to
# apply, as in the simulator.
TIME_TO_APPLY_S = 1


class Launcher:
    """One `relay run`, with its output collected as it comes."""

    def __init__(self, arguments, environment, prefix, has_own_session=True):
        self.process = subprocess.Popen(
            [*prefix, RELAY, "run", *map(str, arguments)],
            env=clean_environment(**environment),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            start_new_session=has_own_session,
        )
        self.pid = self.process.pid
        self.errors = ""
        self._lines = queue.Queue()
        self._readers = [
            threading.Thread(target=read, daemon=True)
            for read in (self._read_output, self._read_errors)
        ]
        for reader in self._readers:
            reader.start()

    def _read_output(self):
        with self.process.stdout as output:
            for line in output:
                self._lines.put(line.rstrip("\n"))
        self._lines.put(None)

    def _read_errors(self):
        with self.process.stderr as errors:
            for line in errors:
                self.errors += line

    def lines(self, count):
        lines = []
        while len(lines) < count:
            lines.append(self._lines.get(timeout=PATIENCE_S))
            assert lines[-1] is not None, f"the output ended after {lines[:-1]}: {self.errors}"
        return lines

    def remaining_lines(self):
        return list(iter(lambda: self._lines.get(timeout=PATIENCE_S), None))

    def events(self, kind, count):
        """The next lines of the puppets, by rank. They must all be of that kind."""
        events = [json.loads(line) for line in self.lines(count)]
        assert all(event["event"] == kind for event in events), events
        return sorted(events, key=lambda event: event["rank"])

    def children(self):
        text = Path(f"/proc/{self.pid}/task/{self.pid}/children").read_text()
        return [int(word) for word in text.split()]

    def wait_for_error(self, text):
        wait_until(lambda: text in self.errors, f"the launcher says {text!r}")

    def finish(self):
        """Returns the exit code, once everything that held the output has gone too."""
        code = self.process.wait(PATIENCE_S)
        for reader in self._readers:
            reader.join(PATIENCE_S)
            assert not reader.is_alive(), "something outlived the launcher"
        return code

    def close(self):
        self.process.kill()
        self.process.wait()
        self.process.stdin.close()


class LauncherTest(unittest.TestCase):
    has_a_session_for_each_launcher = True
    has_started_node_rank_0 = False

    def setUp(self):
        self.folder = temporary_folder(self)
        self.obedient_puppet = [PUPPET, str(self.folder)]
        self.port = reserve_port(self)

    def start(self, *arguments, prefix=(), **environment):
        launcher = Launcher(arguments, environment, prefix, self.has_a_session_for_each_launcher)
        self.addCleanup(launcher.close)
        return launcher

    def start_node(self, node_rank, nodes, *arguments, host="127.0.0.1", prefix=(), **environment):
        place = ["--nodes", nodes, "--node-rank", node_rank, "--rendezvous", f"{host}:{self.port}"]
        # By default as under a supervisor, on a host with an empty disk. But node rank 0 knows its
        # first start, which would otherwise wait for word of a running job.
        is_first_start = node_rank == 0 and not self.has_started_node_rank_0
        self.has_started_node_rank_0 |= node_rank == 0
        environment = new_job() | {"RELAY_SECRET": SECRET, "RELAY_JOB_NAME": "job",
                                   "RELAY_REJOIN": "0" if is_first_start else "1"} | environment
        return self.start(*place, *arguments, prefix=prefix, **environment)

    def send_order(self, puppets, line):
        for puppet in puppets:
            with open(self.folder / str(puppet["pid"]), "a") as orders:
                orders.write(line + "\n")

    def order(self, launcher, puppets, line):
        self.send_order(puppets, line)
        if not line.startswith(("exit", "regroup")):
            return launcher.events("obeyed", len(puppets))
        return None

    def regroup(self, nodes, generation, newcomers=(), wait_s=PATIENCE_S, allow_minority=False):
        """`nodes` has each launcher's puppets. One regroup must make a generation of just those."""
        expected = sorted((puppet for puppets in nodes.values() for puppet in puppets),
                          key=lambda puppet: puppet["rank"])
        members = [puppet for puppet in expected if puppet not in newcomers]
        self.order(None, members, f"regroup {wait_s if newcomers else 0} {int(allow_minority)}")
        for launcher, puppets in nodes.items():
            for event in launcher.events("regrouped", len(puppets)):
                self.assertEqual((event["generation"], event["members"]),
                                 (generation, values(expected, "incarnation")))

    @contextlib.contextmanager
    def in_one_list(self, launchers):
        """Holds these back, so that the deaths in the block make one list however slow they are."""
        for launcher in launchers:
            os.kill(launcher.pid, signal.SIGSTOP)
        wait_until(lambda: all(state_of(each.pid) == "T" for each in launchers), "all stopped")
        yield
        for launcher in launchers:
            os.kill(launcher.pid, signal.SIGCONT)

    def kill(self, puppets):
        for puppet in puppets:
            os.kill(puppet["pid"], signal.SIGKILL)
        wait_until(lambda: not any(is_alive(puppet["pid"]) for puppet in puppets), "they are dead")


def unless_rank(rank, instead):
    """A command that runs a puppet, except that one rank runs a line of shell."""
    return ["sh", "-c", f'if [ $RELAY_RANK = {rank} ]; then {instead}; else exec "$0"; fi', PUPPET]


def values(events, field):
    return [event[field] for event in events]
