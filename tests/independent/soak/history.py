"""Reads the hosts' records, and finds who was in which generation. README.md has the format."""

import dataclasses
import functools
import lzma
import math
import typing

OWN_ENDINGS = ("leaving", "refused", "unadmitted", "unformed", "error")
BLOWS = ("killed", "dying")


class Account(typing.NamedTuple):
    """One process's account of one epoch."""
    time: float
    done: bool
    pushed: int
    delivered: int
    last_delivery: float
    balances: tuple


class Failure(typing.NamedTuple):
    time: float
    reason: str
    lost: tuple
    message: str


class Ending(typing.NamedTuple):
    time: float
    kind: str
    message: str


@dataclasses.dataclass(eq=False, repr=False)
class Process:
    host: int
    pid: int
    launch_rank: int
    started: float
    signs: list  # When it showed that it was alive.
    stints: list = dataclasses.field(default_factory=list)
    pauses: list = dataclasses.field(default_factory=list)
    ending: Ending = None
    gone: float = None
    launcher: int = 0  # Of its host's, from 0.
    agent_killed: float = None  # Perhaps after the process itself had died.

    def __repr__(self):
        return f"pid {self.pid} on host {self.host}"


@dataclasses.dataclass(eq=False, repr=False)
class Stint:
    """One process's life in one generation."""
    process: Process
    entered: float
    rank: int
    lineup: tuple  # The generation, its launch ranks, the previous ranks kept, and its newcomers.
    accounts: dict = dataclasses.field(default_factory=dict)  # By (round, lane).
    progress: list = dataclasses.field(default_factory=list)  # When a long phase delivered to it.
    failure: Failure = None
    provoked: str = None  # The reason for which its last round failed the job on purpose.
    has_given_up: bool = False  # It was the one that dropped an open epoch.
    view: "View" = None
    next_view: "View" = None

    def __repr__(self):
        return f"rank {self.rank} ({self.process})"


@dataclasses.dataclass(eq=False, repr=False)
class View:
    """A generation as some processes saw it. A cut can leave two views of one generation."""
    job: int
    generation: int
    launch_ranks: tuple
    kept: tuple
    newcomers: tuple
    stints: list = dataclasses.field(default_factory=list)
    parents: set = dataclasses.field(default_factory=set)

    def __repr__(self):
        return f"job {self.job}, generation {self.generation} (of {self.size})"

    @property
    def size(self):
        return len(self.launch_ranks)

    @property
    def parent(self):
        return next(iter(self.parents), None)

    @functools.cached_property
    def by_rank(self):
        return {stint.rank: stint for stint in self.stints}

    @functools.cached_property
    def progress(self):
        return [time for stint in self.stints for time in stint.progress]

    @functools.cached_property
    def previous_ranks(self):
        """By rank, without the newcomers."""
        return dict(zip(sorted(set(range(self.size)) - set(self.newcomers)), self.kept))

    @functools.cached_property
    def entered(self):
        return min(stint.entered for stint in self.stints)

    @functools.cached_property
    def told(self):
        return [stint for stint in self.stints if stint.failure]

    @functools.cached_property
    def provoked(self):
        return {stint.provoked for stint in self.stints} - {None}

    @functools.cached_property
    def conceived(self):
        """When the regroup that led here began."""
        told = self.parent.told if self.parent else ()
        return min((stint.failure.time for stint in told), default=self.entered)

    @functools.cached_property
    def epochs(self):
        """Maps (round, lane) to each stint's account."""
        epochs = {}
        for stint in self.stints:
            for epoch, account in stint.accounts.items():
                epochs.setdefault(epoch, {})[stint] = account
        return epochs

    @functools.cached_property
    def finished_an_epoch(self):
        return any(account.done for stint in self.stints for account in stint.accounts.values())


@functools.cache
def parse_ranges(text):
    bounds = [part.split("-") for part in text.split(",") if text != "-"]
    return tuple(number for ends in bounds for number in range(int(ends[0]), int(ends[-1]) + 1))


def parse_account(time, words):
    number, lane, status, pushed, delivered, idle_s, *balances = words
    last_delivery = 0 if idle_s == "-" else time - float(idle_s)
    return (int(number), int(lane)), Account(time, status == "done", int(pushed), int(delivered),
                                             last_delivery, tuple(map(int, balances)))


def read_records(folder):
    """Maps each host to its whole lines. Of two copies of a record, the longer counts."""
    records = {}
    for path in [*folder.rglob("host*.record"), *folder.rglob("host*.record.xz")]:
        content = lzma.decompress(path.read_bytes()) if path.suffix == ".xz" else path.read_bytes()
        lines = content.decode(errors="replace").split("\n")[:-1]
        host = int(path.name.split(".")[0].removeprefix("host"))
        records[host] = max(records.get(host, []), lines, key=len)
    return records


class History:
    def __init__(self, records):
        self.recorded_hosts = set(records)
        self.processes = []
        self.complaints = []
        self.launch_count = 0
        self.packable_bytes = self.packed_bytes = 0
        for host, lines in records.items():
            self.read_host(host, lines)
        self.views = self.gather_views()

    def read_host(self, host, lines):
        by_pid = {}
        crews = []  # For each launcher, its processes.
        blows = {}  # By index in crews, if that launcher was killed.
        for line in lines:
            time, pid, kind, *words = line.split()
            time, pid = float(time), int(pid)
            if kind == "soak":
                self.host_count, self.per_host = int(words[0]), int(words[1])
                self.timeout_s = float(words[2])
            elif kind == "launched":
                self.launch_count += 1
                crews.append([])
            elif kind == "killed" and pid == 0:
                blows[len(crews) - 1] = Ending(time, kind, "with its launcher")
            elif kind == "started":
                by_pid[pid] = Process(host, pid, int(words[0]), time, [time],
                                      launcher=len(crews) - 1)
                crews[-1].append(by_pid[pid])
            elif pid != 0:
                self.read_event(by_pid[pid], time, kind, words)
        for index, crew in enumerate(crews):
            self.processes += crew
            for process in crew if index in blows else ():
                process.agent_killed = blows[index].time
                ended = process.ending.time if process.ending else process.gone
                if not ended or ended > blows[index].time:
                    process.ending = blows[index]

    def read_event(self, process, time, kind, words):
        if kind == "epoch":
            epoch, account = parse_account(time, words)
            process.stints[-1].accounts[epoch] = account
        elif kind == "member":
            lineup = int(words[0]), *words[2:]
            process.stints.append(Stint(process, time, int(words[1]), lineup))
        elif kind == "failed":
            stint = process.stints[-1]
            # An epoch that is given up ends before there is a list.
            heard = [account.time for account in stint.accounts.values()
                     if not account.done and not stint.has_given_up]
            stint.failure = Failure(min(heard, default=time), words[0], parse_ranges(words[1]),
                                    " ".join(words[2:]))
        elif kind == "provoking":
            process.stints[-1].provoked = words[0]
        elif kind == "giving-up":
            process.stints[-1].has_given_up = True
        elif kind == "progress":
            process.stints[-1].progress.append(time)
        elif kind == "complaint":
            self.complaints.append((process, words[0], " ".join(words[1:])))
        elif kind == "packed":
            self.packable_bytes += int(words[0])
            self.packed_bytes += int(words[1])
        elif kind == "paused":
            process.pauses.append([time, float("inf")])
        elif kind == "resumed":
            for pause in process.pauses:
                pause[1] = min(pause[1], time)
        elif kind == "gone":
            process.gone = time
        elif kind in (*OWN_ENDINGS, *BLOWS, "overdue"):
            process.ending = process.ending or Ending(time, kind, " ".join(words))
        else:
            raise ValueError(f"{process} recorded '{kind}', which the format does not have")
        if kind in ("epoch", "member", "failed", *OWN_ENDINGS):
            process.signs.append(time)

    def gather_views(self):
        """If every host is cast out or restarted, a new job forms. Then a founder's rank recurs or,
        if its predecessor died before it wrote anything, it started after the last job failed."""
        views = {}
        job, founders, failed_at = 0, set(), math.inf
        members = [process for process in self.processes if process.stints]
        for process in sorted(members, key=lambda process: process.stints[0].entered):
            if process.stints[0].lineup[0] == 0:
                if process.launch_rank in founders or process.started > failed_at:
                    job, founders, failed_at = job + 1, set(), math.inf
                founders.add(process.launch_rank)
                if failure := process.stints[0].failure:
                    failed_at = min(failed_at, failure.time)
            for before, stint in zip([None, *process.stints], process.stints):
                generation, *lists = stint.lineup
                stint.view = views.setdefault((job, stint.lineup),
                                              View(job, generation, *map(parse_ranges, lists)))
                stint.view.stints.append(stint)
                if before:
                    before.next_view = stint.view
                    stint.view.parents.add(before.view)
        return sorted(views.values(), key=lambda view: (view.job, view.generation))

    def host_of(self, view, rank):
        return view.launch_ranks[rank] // self.per_host

    def hosts_of(self, view, ranks):
        return {self.host_of(view, rank) for rank in ranks}
