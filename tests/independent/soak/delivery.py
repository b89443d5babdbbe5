"""P1 to P3. Targets have compared each item with the one that was due; this finds what is missing.

An account holds no count for each peer, only three balances: the sums, over its peers, of
(pushed - delivered) x the pair's weight x the peer's host to the power 0, 1 and 2. When an epoch is
done, the first ones of all accounts add up to zero. Where a host's accounts are missing, the others
give the same sum with each pair scaled by (sender's host - that) x (target's host - that), which
leaves out just the pairs with an end there. Three balances do so for up to two hosts.
"""

import collections

PRIME = 16_777_213
MAX_MISSING_HOSTS = 2
# Times are rounded, and each process converts its own to Unix time.
SAME_CLOCK_S = 0.0005


def check(world, tally):
    for process, promise, text in world.history.complaints:
        yield promise, f"{process}: {text}"
    for view in world.history.views:
        for epoch, accounts in view.epochs.items():
            where = f"{view}, round {epoch[0]}, lane {epoch[1]}"
            if any(account.done for account in accounts.values()):
                problems = [*check_all_began(world, view, epoch), *check_times(world, accounts),
                            *check_balances(world, view, accounts, tally)]
            else:
                tally["epochs failed"] += 1
                problems = check_totals(view, accounts)
            yield from ((promise, f"{where}: {text}") for promise, text in problems)


def check_all_began(world, view, epoch):
    """One that has no account of a done epoch must have been struck down in it."""
    for rank in range(view.size):
        stint = view.by_rank.get(rank)
        if stint and epoch in stint.accounts:
            continue
        if stint:
            last_round = max((number for number, _ in stint.accounts), default=0)
            began = not stint.failure and last_round >= epoch[0] - 1
        else:
            began = not world.occupants(view, rank)
        if not began:
            yield "P3", f"done, but rank {rank} never began it"


def check_times(world, accounts):
    first_done, last_delivery = {}, collections.defaultdict(float)
    for stint, account in accounts.items():
        host = stint.process.host
        last_delivery[host] = max(last_delivery[host], account.last_delivery)
        if account.done:
            first_done[host] = min(first_done.get(host, account.time), account.time)
    for host, time in first_done.items():
        early_s = max(last_delivery[host] - time, max(last_delivery.values()) - time - world.skew_s)
        if early_s > SAME_CLOCK_S:
            yield "P3", f"done on host {host} at least {early_s:.4f} s before the last delivery"


def check_balances(world, view, accounts, tally):
    absent = set(range(view.size)) - {stint.rank for stint in accounts}
    missing_hosts = {world.history.host_of(view, rank) for rank in absent}
    if len(missing_hosts) > MAX_MISSING_HOSTS:
        tally["epochs done, with too many accounts missing to balance"] += 1
        return
    tally["epochs done and balanced, but for a host or two" if absent
          else "epochs done and balanced"] += 1
    coefficients = polynomial_with_roots(missing_hosts)
    total = 0
    for stint, account in accounts.items():
        powers = (stint.process.host**power for power in range(len(coefficients)))
        total += dot(coefficients, powers) * dot(coefficients, account.balances)
    pushed, delivered = totals(accounts)
    if total % PRIME != 0 or (not absent and pushed != delivered):
        text = f"done, but the accounts don't balance: {pushed} pushed, {delivered} delivered"
        yield "P1", text
        yield "P3", text


def check_totals(view, accounts):
    pushed, delivered = totals(accounts)
    if len(accounts) == view.size and delivered > pushed:
        yield "P1", f"{pushed} pushed, but {delivered} delivered"


def totals(accounts):
    return (sum(account.pushed for account in accounts.values()),
            sum(account.delivered for account in accounts.values()))


def polynomial_with_roots(roots):
    """Its coefficients, from the constant up."""
    coefficients = [1]
    for root in roots:
        coefficients = [lower - root * same
                        for lower, same in zip([0, *coefficients], [*coefficients, 0])]
    return coefficients


def dot(first, second):
    return sum(left * right for left, right in zip(first, second))
