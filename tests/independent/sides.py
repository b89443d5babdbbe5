"""Follows each side of a job into its next generation, and judges which of them may carry on."""

import time

from job import HANG_S, Mode, Stuck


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


def settle(trial, view, sides, rightful=()):
    """At most one side may carry on, the rightful one must, and none may name its own."""
    sides = [side for side in sides if side]
    winners = [side for side in sides if carries_on(trial, view, side)]
    trial.require("regroup", len(winners) < 2, f"{len(winners)} sides carried on: {winners}")
    if rightful and rightful not in winners:
        told = next(event for event in trial.job.events("refused") if event["pid"] in rightful)
        trial.require("regroup", False, f"a rightful side was refused: {told['message']}")
    for side in sides:
        failed = {event["generation"] for event in trial.job.events("failed")
                  if event["pid"] in side and event["generation"] >= view.generation}
        trial.allow_losses(side, failed)
    trial.last_view = None


def settle_split(trial, view, hosts, lost):
    """A majority of the whole generation is rightful whoever witnessed the exits."""
    inside = pids_of(view, trial.job.ranks_on(view, hosts))
    sides = [side - pids_of(view, lost) for side in (inside, set(view.pids) - inside)]
    larger = max(sides, key=len)
    settle(trial, view, sides, larger if 2 * len(larger) > len(view.pids) else ())
