"""One running job: starts its launchers, steers and harms its processes, and waits for news."""

import contextlib
import dataclasses
import enum
import mmap
import os
import select
import signal
import subprocess
import time

import network
import record

HANG_S = 45

# As in client/control.hpp.
Mode = enum.IntEnum("Mode", "mixed brief flood stop", start=0)
Order = enum.IntEnum("Order", "leave exit abort abandon regroup wrong_size die_when_done "
                              "pause_when_done drop_an_item crawl_to_the_end compute")
MODE_WORD, ORDER_WORD, ADDRESSEE_WORD = range(3)


class Stuck(Exception):
    """The job did not get to where the scenario needs it."""


@dataclasses.dataclass
class View:
    """A generation, and the pid of each of its ranks."""
    generation: int
    pids: list

    @property
    def ranks(self):
        return list(range(len(self.pids)))

    def without(self, ranks):
        return [rank for rank in self.ranks if rank not in ranks]


class Job:
    def __init__(self, shape, seed, folder, programs, cores):
        self.shape, self.seed, self.folder = shape, seed, folder
        self.programs, self.cores = programs, cores
        self.launchers = []
        self.command_on = self.client_on
        self.handles = {}  # By pid. Unlike a pid, a pidfd never comes to mean another process.
        self.hosts = {}
        self.network = None
        self.cleanup = contextlib.ExitStack()
        with open(folder / "control", "w+b") as file:
            file.truncate(4096)
            self.control = memoryview(mmap.mmap(file.fileno(), 0)).cast("Q")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.events()
        self.send(signal.SIGKILL, self.handles)
        for launcher in self.launchers:
            launcher.kill()
            launcher.wait()
        self.cleanup.close()

    def start(self, before_last_host=lambda: None):
        hosts = len(self.shape.per_host)
        if self.shape.emulated:
            self.launch([], ["-n", sum(self.shape.per_host), "--emulate-nodes", hosts])
            return
        self.network = self.cleanup.enter_context(network.Network(hosts))
        for host in range(hosts):
            if host == hosts - 1:
                before_last_host()
            self.launch(self.network.on(host), self.placement(host))

    def placement(self, host):
        return ["-n", self.shape.per_host[host], "--nodes", len(self.shape.per_host),
                "--node-rank", host, "--rendezvous", f"{network.address(0)}:7000",
                "--port-range", f"{network.PORT_RANGE[0]}-{network.PORT_RANGE[-1]}"]

    def client_on(self, host):
        shape = self.shape
        return [self.programs / "audit-client", "--folder", self.folder, "--seed", self.seed,
                "--conveyors", shape.conveyors, "--max-item-bytes", shape.max_item_bytes,
                "--host", host, *["--updates"] * shape.uses_updates]

    def launch(self, prefix, placement):
        shape, host = self.shape, len(self.launchers)
        command = [*prefix, "taskset", "-c", ",".join(map(str, self.cores)),
                   self.programs / "relay", "run", *placement, "--timeout", shape.timeout_s,
                   "--startup-timeout", HANG_S, "--memory", shape.memory_bytes, *shape.flags,
                   *self.command_on(host)]
        environment = {**os.environ, "RELAY_SECRET": f"the secret of audit run {self.seed}",
                       "RELAY_JOB_NAME": f"audit {self.seed}", "RELAY_COMMANDS_DIFFER": "1",
                       "RELAY_JOIN_DIR": str(self.folder / "join"),
                       "RELAY_HOPS": str(shape.hops), "RELAY_MAX_NAP_S": str(shape.max_nap_s)}
        with open(self.folder / f"host{host}.log", "w") as log:
            self.launchers.append(subprocess.Popen(list(map(str, command)), env=environment,
                                                   stdin=subprocess.DEVNULL, stdout=log, stderr=log))

    def events(self, kind=None, **fields):
        events = record.read_events(self.folder)
        for event in events:
            if event["kind"] == "started" and event["pid"] not in self.hosts:
                self.adopt(event["pid"], event["host"])
        wanted = {**fields, "kind": kind} if kind else fields
        return [event for event in events if wanted.items() <= event.items()]

    def adopt(self, pid, host):
        self.hosts[pid] = host
        with contextlib.suppress(ProcessLookupError):
            self.handles[pid] = os.pidfd_open(pid)
            self.cleanup.callback(os.close, self.handles[pid])

    def wait(self, what, attempt):
        """Polls until attempt() gives something, and returns that."""
        deadline = time.monotonic() + HANG_S
        while not (result := attempt()):
            if time.monotonic() > deadline:
                raise Stuck(f"waited {HANG_S} s for {what}")
            time.sleep(0.05)
        return result

    def hear(self, kind, pids, **fields):
        """Waits until each of the pids has noted such an event, and returns their events."""
        def attempt():
            events = [event for event in self.events(kind, **fields) if event["pid"] in pids]
            return {event["pid"] for event in events} == set(pids) and events
        return self.wait(f"'{kind}' {fields} from pids {sorted(pids)}", attempt)

    def running(self, after=None):
        """Waits for a later generation than `after` in which all have finished a round."""
        def attempt():
            members = self.events("member")
            generation = max((member["generation"] for member in members), default=-1)
            if generation <= (after.generation if after else -1):
                return None
            members = [member for member in members if member["generation"] == generation]
            runners = self.events("running", generation=generation)
            if min(len(members), len(runners)) < len(members[0]["launch_ranks"]):
                return None
            members.sort(key=lambda member: member["rank"])
            return View(generation, [member["pid"] for member in members])
        return self.wait(f"a running generation after {after}", attempt)

    def set_mode(self, mode):
        self.control[MODE_WORD] = mode

    def flood(self, view):
        """Holds all in one epoch, at full load, until the mode is changed."""
        self.set_mode(Mode.flood)
        self.hear("flooding", view.pids, generation=view.generation)

    def order(self, view, rank, order):
        self.control[ORDER_WORD] = order
        self.control[ADDRESSEE_WORD] = view.pids[rank]
        self.hear("obeyed", [view.pids[rank]], generation=view.generation)

    def send(self, number, pids):
        for pid in pids:
            with contextlib.suppress(ProcessLookupError, KeyError):
                signal.pidfd_send_signal(self.handles[pid], number)

    def await_deaths(self, pids):
        """Returns when the last had died, in seconds of the monotonic clock."""
        for pid in pids:
            if not select.select([self.handles[pid]], [], [], HANG_S)[0]:
                raise Stuck(f"pid {pid} is still alive")
        return time.monotonic()

    def ranks_on(self, view, hosts):
        return [rank for rank in view.ranks if self.hosts[view.pids[rank]] in hosts]

    def hosts_of(self, pids):
        return {self.hosts[pid] for pid in pids}

    def logs(self):
        return "".join(path.read_text(errors="replace") for path in self.folder.glob("host*.log"))
