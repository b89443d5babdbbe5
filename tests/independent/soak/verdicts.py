"""P4 to P6: what each process was told when a generation failed, against what had happened."""

import collections
import dataclasses
import functools

from history import Failure
from electorate import is_quorum, preferred_host

# From an alarm to the news.
RULING_S = 1


@dataclasses.dataclass
class Verdict:
    """One reason and list, as told on one host."""
    view: object
    failure: Failure  # As first told on any host, since a paused process hears late.
    stints: list
    losses: dict  # By rank, the reasons to name it.

    @functools.cached_property
    def trigger(self):
        """The first loss that the list reports."""
        named = [loss for rank in self.failure.lost for loss in self.losses.get(rank, ())]
        return min(named, key=lambda loss: loss.earliest, default=None)

    @property
    def next_views(self):
        return {stint.next_view for stint in self.stints} - {None}

    def __str__(self):
        return (f"{self.view}: {self.stints[0]} was told {self.failure.reason} "
                f"{as_ranges(self.failure.lost)} at {self.failure.time:.2f}")


def as_ranges(ranks):
    ranks = set(ranks)
    firsts = sorted(rank for rank in ranks if rank - 1 not in ranks)
    lasts = sorted(rank for rank in ranks if rank + 1 not in ranks)
    ranges = (f"{first}-{last}" if first < last else str(first)
              for first, last in zip(firsts, lasts))
    return f"[{','.join(ranges)}]"


def gather(world, view):
    first_told, groups = {}, collections.defaultdict(list)
    for stint in sorted(view.told, key=lambda stint: stint.failure.time):
        failure = first_told.setdefault((stint.failure.reason, stint.failure.lost), stint.failure)
        groups[failure, stint.process.host].append(stint)
    verdicts = [Verdict(view, failure, stints, reasons_to_name(world, view, host, failure))
                for (failure, host), stints in groups.items()]
    return [in_its_company(world, verdict, verdicts) for verdict in verdicts]


def reasons_to_name(world, view, host, failure):
    """One that leaves in good order after `failed` is not named, or a wrong list would excuse the
    next: those that it casts out are refused, and exit."""
    losses = world.losses(view, host, failure.time, failure.reason == "excluded")
    for stint in view.told:
        if reasons := [loss for loss in losses.pop(stint.rank, ()) if loss.kind != "exit"]:
            losses[stint.rank] = reasons
    return losses


def in_its_company(world, verdict, verdicts):
    """Its company are the hosts that were told the same, and went on with it."""
    failure = verdict.failure
    company = (other.losses for other in verdicts
               if other.failure == failure and other.next_views & verdict.next_views)
    losses = world.losses_in_company(failure.lost, failure.time, verdict.losses, company)
    return dataclasses.replace(verdict, losses=losses)


def check(world, view, verdicts):
    """Hosts that were told the same wrong thing make one finding."""
    problems = {}
    for verdict in verdicts:
        for promise, text in (*check_reason(verdict), *check_list(world, verdict)):
            problems.setdefault((promise, text, verdict.failure), verdict)
    for (promise, text, failure), verdict in problems.items():
        yield promise, f"{verdict}, {text} ({failure.message})"
    yield from check_one_list(world, view, verdicts)
    yield from check_whole_hosts(verdicts)
    yield from check_one_outcome(view, verdicts)


def check_reason(verdict):
    """Nothing in a soak resets a connection. Only a loss may fail a job, or a round meant to."""
    reason, lost = verdict.failure.reason, verdict.failure.lost
    if reason not in ("lost", "excluded") or not lost:
        if reason not in verdict.view.provoked:
            yield "P4" if verdict.losses else "P5", "which no fault calls for"
    elif any((stint.rank in lost) != (reason == "excluded") for stint in verdict.stints):
        yield "P4", "though `excluded` is for just those on the list"
    if list(lost) != sorted(set(lost)) or any(rank >= verdict.view.size for rank in lost):
        yield "P4", "which are not ranks in ascending order"


def check_list(world, verdict):
    """A list may lack a later loss, but not an earlier one, nor part of a host or of a side."""
    lost, trigger = set(verdict.failure.lost), verdict.trigger
    if healthy := lost - set(verdict.losses):
        text = f"but {as_ranges(healthy)} were not lost"
        yield "P4", text
        if not trigger and world.causes_between(verdict.view.entered, verdict.failure.time):
            yield "P5", text
    if not trigger:
        return
    sole_reasons = (losses[0] for rank, losses in verdict.losses.items()
                    if rank in lost and len(losses) == 1)
    reported = {trigger.cause, *(loss.cause for loss in sole_reasons if loss.kind != "crash")}
    due = {rank for rank, losses in verdict.losses.items() for loss in losses
           if loss.certain and (loss.cause in reported or loss.latest < trigger.earliest)}
    if due - lost:
        yield "P4", f"but {as_ranges(due - lost)} were lost too"


def check_one_list(world, view, verdicts):
    """Those that go on together got one list, unless no majority of the hosts was running."""
    sides = collections.defaultdict(dict)
    for verdict in verdicts:
        for next_view in verdict.next_views if had_running_majority(world, view, verdict) else ():
            sides[next_view].setdefault(verdict.failure.lost, verdict)
    for first, *others in (side.values() for side in sides.values()):
        for other in others:
            yield "P4", f"one side got two lists. {first}, and {other}"


def had_running_majority(world, view, verdict):
    hosts = world.history.hosts_of(view, range(view.size))
    time = verdict.failure.time
    if not (frozen := world.frozen(time - RULING_S, time)):
        return True
    dead = {host for host, (earliest, _) in world.agent_deaths(view).items() if earliest < time}
    return is_quorum(hosts - frozen - dead, hosts, preferred_host(world, view))


def check_whole_hosts(verdicts):
    """No cut runs through a host, so a process that was cast out alive has its host with it."""
    cast_out = collections.defaultdict(set)
    for verdict in verdicts:
        for stint in verdict.stints if verdict.failure.reason == "excluded" else ():
            if stint.process.ending and stint.process.ending.kind == "refused":
                cast_out[stint.process.host].add(stint.rank)
    for verdict in verdicts:
        mates = cast_out[verdict.stints[0].process.host]
        if mates and verdict.failure.reason == "lost":
            yield "P4", f"{verdict}, while {as_ranges(mates)} on its host were told `excluded`"


def check_one_outcome(view, verdicts):
    """One that had `done` where another failed must be on another side, or lost."""
    for verdict in verdicts:
        for epoch, peer in outcomes_that_differ(view, verdict):
            is_apart = peer.rank in verdict.losses or verdict.failure.reason == "excluded"
            if peer.next_view in verdict.next_views or not is_apart:
                yield "P6", f"{verdict}, but {peer} had done in round {epoch[0]}, lane {epoch[1]}"
                return


def outcomes_that_differ(view, verdict):
    failed = {epoch for stint in verdict.stints
              for epoch, account in stint.accounts.items() if not account.done}
    return [(epoch, peer) for epoch in failed
            for peer, account in view.epochs[epoch].items() if account.done]
