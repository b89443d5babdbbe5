"""Runs jobs of victim.cpp, follows what they say, and finds their listening sockets."""

import collections
import contextlib
import resource
import socket
import subprocess
import threading
import time
import unittest
from pathlib import Path

from programs import (PATIENCE_S, can_sign, clean_environment, program, socket_inodes,
                      temporary_folder)

SECRET = "open, o sesame"

Event = collections.namedtuple("Event", "rank kind detail")


def limited(option, value, rank=None):
    """Goes before a command, to run it under `ulimit`: always, or only in that rank."""
    condition = "true" if rank is None else f"[ $RELAY_RANK = {rank} ]"
    return ["bash", "-c", f'if {condition}; then ulimit {option} {value}; fi; exec "$@"', "bash"]


def listed_among(held):
    for options in ("-Hlent", "-Hlenx"):
        table = subprocess.run(["ss", options], check=True, capture_output=True, text=True).stdout
        for row in map(str.split, table.splitlines()):
            if row[0] == "u_str" and row[5] in held:
                yield row[4].replace("@", "\0", 1)
            elif any(word[4:] in held for word in row if word.startswith("ino:")):
                ip, _, port = row[3].rpartition(":")
                # A star stands for all addresses of both families.
                yield "127.0.0.1" if ip == "*" else ip, int(port)


def ignores_plain_calls(address):
    if isinstance(address, str):
        return False
    try:
        socket.create_connection(address, timeout=0.3).close()
        return False
    except TimeoutError:
        return True


def listeners_of(pids, count, signed=0):
    """Addresses for socket.connect(): (ip, port), or a name in the abstract namespace.

    There must be exactly `count`. The kernel's list skips rows while other sockets come and go,
    so it is read until they have all appeared. Where it can sign, there must be `signed` more,
    which no stranger can call."""
    if signed and can_sign():
        found = [address for address in listeners_of(pids, count + signed)
                 if not ignores_plain_calls(address)]
        assert len(found) == count, found
        return found
    held = set().union(*map(socket_inodes, pids))
    found = set()
    deadline = time.monotonic() + PATIENCE_S
    while len(found) < count and time.monotonic() < deadline:
        found.update(listed_among(held))
    assert len(found) == count, found
    return sorted(found, key=str)


def agents_with(setting):
    """The side processes that have it in their environment."""
    agents = []
    for folder in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if ((folder / "comm").read_text() == "relay-agent\n"
                    and setting.encode() in (folder / "environ").read_bytes().split(b"\0")):
                agents.append(int(folder.name))
    return agents


def wait_for_state(pid, states):
    """Until every thread is in one of those states, or has gone."""
    deadline = time.monotonic() + PATIENCE_S
    while time.monotonic() < deadline:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            rows = [path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/stat")]
            if all(row.rpartition(") ")[2][0] in states for row in rows):
                return
        time.sleep(0.01)
    raise AssertionError(f"process {pid} is still running")


class Job:
    """One or more launchers, with their output collected as it comes."""

    def __init__(self, commands, environment):
        self.events = []
        self.log = []
        self._news = threading.Condition()
        self.launchers = [
            subprocess.Popen(command, env=environment, stdin=subprocess.DEVNULL, text=True,
                             stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
            for command in commands]
        self._readers = [threading.Thread(target=self._read, args=(launcher,), daemon=True)
                         for launcher in self.launchers]
        for reader in self._readers:
            reader.start()

    def _read(self, launcher):
        with launcher.stdout as output:
            for line in output:
                words = line.rstrip("\n").split(" ", 2)
                with self._news:
                    if len(words) == 3 and words[0].isdigit():
                        self.events.append(Event(int(words[0]), *words[1:]))
                    if words[1:2] != ["verified"]:
                        self.log.append(line)
                    self._news.notify_all()

    def story(self):
        return "".join(self.log)

    def details(self, kind, since=0):
        """The last of each rank that has had such an event."""
        return {event.rank: event.detail for event in self.events[since:] if event.kind == kind}

    def wait_until(self, condition):
        deadline = time.monotonic() + PATIENCE_S
        with self._news:
            while not condition():
                is_running = any(reader.is_alive() for reader in self._readers)
                assert is_running and time.monotonic() < deadline, f"waited in vain:\n{self.story()}"
                self._news.wait(0.1)

    def wait_for(self, kind, ranks, since=0):
        self.wait_until(lambda: len(self.details(kind, since)) >= ranks)
        return self.details(kind, since)

    def pids(self, ranks):
        return {rank: int(pid) for rank, pid in self.wait_for("joined", ranks).items()}

    def finish(self):
        """Returns the launchers' exit codes."""
        for reader in self._readers:
            reader.join(PATIENCE_S)
            assert not reader.is_alive(), f"the job hangs:\n{self.story()}"
        return [launcher.wait() for launcher in self.launchers]

    def close(self):
        for launcher in self.launchers:
            launcher.kill()
            launcher.wait()


class VictimTest(unittest.TestCase):
    def setUp(self):
        _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
        self.stop_file = temporary_folder(self) / "stop"

    def victim(self, mode):
        return [program("hostile-victim"), mode, str(self.stop_file)]

    def start(self, *commands, **environment):
        job = Job(commands, clean_environment(**environment))
        self.addCleanup(job.close)
        return job

    def assert_ends_well(self, job, ranks):
        self.stop_file.touch()
        self.assertEqual(set(job.finish()), {0}, job.story())
        self.assertEqual(len(job.details("finished")), ranks, job.story())


def as_node(node_rank, port, nodes=2, processes=2):
    """One of several launchers."""
    return [program("relay"), "run", "-n", str(processes), "--nodes", str(nodes),
            "--node-rank", str(node_rank), "--rendezvous", f"127.0.0.1:{port}"]
