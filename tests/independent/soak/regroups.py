"""Regrouping: one line of generations, by majorities, with all survivors and waiting newcomers."""

import collections

from verdicts import as_ranges

# A newcomer that has been running this long before a failure is surely waiting.
SETTLED_IN_S = 3


def check(world):
    views = world.history.views
    yield from check_succession(views)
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
    """Any exit may have been witnessed, but not the end of a destroyed host."""
    parent, kept = view.parent, set(view.kept)
    dropped = set(range(parent.size)) - kept
    hosts = sorted({world.history.host_of(parent, rank) for rank in kept})
    by_host = (without_refusals(world.losses(parent, host, view.entered)) for host in hosts)
    reasons = world.losses_in_company(dropped, view.entered, next(by_host), by_host)
    if healthy := dropped - set(reasons):
        yield f"the healthy ranks {as_ranges(healthy)} of the generation before were left out"
    losses = world.losses(parent, hosts[0], view.entered)
    exited = {rank for rank in dropped for loss in losses.get(rank, ())
              if loss.kind in ("crash", "exit", "power_loss", "unknown")}
    lost_with_records = {rank for rank in dropped if not world.occupants(parent, rank)}
    counted = set(range(parent.size)) - exited - lost_with_records
    if (2 * len(kept), min(counted) in kept) < (len(counted), True):
        yield f"a minority regrouped: {as_ranges(kept)} of {as_ranges(counted)}"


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
        if view not in wronged and process.stints[-1].rank not in gone and has_quorum(view, gone):
            wronged.add(view)
            yield "regroup", (f"{view}: {process.stints[-1]} was refused, though only "
                              f"{as_ranges(gone)} were lost ({process.ending.message})")


def gone_for(stint, losses):
    """Others' refusals can't justify this one, or a side would excuse itself. Nor can a host that
    was destroyed later, but for those of its processes that this one was told had been lost."""
    named = stint.failure.lost if stint.failure and stint.failure.reason == "lost" else ()
    return {rank for rank in losses for loss in losses[rank]
            if loss.kind != "exit" and (loss.kind != "unknown" or rank in named)}


def has_quorum(view, gone):
    """Until a view has finished an epoch, it may need a majority of its old members too."""
    electorates = [set(range(view.size))]
    if view.previous_ranks and not view.finished_an_epoch:
        electorates.append(set(view.previous_ranks))
    return all((2 * len(ranks - gone), min(ranks) not in gone) >= (len(ranks), True)
               for ranks in electorates)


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
