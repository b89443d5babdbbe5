"""Follows each side of a job into its next generation, and judges which of them may carry on."""

import time
from operator import itemgetter

from job import HANG_S, Mode, Stuck
from network_faults import is_quorum


def pids_of(view, ranks):
    return {view.pids[rank] for rank in ranks}


def await_entry(trial, pids, generation):
    """Returns within a millisecond of their entering it, which is sooner than Job.hear() can."""
    deadline = time.monotonic() + HANG_S
    for pid in pids:
        path = trial.job.folder / f"{pid}.events"
        while (text := path.read_text()).count('"member"') <= generation:
            if '"refused"' in text or time.monotonic() > deadline:
                raise Stuck(f"pid {pid} did not enter generation {generation}: {text[-300:]}")
            time.sleep(0.0005)


def carries_on(trial, view, side):
    """Waits for these pids to run a later generation than `view` alone, or to be refused."""
    job = trial.job
    job.set_mode(Mode.brief)

    def attempt():
        events = [event for event in job.events() if event["pid"] in side]
        if {event["pid"] for event in events if event["kind"] == "refused"} == side:
            return ["refused"]
        members = [event for event in events if event["kind"] == "member"]
        newest = max(members, key=lambda member: member["generation"])
        runners = [event for event in events
                   if event["kind"] == "running" and event["generation"] == newest["generation"]]
        is_whole = len(runners) == len(newest["launch_ranks"]) == len(side)
        return newest["generation"] > view.generation and is_whole and ["running"]

    return job.wait(f"pids {sorted(side)} to carry on or be refused", attempt) == ["running"]


def settle(trial, view, sides, rightful=(), is_heard=False):
    """At most one side may carry on, the rightful one must, and none may name its own.

    If the verdict `is_heard` across the split, a side that loses may be told that it is excluded.
    Returns the sides that carried on.
    """
    sides = [side for side in sides if side]
    winners = [side for side in sides if carries_on(trial, view, side)]
    trial.require("regroup", len(winners) < 2, f"{len(winners)} sides carried on: {winners}")
    if rightful and rightful not in winners:
        told = next(event for event in trial.job.events("refused") if event["pid"] in rightful)
        trial.require("regroup", False, f"a rightful side was refused: {told['message']}")
    for side in sides:
        failed = {event["generation"] for event in trial.job.events("failed")
                  if event["pid"] in side and event["generation"] >= view.generation}
        trial.allow_losses(side, failed, may_be_excluded=is_heard and side not in winners)
    trial.last_view = None
    return winners


def settle_split(trial, view, hosts, lost, is_heard=False):
    """The side with most hosts carries on, however few of its processes live, and no other may.

    A regroup may have dropped the emptied hosts before the split. So a side is rightful if it is a
    quorum of every generation that spans the split, and barred unless it is one of the last.
    """
    job = trial.job
    parts = set(hosts), job.hosts_of(view.pids) - set(hosts)
    sides = [pids_of(view, job.ranks_on(view, part)) - pids_of(view, lost) for part in parts]
    winners = settle(trial, view, sides, is_heard=is_heard)
    electorates = [job.hosts_of(view.pids[rank] for rank in member["launch_ranks"])
                   for member in sorted(job.events("member"), key=itemgetter("generation"))]
    for part, side in zip(parts, sides):
        votes = [is_quorum(part, electorate) for electorate in electorates
                 if all(electorate & each for each in parts)]
        has_split_nothing = not all(sides)  # The regroup may have come first, and left one side.
        if side in winners:
            trial.require("regroup", votes[-1] or has_split_nothing,
                          f"the minority of hosts {sorted(part)} carried on")
        else:
            trial.require("regroup", not side or not all(votes),
                          f"the majority of hosts {sorted(part)} was refused")
