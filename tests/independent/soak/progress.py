"""Nothing hangs or dies unbidden, and news comes in time."""

import collections

from world import CUT_BEYOND_TIMEOUT_S

CRASH_S = 1
# docs/guarantees.md: a jam may take as long again to clear, up to two minutes.
MAX_CLEARING_S = 120


def check_lives(world, stall_s):
    """Processes that suffer the same make one finding."""
    problems = collections.defaultdict(list)
    for process in world.history.processes:
        for problem in (*check_ending(world, process, stall_s),
                        *check_stalls(world, process, stall_s)):
            problems[problem].append(process)
    for (promise, text), processes in problems.items():
        yield promise, f"{len(processes)} processes, such as {processes[0]}, {text}"


def check_ending(world, process, stall_s):
    kind = process.ending.kind if process.ending else None
    if kind == "error":
        yield "states", f"got an exception: {process.ending.message}"
    elif kind == "unformed" and not world.could_keep_apart(process.started, process.ending.time):
        yield "states", f"could not join, though no fault explains it: {process.ending.message}"
    elif kind == "overdue" and process.stints:
        view = process.stints[-1].view
        if max(view.progress, default=0) < process.ending.time - stall_s:
            yield "P7", f"were still in {view} long after the end"
        else:
            yield "checker", f"were stopped in a slow phase of {view}: it needs a longer --grace"
    elif kind == "overdue":
        yield "newcomers", "were still waiting to join long after the end"
    elif process not in world.deaths:
        yield "P7", "died unbidden" if process.gone else "have a record that just stops"


def check_stalls(world, process, stall_s):
    """A newcomer may wait to join for any time, and a member while its phase delivers to anyone."""
    progress = [time for stint in process.stints for time in stint.view.progress
                if stint.entered < time < process.signs[-1]]
    signs = sorted(process.signs[1:] + progress)
    for start, end in zip(signs, signs[1:]):
        if end - start > stall_s and undisturbed_s(world, start, end) > stall_s:
            yield "P7", f"stood still for over {stall_s} s that no fault explains, before {end:.0f}"


def undisturbed_s(world, start, end):
    total_s, reached = 0, start
    for since, until, _ in world.disturbances:
        total_s += max(0, min(since, end) - reached)
        reached = max(reached, until + min(until - since, MAX_CLEARING_S))
    return total_s + max(0, end - reached)


def measure_news(world, verdicts, times):
    """Adds to `times` how long the last survivor took to hear of each loss, and yields the late."""
    slowest = {}
    for verdict in verdicts:
        if not (trigger := verdict.trigger) or trigger.kind in ("exit", "unknown"):
            continue
        for stint in verdict.stints:
            since = max(trigger.earliest + world.skew_s, stint.entered)
            if not was_paused(world, stint.process, since, stint.failure.time):
                entry = stint.failure.time - since, since, trigger, verdict
                slowest[trigger.cause] = max(slowest.get(trigger.cause, entry), entry,
                                             key=lambda entry: entry[0])
    for delay_s, since, trigger, verdict in slowest.values():
        others = world.causes_between(since, since + delay_s) - {trigger.cause}
        if trigger.kind != "crash":  # Only a pause or another silence can delay news of a silence.
            others = {cause for cause in others if not isinstance(cause, tuple)}
        times[trigger.kind + ", amid other faults" * bool(others)].append(delay_s)
        limit_s = CRASH_S if trigger.kind == "crash" else world.timeout_s + CUT_BEYOND_TIMEOUT_S
        if not others and delay_s > limit_s + trigger.latest - trigger.earliest - world.skew_s:
            promise = "crash time" if trigger.kind == "crash" else "cut time"
            yield promise, f"{verdict}; its host heard {delay_s:.2f} s after the {trigger.kind}"


def was_paused(world, process, start, end):
    freezes = [(world.begun(fault)[0], world.over(fault)) for fault in world.of_kind("freeze")
               if process.host in fault.hosts]
    return any(since < end and until > start for since, until in (*process.pauses, *freezes))
