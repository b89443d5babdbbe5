"""Holds a run's record against the promises. Each function yields (promise, what is wrong)."""

import dataclasses

from record import DONE, FAILED, UNREAD, WORKING


@dataclasses.dataclass
class Verdict:
    """What one side of one generation has to be told."""
    promise: str
    generation: int
    pids: list
    reasons: tuple
    must_name: set
    may_name: set
    one_list: bool = True
    may_exclude: set = frozenset()  # Its own ranks, if it may be told `excluded`.


def check(events, epochs, verdicts, calm_promise):
    """A failure that no verdict calls for counts against calm_promise."""
    members = {}
    for event in events:
        if event["kind"] == "complaint":
            yield event["promise"], f"pid {event['pid']}: {event['text']}"
        elif event["kind"] == "member":
            members.setdefault(event["generation"], {})[event["pid"]] = event
    failures = [event for event in events if event["kind"] == "failed"]

    for generation in members:
        yield from check_views(generation, members)
        yield from check_rivals(generation, members[generation])
        yield from check_one_list(generation, members.get(generation + 1, {}), failures)
    for epoch, ledgers in epochs.items():
        ranks = members[epoch[0]]
        for pids in group_by_view(ranks):
            if by_rank := {ranks[pid]["rank"]: ledgers[pid] for pid in pids if pid in ledgers}:
                yield from check_items(epoch, by_rank)
        sides = [verdict.pids for verdict in verdicts if verdict.generation == epoch[0]]
        for side in (*sides, members.get(epoch[0] + 1, ranks if not sides else ())):
            yield from check_agreement(epoch, ledgers, side)
    for verdict in verdicts:
        yield from check_verdict(verdict, failures)
    harmed = {verdict.generation for verdict in verdicts}
    for failure in failures:
        if failure["generation"] not in harmed:
            yield calm_promise, f"generation {failure['generation']} failed: {failure['message']}"


def check_items(epoch, ledgers):
    """P1 and P3. The clients have compared each item's bytes with those that were due."""
    done_times = [ledger.ended_ns for ledger in ledgers.values() if ledger.status == DONE]
    size = len(next(iter(ledgers.values())).accepted)
    if done_times and len(ledgers) < size:
        yield "P3", f"epoch {epoch} was done, but only ranks {sorted(ledgers)} began it"
    for target, ledger in ledgers.items():
        if done_times and ledger.last_delivery_ns > min(done_times):
            yield "P3", f"epoch {epoch} was done before rank {target}'s last delivery"
        for sender, delivered in enumerate(ledger.delivered):
            accepted = ledgers[sender].accepted[target] if sender in ledgers else 0
            if delivered in (accepted, UNREAD):
                continue
            text = f"epoch {epoch}, {sender} to {target}: {accepted} pushed, {delivered} delivered"
            if delivered > accepted or done_times:
                yield "P1", text
            if delivered < accepted and done_times:
                yield "P3", text


def check_agreement(epoch, ledgers, side):
    outcomes = {pid: ledgers[pid].status for pid in side if pid in ledgers}
    if {DONE, FAILED} <= set(outcomes.values()):
        names = {WORKING: "working", DONE: "done", FAILED: "failed"}
        yield "P6", f"epoch {epoch}: { {pid: names[status] for pid, status in outcomes.items()} }"


def check_verdict(verdict, failures):
    told = [failure for failure in failures
            if failure["generation"] == verdict.generation and failure["pid"] in verdict.pids]
    where = f"generation {verdict.generation}"
    for reason, lost in {(failure["reason"], tuple(failure["lost"])) for failure in told}:
        if reason not in verdict.reasons:
            yield verdict.promise, f"{where}: the reason is {reason}, not {verdict.reasons}"
        if missing := verdict.must_name - set(lost):
            yield verdict.promise, f"{where}: the list {lost} lacks {sorted(missing)}"
        excluded = verdict.may_exclude if reason == "excluded" else set()
        if excluded - set(lost):
            yield verdict.promise, f"{where}: {sorted(excluded)} are excluded by the list {lost}"
        if healthy := set(lost) - verdict.may_name - excluded:
            yield verdict.promise, f"{where}: the list {lost} names healthy {sorted(healthy)}"
        if list(lost) != sorted(set(lost)):
            yield verdict.promise, f"{where}: the list {lost} is not ascending"
    lists = {tuple(failure["lost"]) for failure in told}
    if verdict.one_list and len(lists) > 1:
        yield verdict.promise, f"{where}: one side got the lists {sorted(lists)}"


def check_one_list(generation, successors, failures):
    """All that stay in the job were told the same, however the losses overlapped."""
    lists = {tuple(failure["lost"]) for failure in failures
             if failure["generation"] == generation and failure["pid"] in successors}
    if len(lists) > 1:
        yield "P4", f"generation {generation}: those that went on got the lists {sorted(lists)}"


def check_views(generation, members):
    current, before = members[generation], members.get(generation - 1, {})
    for pids in group_by_view(current):
        if len({current[pid]["rank"] for pid in pids}) < len(pids):
            yield "regroup", f"generation {generation} has a rank twice"
    for pid, member in current.items():
        previous = before[pid]["rank"] if pid in before else -1
        if member["previous_ranks"][member["rank"]] != previous:
            yield "regroup", f"generation {generation}: pid {pid} was really rank {previous}"
        if member["launch_ranks"] != sorted(set(member["launch_ranks"])):
            yield "regroup", f"generation {generation} is not in the order of launch ranks"


def group_by_view(members):
    groups = {}
    for pid, member in members.items():
        view = (tuple(member["launch_ranks"]), tuple(member["previous_ranks"]))
        groups.setdefault(view, set()).add(pid)
    return list(groups.values())


def check_rivals(generation, members):
    """There is exactly one next generation, even across a cut."""
    if len(rivals := group_by_view(members)) > 1:
        yield "regroup", f"there are clashing views of generation {generation}: {rivals}"
