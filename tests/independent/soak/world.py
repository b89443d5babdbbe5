"""What really happened to each process, as far as the records and the list of faults can tell."""

import collections
import dataclasses
import functools
import math
import typing

from history import BLOWS

KINDS = ("freeze", "power_loss", "destroy", "partition", "packet_loss")
PAUSES = ("pause", "freeze")
# From noting a kill to its effect; kills that are noted this close together are one blow.
KILL_S = 0.05
CUT_BEYOND_TIMEOUT_S = 2


def harmless_cut_s(timeout_s):
    """The timeout may start a second early, a healed cut takes another to be noticed, and the
    default of 30 s is promised to survive 25."""
    timeout_s = max(timeout_s, 2)
    return max(timeout_s / 2, min(timeout_s - 2, timeout_s * 25 / 30))


@dataclasses.dataclass(eq=False)
class Fault:
    """From outside. It begins, and ends, within uncertainty_s after the time that is given."""
    kind: str
    start: float
    end: float = math.inf
    uncertainty_s: float = 2
    hosts: list = ()
    sides: list = ()
    one_way: bool = False

    def __post_init__(self):
        if self.kind not in KINDS:
            raise ValueError(f"a fault's kind is one of {KINDS}, not '{self.kind}'")
        if self.kind in ("power_loss", "destroy") and self.end == math.inf:
            self.end = self.start
        self.side_of = {host: index for index, side in enumerate(self.sides) for host in side}


class Loss(typing.NamedTuple):
    """A reason to name a process. An uncertain one allows that, and a certain one demands it."""
    earliest: float
    latest: float
    kind: str
    cause: object
    certain: bool


def kind_of(cause):
    """Of a disturbance."""
    return cause.kind if isinstance(cause, Fault) else "pause" if cause == "pause" else "crash"


class World:
    def __init__(self, history, faults, skew_s):
        self.history, self.skew_s = history, skew_s
        self.faults = sorted(faults, key=lambda fault: fault.start)
        self.timeout_s = max(history.timeout_s, 2)
        self.harmless_cut_s = harmless_cut_s(history.timeout_s)
        self.by_launch_rank = collections.defaultdict(list)
        for process in history.processes:
            self.by_launch_rank[process.launch_rank].append(process)
        self.deaths = self.find_deaths()

    def of_kind(self, *kinds):
        return [fault for fault in self.faults if fault.kind in kinds]

    def begun(self, fault):
        """The earliest and the latest that it can have struck, by any host's clock."""
        return fault.start - self.skew_s, fault.start + fault.uncertainty_s + self.skew_s

    def over(self, fault):
        return fault.end + fault.uncertainty_s + self.skew_s

    def find_deaths(self):
        """By process, for those whose end is explained."""
        deaths, last_blows = {}, {}
        ended = [process for process in self.history.processes if process.ending]
        for process in sorted(ended, key=lambda process: process.ending.time):
            time, kind, _ = process.ending
            if kind in BLOWS:
                if time > last_blows.get(process.host, 0) + KILL_S:
                    last_blows[process.host] = time
                deaths[process] = Loss(time - self.skew_s, time + KILL_S + self.skew_s, "crash",
                                       (process.host, last_blows[process.host]), True)
            else:
                deaths[process] = Loss(time - self.skew_s, math.inf, "exit", process, False)
        for process in set(self.history.processes) - set(ended):
            for fault in self.of_kind("power_loss", "destroy"):
                earliest, latest = self.begun(fault)
                fits = process.signs[-1] <= latest and earliest <= (process.gone or math.inf)
                if process.host in fault.hosts and fits:
                    deaths.setdefault(process, Loss(earliest, latest, fault.kind, fault, True))
        return deaths

    @functools.cache
    def occupants(self, view, rank):
        """Who held the rank. Several may have, if it is a newcomer that never noted its entry."""
        if rank in view.by_rank:
            return [view.by_rank[rank].process]
        if view.parent and rank in view.previous_ranks:
            return self.occupants(view.parent, view.previous_ranks[rank])
        return [process for process in self.by_launch_rank[view.launch_ranks[rank]]
                if process.started < view.entered + self.skew_s
                and (process.gone or math.inf) > view.conceived - self.timeout_s
                and not (process.stints and process.stints[0].entered < view.conceived)]

    def losses(self, view, observer, time, excluded=False):
        """By rank, each reason that the host `observer` could have had by then to name it."""
        cuts = [cut for cut in self.of_kind("partition") if self.can_time_out(cut, view, time)]
        losses = {}
        for rank in range(view.size):
            host, occupants = self.history.host_of(view, rank), self.occupants(view, rank)
            found = self.own_losses(view, host, occupants, time)
            for cut in cuts:
                if not occupants or occupants[0].started < self.over(cut):
                    found += self.cut_losses(cut, host, observer, time, excluded)
            if found:
                losses[rank] = found
        return losses

    def own_losses(self, view, host, occupants, time):
        deaths = [self.deaths[process] for process in occupants if process in self.deaths]
        if len(occupants) > 1:
            deaths = [death._replace(certain=False) for death in deaths]
        deaths = [self.held_back(death, host, time) for death in deaths]
        for fault in self.of_kind("destroy"):
            if host not in fault.hosts or occupants:
                continue
            if time > fault.start + self.harmless_cut_s:
                deaths.append(Loss(*self.begun(fault), "destroy", fault, True))
            else:  # The host's record of whom it killed is gone.
                since = view.conceived - self.timeout_s
                deaths.append(Loss(since, math.inf, "unknown", host, False))
                deaths += [Loss(*self.begun(blow), blow.kind, blow, False)
                           for blow in self.of_kind("power_loss")
                           if host in blow.hosts and self.begun(blow)[1] > since]
        return [death for death in deaths if death.earliest <= time]

    def held_back(self, death, host, time):
        """A frozen host may hold back the news of its own exits, until it thaws."""
        for freeze in self.of_kind("freeze") if death.kind == "crash" else ():
            thaw = self.over(freeze)
            overlaps = self.begun(freeze)[0] < death.latest and thaw > death.earliest
            if host in freeze.hosts and overlaps:
                death = death._replace(latest=max(death.latest, thaw),
                                       certain=death.certain and thaw < time)
        return death

    def frozen(self, start, end):
        """The hosts that may have been, at some point of that time."""
        return {host for fault in self.of_kind("freeze") for host in fault.hosts
                if self.begun(fault)[0] < end and self.over(fault) > start}

    def agent_deaths(self, view):
        """By host, the earliest and the latest that the agent of its members can have died."""
        deaths = collections.defaultdict(list)
        for rank in range(view.size):
            host, occupants = self.history.host_of(view, rank), self.occupants(view, rank)
            deaths[host] += [(time - self.skew_s, time + KILL_S + self.skew_s)
                             for process in occupants[-1:] if (time := process.agent_killed)]
            since = occupants[-1].started if occupants else view.conceived - self.timeout_s
            deaths[host] += [self.begun(fault) for fault in self.of_kind("power_loss", "destroy")
                             if host in fault.hosts and self.begun(fault)[1] > since]
        return {host: min(spans) for host, spans in deaths.items() if spans}

    def can_time_out(self, cut, view, time):
        longest_s = min(time, self.over(cut)) - self.begun(cut)[0]
        first_news = min([time, *(stint.failure.time for stint in view.told)])
        return (longest_s > self.harmless_cut_s and self.over(cut) > view.conceived
                and first_news < self.last_news_of(cut, view))

    @functools.cache
    def last_news_of(self, cut, view):
        """A generation that has not failed by then has outlived the cut. Sleepers may tell late."""
        wakings = [until for since, until, cause in self.disturbances
                   if since < self.over(cut) + CUT_BEYOND_TIMEOUT_S and kind_of(cause) in PAUSES]
        return max(self.over(cut), view.entered, *wakings) + self.timeout_s + CUT_BEYOND_TIMEOUT_S

    def has_healed(self, cut, time):
        return cut.end - self.skew_s <= time

    def losses_in_company(self, named, time, own, others):
        """A host that is back just in time stays in the job, and a side gets one list. So it may be
        told of those that its new company lost, but not of hosts on both sides of the cut."""
        unexplained = set(named) - set(own)
        for theirs in others if unexplained else ():
            if set(named) <= set(theirs) and all(self.has_healed(loss.cause, time)
                                                 for rank in unexplained for loss in theirs[rank]):
                return theirs
        return own

    def cut_losses(self, cut, host, observer, time, excluded):
        """A side names the other, unless it hears that it has been named itself."""
        if host not in cut.side_of:
            return []
        is_whole = len(cut.side_of) == self.history.host_count
        is_across = cut.side_of[host] != cut.side_of.get(observer)
        is_clean = is_whole and not cut.one_way and not self.has_healed(cut, time)
        if is_across or (excluded and not is_clean):
            return [Loss(*self.begun(cut), "one-way cut" if cut.one_way else "cut", cut, is_clean)]
        return []

    @functools.cached_property
    def disturbances(self):
        """Everything that may delay a job, as (from, to, cause)."""
        spans = {(self.begun(fault)[0], self.over(fault), fault) for fault in self.faults}
        for process in self.history.processes:
            death = self.deaths.get(process)
            life_ends = death.earliest if death else math.inf
            spans |= {(start, min(end, life_ends), "pause") for start, end in process.pauses}
            if death and death.kind == "crash":
                spans.add((death.earliest, death.latest, death.cause))
        return sorted(spans, key=lambda span: span[0])

    def causes_between(self, start, end):
        """A silent host goes on delaying the job until it times out."""
        def lasts_until(until, cause):
            return until + self.timeout_s * (kind_of(cause) in ("power_loss", "destroy"))
        return {cause for since, until, cause in self.disturbances
                if since < end and lasts_until(until, cause) > start}

    def could_keep_apart(self, start, end):
        """Whether a job may have failed to form then. A destroyed host is missed for good."""
        is_short = any(self.begun(fault)[0] < end for fault in self.of_kind("destroy"))
        return is_short or not all(map(self.only_delays, self.causes_between(start, end)))

    def only_delays(self, cause):
        """A soak must keep its pauses shorter than the start-up timeout."""
        if kind_of(cause) == "partition":
            return self.over(cause) - self.begun(cause)[0] <= self.harmless_cut_s
        return kind_of(cause) in (*PAUSES, "packet_loss")
