"""Regrouping: one line of generations, by majorities of hosts, with survivors and newcomers."""

import collections

from electorate import hosts_with_replacements, is_quorum, preferred_host, seats_in
from history import BLOWS
from verdicts import as_ranges

# A newcomer that has been running this long before a failure is surely waiting.
SETTLED_IN_S = 3


def check(world):
    views = world.history.views
    yield from check_succession(views)
    yield from check_rivals(views)
    for view in views:
        yield from (("regroup", f"{view}: {text}") for text in check_lineup(view))
        if view.parent:
            yield from (("regroup", f"{view}: {text}") for text in check_majority(world, view))
            yield from check_newcomers(world, view)
    yield from check_refusals(world)


def check_succession(views):
    """Each view that finishes an epoch descends from the last that did, so no two sides go on."""
    latest = {}
    for view in views:
        if not view.finished_an_epoch:
            continue
        before, ancestor = latest.get(view.job), view.parent
        while before and ancestor and ancestor is not before:
            ancestor = ancestor.parent
        is_traceable = before and oldest_ancestor(view).generation <= before.generation
        if is_traceable and ancestor is None:
            yield "regroup", f"two sides finished epochs: {before}, and {view}"
        latest[view.job] = view


def check_rivals(views):
    """There is exactly one next generation, whether or not it finishes an epoch."""
    firsts = {}
    for view in views:
        if (first := firsts.setdefault((view.job, view.generation), view)) is not view:
            yield "regroup", f"a generation has two lineups: {first}, and {view}"


def oldest_ancestor(view):
    """Generation 0, unless the records that link them were lost."""
    while view.parent:
        view = view.parent
    return view


def check_lineup(view):
    if len(view.by_rank) < len(view.stints):
        yield "two processes have the same rank"
    if len(view.parents) > 1:
        yield f"its members come from {view.parents}"
    if any(list(ranks) != sorted(set(ranks)) for ranks in (view.launch_ranks, view.kept)):
        yield "its ranks are not in the old order"
    for stint in view.stints:
        stints = stint.process.stints
        before = stints[stints.index(stint) - 1] if stint is not stints[0] else None
        if view.previous_ranks.get(stint.rank) != (before.rank if before else None):
            yield f"{stint} was really {before or 'a newcomer'}"
        if before and before.view.generation + 1 != view.generation:
            yield f"{stint} came from {before.view}"
        if view.launch_ranks[stint.rank] != stint.process.launch_rank:
            yield f"{stint} was launched as rank {stint.process.launch_rank}"


def check_majority(world, view):
    parent, kept = view.parent, set(view.kept)
    dropped = set(range(parent.size)) - kept
    hosts = sorted({world.history.host_of(parent, rank) for rank in kept})
    by_host = (without_refusals(world.losses(parent, host, view.entered)) for host in hosts)
    reasons = world.losses_in_company(dropped, view.entered, next(by_host), by_host)
    if healthy := dropped - set(reasons):
        yield f"the healthy ranks {as_ranges(healthy)} of the generation before were left out"
    # Those that only keep their seats in an interim neither vote for it, nor count in it.
    present = kept - {view.previous_ranks[seat] for seat in seats_in(world, view)}
    voters, electorate, left = votes_for(world, view, present or kept)
    counted = world.history.hosts_of(parent, set(range(parent.size)) - seats_in(world, parent))
    counted |= voters & hosts_with_replacements(world, parent)
    counted |= hosts_with_replacements(world, parent, surely_waiting=True)
    named = hosts_named(world, view) - voters
    preferred = preferred_host(world, parent)
    if not (may_regroup(voters, electorate, left, named, preferred)
            or may_regroup(voters & counted, counted, left, named, preferred)):
        yield f"a minority regrouped: hosts {as_ranges(voters)} of {as_ranges(electorate)}"


def hosts_named(world, view):
    """Those that all who have gone on to that view were told of, and that were dead or silent."""
    parent = view.parent
    deaths = world.agent_deaths(parent)
    named = []
    speakers = {stint.process.host: stint for stint in parent.told if stint.next_view is view}
    for stint in speakers.values():
        failure = stint.failure
        losses = world.losses(parent, stint.process.host, failure.time)
        silent = {rank for rank in losses
                  if any(loss.kind not in ("crash", "exit") for loss in losses[rank])}
        dead = {host for host, (earliest, _) in deaths.items() if earliest < failure.time}
        named.append((dead | world.history.hosts_of(parent, silent))
                     - world.history.hosts_of(parent, set(range(parent.size)) - set(failure.lost)))
    return set.intersection(*named) if named else set()


def may_regroup(voters, electorate, left, named, preferred):
    """The named no longer count, if the rest could decide that list."""
    def has_majority(some, among):
        return is_quorum(some, among, preferred) or is_quorum(some, among - left, preferred)

    rest = electorate - named
    return (has_majority(voters, electorate)
            or has_majority(rest, electorate) and has_majority(voters, rest))


def votes_for(world, view, kept):
    """A host whose processes are all gone may have voted, unless it was dead or cut off."""
    parent = view.parent
    dropped = set(range(parent.size)) - kept
    hosts = sorted({world.history.host_of(parent, rank) for rank in kept})
    losses = without_refusals(world.losses(parent, hosts[0], view.entered))
    running = {rank for rank in dropped if world.occupants(parent, rank)
               and not any(loss.kind in ("crash", "exit", "power_loss", "destroy")
                           for loss in losses.get(rank, ()))}
    cut_off = {rank for rank in losses for loss in losses[rank]
               if loss.kind == "cut" and loss.certain and loss.latest < view.conceived}
    dead = {host for host, (_, latest) in world.agent_deaths(parent).items()
            if latest < view.conceived}
    electorate = world.history.hosts_of(parent, range(parent.size))
    voters = set(hosts) | electorate - dead - world.history.hosts_of(parent, running | cut_off)
    return voters, electorate, hosts_that_left(world, parent, view.entered) - set(hosts)


def hosts_that_left(world, view, time):
    """In good order: one process at least, and none is still running or was refused."""
    endings = collections.defaultdict(set)
    for rank in range(view.size):
        for process in world.occupants(view, rank):
            has_ended = process.ending and process.ending.time - world.skew_s < time
            endings[process.host].add(process.ending.kind if has_ended else "running")
    return {host for host, kinds in endings.items() if kinds - set(BLOWS) == {"leaving"}}


def without_refusals(losses):
    """One that is left out is refused, and exits. So that exit is no reason to leave it out."""
    def is_refusal(loss):
        return loss.kind == "exit" and loss.cause.ending.kind == "refused"
    return {rank: reasons for rank in losses
            if (reasons := [loss for loss in losses[rank] if not is_refusal(loss)])}


def check_refusals(world):
    """Only those may be refused who reach no majority, or were named by others that went on."""
    refused = collections.defaultdict(list)
    for process in world.history.processes:
        if process.ending and process.ending.kind == "refused":
            refused[process.stints[-1].view, process.host].append(process)
    wronged = set()
    for (view, host), processes in refused.items():
        process = min(processes, key=lambda process: process.ending.time)
        others_went_on = any(stint.next_view for stint in view.stints)
        losses = world.losses(view, host, process.ending.time, excluded=others_went_on)
        gone = gone_for(process.stints[-1], losses)
        if view in wronged or process.stints[-1].rank in gone:
            continue
        if has_quorum(world, view, {rank: losses[rank] for rank in gone}, process.ending.time):
            wronged.add(view)
            yield "regroup", (f"{view}: {process.stints[-1]} was refused, though only "
                              f"{as_ranges(gone)} were lost ({process.ending.message})")


def gone_for(stint, losses):
    """Others' refusals can't justify this one, or a side would excuse itself. Nor can a host that
    was destroyed later, but for those of its processes that this one was told had been lost."""
    named = stint.failure.lost if stint.failure and stint.failure.reason == "lost" else ()
    return {rank for rank in losses for loss in losses[rank]
            if loss.kind != "exit" and (loss.kind != "unknown" or rank in named)}


def has_quorum(world, view, losses, time):
    """The death of processes costs no vote. A cut does, and the death of a host or its launcher."""
    history = world.history
    silent = {rank for rank in losses if any(loss.kind not in ("crash", "exit")
                                             for loss in losses[rank])}
    dead = {host for host, (earliest, _) in world.agent_deaths(view).items() if earliest < time}
    left = hosts_that_left(world, view, time)
    absent = dead | left | history.hosts_of(view, silent)
    # If it can't be told whether a replacement was in time, its host may count against the voters,
    # and need not count for them.
    electorate = (history.hosts_of(view, set(range(view.size)) - seats_in(world, view))
                  | hosts_with_replacements(world, view, surely_waiting=True)
                  | hosts_with_replacements(world, view) & absent)
    voters = electorate - absent
    preferred = preferred_host(world, view)
    # A host that left behind a cut can't have said so.
    return (is_quorum(voters, electorate - left, preferred)
            and (not silent or is_quorum(voters, electorate, preferred)))


def check_newcomers(world, view):
    """In a quiet regroup, a process that has long been waiting for an empty place gets it."""
    causes = world.causes_between(view.conceived - SETTLED_IN_S, view.entered)
    if any(not isinstance(cause, tuple) for cause in causes):  # Anything but kills.
        return
    passed_over = []
    for launch_rank in set(world.by_launch_rank) - set(view.launch_ranks):
        for process in world.by_launch_rank[launch_rank]:
            death = world.deaths.get(process)
            waits_until = min([stint.entered for stint in process.stints]
                              + [death.earliest if death else process.gone or float("inf")])
            if process.started + SETTLED_IN_S < view.conceived and waits_until > view.entered + 1:
                passed_over.append(process)
    if passed_over:
        yield "newcomers", f"{view} left out {len(passed_over)} that waited, like {passed_over[0]}"
