"""Who counts in a generation's quorum, and who wins a tie. No client has a Checkpoints."""

# After so many failed admissions in a row, new hosts are not put on probation.
MOST_FAILED_ADMISSIONS = 3
# A replacement that has run this long when an interim is entered had applied in time for it.
TIME_TO_APPLY_S = 1


def is_quorum(voters, electorate, preferred):
    """More than half of the hosts, or half with the preferred one, or else with the lowest."""
    first = preferred if preferred in electorate else min(electorate)
    return (2 * len(voters & electorate), first in voters) >= (len(electorate), True)


def seats_in(world, view):
    """The seats of an interim: veterans that were lost before it was formed, never entered it, and
    are in every list of it."""
    absent = set(view.previous_ranks) - set(view.by_rank)
    for stint in view.told:
        # An interim has a loss from its start, which goes before these reasons.
        if stint.failure.reason in ("regrouping", "broken_link"):
            return set()
        if stint.failure.reason == "lost":
            absent &= set(stint.failure.lost)
    if not absent or not view.parent:
        return set()
    hosts = {stint.process.host for stint in view.stints}
    lost = {rank for host in hosts for rank in world.losses(view.parent, host, view.entered)}
    return {rank for rank in absent if view.previous_ranks[rank] in lost}


def hosts_with_replacements(world, view, surely_waiting=False):
    """A seat in an interim gives its host a vote only if a replacement is waiting there."""
    def may_count(process):
        death = world.deaths.get(process)
        if not surely_waiting:
            if death and death.kind == "exit":
                death = death._replace(latest=process.ending.time + world.skew_s)
            return (process.started < view.entered
                    and not (death and death.latest + TIME_TO_APPLY_S < view.entered))
        return (process.started + TIME_TO_APPLY_S + world.skew_s < view.entered
                and not (death and death.earliest < view.entered))

    replaced = {seat for seat in seats_in(world, view) for dead in world.occupants(view, seat)[:1]
                for other in world.by_launch_rank[view.launch_ranks[seat]]
                if other.started > dead.started and may_count(other)}
    return world.history.hosts_of(view, replaced)


def launchers_in(world, view):
    """By host, for those with more than seats. A set is empty if the host's record was lost."""
    launchers = {}
    for rank in set(range(view.size)) - seats_in(world, view):
        launchers.setdefault(world.history.host_of(view, rank), set()).update(
            process.launcher for process in world.occupants(view, rank))
    return launchers


def on_probation(world, view, host):
    """The answers that the records allow. It lasts for a launcher's first generation, and for an
    interim after that."""
    if view.generation == 0:
        return {False}
    if not view.parent:
        return {False, True}
    before = launchers_in(world, view.parent).get(host)
    if before is None:
        return {True}
    if_old = on_probation(world, view.parent, host) if seats_in(world, view) else {False}
    if host in world.history.hosts_of(view, set(view.previous_ranks) - seats_in(world, view)):
        return if_old
    now = launchers_in(world, view).get(host)
    if before and now and not before & now:
        return {True}
    return if_old if before == now and len(now) == 1 else if_old | {True}


def may_follow_failed_admissions(world, view):
    for _ in range(MOST_FAILED_ADMISSIONS):
        if not (parent := view.parent):
            return view.generation > 0
        kept = {view.previous_ranks[rank]
                for rank in set(view.previous_ranks) - seats_in(world, view)}
        lost = set(range(parent.size)) - kept
        if not lost or not all(True in on_probation(world, parent, host) for host in
                               world.history.hosts_of(parent, lost - seats_in(world, parent))):
            return False
        view = parent
    return True


def may_have_a_third_voter(world, view, hosts):
    """A host that has only seats votes too, if a replacement there was in time."""
    unrecorded = {seat for seat in seats_in(world, view) if not world.occupants(view, seat)}
    return bool((hosts_with_replacements(world, view) | world.history.hosts_of(view, unrecorded))
                - set(hosts))


def preferred_host(world, view):
    """The second of two, if the first alone is on probation. Where the records can't show that, one
    host still wins the tie: the one that fared better."""
    def fate(host):
        stints = [stint for stint in view.stints if stint.process.host == host]
        if any(stint.next_view for stint in stints):
            return 1
        return -any(stint.process.ending and stint.process.ending.kind == "refused"
                    for stint in stints)

    hosts = sorted(launchers_in(world, view))
    if len(hosts) != 2:
        return None
    first, second = hosts
    answers = {one and not other for one in on_probation(world, view, first)
               for other in on_probation(world, view, second)}
    if may_have_a_third_voter(world, view, hosts) or may_follow_failed_admissions(world, view):
        answers.add(False)
    is_second = fate(second) > fate(first) if len(answers) > 1 else answers.pop()
    return second if is_second else None
