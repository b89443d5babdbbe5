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
        yield from check_rivals(generation, members[generation], epochs, verdicts)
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
        if healthy := set(lost) - verdict.may_name:
            yield verdict.promise, f"{where}: the list {lost} names healthy {sorted(healthy)}"
        if list(lost) != sorted(set(lost)):
            yield verdict.promise, f"{where}: the list {lost} is not ascending"
    lists = {tuple(failure["lost"]) for failure in told}
    if verdict.one_list and len(lists) > 1:
        yield verdict.promise, f"{where}: one side got the lists {sorted(lists)}"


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


def check_rivals(generation, members, epochs, verdicts):
    """Only the two sides of a cut may see a generation differently, and only one may run it."""
    rivals = group_by_view(members)
    sides = [set(verdict.pids) for verdict in verdicts if verdict.generation == generation]
    for side in sides or [set(members)]:
        if sum(bool(side & pids) for pids in rivals) > 1:
            yield "regroup", f"one side has clashing views of generation {generation}: {rivals}"
    ran = {pid for epoch, ledgers in epochs.items() if epoch[0] == generation
           for pid, ledger in ledgers.items() if ledger.status == DONE}
    if sum(bool(ran & pids) for pids in rivals) > 1:
        yield "regroup", f"two jobs ran as generation {generation}: {rivals}"
