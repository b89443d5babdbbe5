"""Scenarios about who may regroup: large crashes, firewalls that answer, and the pause limit."""

import time
from signal import SIGCONT, SIGKILL, SIGSTOP

from firewalls import FIREWALLS, REFUSES_CALLS, draw_firewall, prepare_firewall, raise_firewall
from job import Mode
from network_faults import all_hosts, expect_two_sides, lesser_host, some_hosts
from regroup_faults import expect_one_winner_at_most
from sides import await_entry, carries_on, pids_of, settle, settle_split
from trial import SLACK_S

PAUSE_LIMIT_S = 4


def enlarge(trial, most=256):
    """From 64 processes up, on even or ragged hosts."""
    shape, random = trial.job.shape, trial.random
    grids = ((2, 32), (4, 16), (16, 4), (64, 1), (16, 8), (32, 4), (12, 16), (16, 16))
    hosts, each = random.choice([grid for grid in grids if grid[0] * grid[1] <= most])
    shape.per_host = [each] * hosts
    if random.random() < 0.4:
        for _ in range(hosts * each):
            giver, taker = random.sample(range(hosts), 2)
            if shape.per_host[giver] > 1 and shape.per_host[taker] < 24:
                shape.per_host[giver] -= 1
                shape.per_host[taker] += 1
    shape.hops, shape.conveyors, shape.max_item_bytes = random.randint(2, 3), 1, 16
    shape.memory_bytes, shape.max_nap_s, shape.timeout_s = 8 << 20, 0.25, 10
    trial.job.set_mode(Mode.brief)


def few_survivors(trial, view):
    """One process, a few, one host, or one process of each host."""
    random = trial.random
    by_host = [ranks for host in all_hosts(trial) if (ranks := trial.job.ranks_on(view, [host]))]
    choices = (trial.pick(view.ranks, 1), trial.pick(view.ranks, len(view.pids) // 8),
               random.choice(by_host), [random.choice(ranks) for ranks in by_host])
    return random.choice([ranks for ranks in choices if len(ranks) < len(view.pids)])


def crash_all_but(trial, view, survivors):
    """They must hear of it in time, and carry on."""
    lost = view.without(survivors)
    died, at_once = trial.crash(view, lost)
    failures = trial.told(view, survivors, lost, exact=at_once)
    trial.in_time("crash time", failures, died, 0.3 + SLACK_S)
    side = pids_of(view, survivors)
    settle(trial, view, [side], side)


def mass_crash(trial):
    """Most of a large job dies, perhaps stopped first so that none passes on any news."""
    enlarge(trial)
    view = trial.start()
    trial.load(view, (Mode.brief, Mode.flood))
    survivors = few_survivors(trial, view)
    if trial.random.random() < 0.5:
        trial.send(SIGSTOP, view, view.without(survivors))
        time.sleep(trial.random.choice((0, 2)))
    crash_all_but(trial, view, survivors)


def mass_crash_with_restarts(trial):
    """Replacements answer at the ports of the dead."""
    enlarge(trial, most=64)
    trial.job.shape.flags = ("--restart",)
    view = trial.start()
    survivors = few_survivors(trial, view)
    lost = view.without(survivors)
    trial.crash(view, lost)
    trial.told(view, survivors, lost, exact=False)
    last = trial.running_without(pids_of(view, lost))
    trial.require("regroup", pids_of(view, survivors) <= set(last.pids), "a survivor fell out")
    trial.allow_losses(last.pids, range(1, last.generation))


def mass_crash_around_sleepers(trial):
    """The survivors sleep through it. With no pause limit, they must carry on."""
    if trial.random.random() < 0.5:
        enlarge(trial, most=128)
    view = trial.start()
    trial.load(view, (Mode.brief, Mode.flood))
    survivors = few_survivors(trial, view)
    paused = trial.random.choice((survivors, trial.pick(survivors, len(survivors))))
    trial.send(SIGSTOP, view, paused)
    trial.crash(view, view.without(survivors))
    time.sleep(trial.random.choice((0.1, 2, trial.job.shape.timeout_s + 2)))
    trial.send(SIGCONT, view, paused)
    side = pids_of(view, survivors)
    settle(trial, view, [side], side)


def mass_crash_after_regroup(trial):
    """A few processes die, and nearly all the rest just as the next generation begins."""
    enlarge(trial, most=128)
    view = trial.start()
    survivors = few_survivors(trial, view)
    first = trial.pick(view.without(survivors), 1)
    side = pids_of(view, survivors)
    trial.crash(view, first)
    await_entry(trial, trial.random.choice((side, [min(side)])), generation=1)
    time.sleep(trial.random.choice((0, 0.002, 0.02)))
    trial.crash(view, view.without(survivors))
    settle(trial, view, [side], side)


def dwindle(trial):
    """Each new generation loses about half of its processes at once, until one is left."""
    if trial.random.random() < 0.5:
        enlarge(trial, most=64)
    view = trial.start()
    alive = trial.random.sample(view.ranks, len(view.pids))
    side = pids_of(view, alive[:1])
    generation = 0
    while len(alive) > 1:
        await_entry(trial, side, generation)
        kept = trial.random.randint(max(1, len(alive) // 3), (len(alive) + 1) // 2)
        trial.send(SIGKILL, view, alive[kept:])
        alive, generation = alive[:kept], generation + 1
    settle(trial, view, [side], side)


def firewall(trial):
    """Whatever it answers, it must look like a cut."""
    view = trial.start()
    draw_firewall(trial)
    trial.load(view)
    hosts = some_hosts(trial)
    expect_two_sides(trial, view, hosts, raise_firewall(trial, hosts))


def firewall_and_crashes(trial):
    """Up to a third of the job dies shortly before or after a firewall goes up."""
    if trial.random.random() < 0.25:
        enlarge(trial, most=64)
    view = trial.start()
    draw_firewall(trial)
    trial.load(view, (Mode.brief, Mode.flood))
    hosts = some_hosts(trial)
    lost = trial.pick(view.ranks, len(view.pids) // 3)
    faults = [lambda: trial.crash(view, lost), lambda: raise_firewall(trial, hosts)]
    for fault in trial.random.sample(faults, 2):
        fault()
        time.sleep(trial.random.choice((0, 0.1, 0.25, 0.28, 1)))
    settle_split(trial, view, hosts, lost)


def firewall_against_calls(trial):
    """Connections that stand go on working, so the firewall shows only in the next regroup."""
    view = trial.start()
    prepare_firewall(trial, REFUSES_CALLS)
    trial.load(view)
    hosts = some_hosts(trial)
    raise_firewall(trial, hosts)
    time.sleep(1)
    lost = trial.pick(view.ranks, 1)
    trial.crash(view, lost)
    trial.told(view, view.without(lost), lost)
    settle_split(trial, view, hosts, lost, is_heard=True)


def firewall_during_regroup(trial):
    """It goes up while the next generation connects, perhaps with replacements or spares."""
    trial.job.shape.flags = trial.random.choice(((), ("--restart",), ("--spares", 1)))
    view = trial.start()
    draw_firewall(trial)
    trial.load(view, [Mode.brief])
    hosts = some_hosts(trial)
    lost = trial.pick(view.ranks, 1)
    trial.crash(view, lost)
    time.sleep(trial.random.uniform(0.24, 0.32))
    raise_firewall(trial, hosts)
    expect_one_winner_at_most(trial, view, hosts, lost)


def crash_behind_a_brief_firewall(trial):
    """It resets nothing and is gone well within the timeout, so only the crash may be named."""
    trial.job.shape.timeout_s = 10
    view = trial.start()
    draw_firewall(trial, [manner for manner in FIREWALLS if manner != "resets"])
    trial.load(view)
    raise_firewall(trial, some_hosts(trial))
    time.sleep(trial.random.uniform(0, 1))
    lost = trial.pick(view.ranks, 1)
    trial.crash(view, lost)
    time.sleep(trial.random.uniform(0.5, 2))
    trial.job.network.heal()
    trial.told(view, view.without(lost), lost)
    trial.regrouped(view, view.without(lost))


def mass_crash_during_cut(trial):
    """The cut heals in time, and only then can the closes arrive."""
    trial.job.shape.timeout_s = 10
    view = trial.start()
    trial.load(view)
    survivors = few_survivors(trial, view)
    trial.job.network.split(hosts := some_hosts(trial))
    trial.step(f"split off hosts {hosts}")
    trial.crash(view, view.without(survivors))
    time.sleep(trial.random.uniform(0.2, 2.5))
    trial.job.network.heal()
    side = pids_of(view, survivors)
    settle(trial, view, [side], side)


def mass_crash_beside_a_firewall(trial):
    """A firewall has refused new calls for longer than the timeout. One on each side survives."""
    enlarge(trial, most=64)
    view = trial.start()
    prepare_firewall(trial, REFUSES_CALLS)
    hosts = some_hosts(trial)
    raise_firewall(trial, hosts)
    time.sleep(trial.job.shape.timeout_s + 3)
    inside = trial.job.ranks_on(view, hosts)
    survivors = trial.pick(inside, 1) + trial.pick(view.without(inside), 1)
    trial.crash(view, view.without(survivors))
    winners = settle(trial, view, [pids_of(view, [rank]) for rank in survivors], is_heard=True)
    trial.require("regroup", winners, "neither survivor carried on, though no vote was lost")


def neighbours_of(trial, host):
    """The pids elsewhere that have a connection with this host."""
    inside = trial.job.network.connections(host)
    return {pid for other in all_hosts(trial) if other != host
            for (own, far), pid in trial.job.network.connections(other).items()
            if (far, own) in inside}


def firewall_as_all_neighbours_die(trial, hosts=20):
    """One host is walled off just as all processes die that have a connection with it."""
    shape = trial.job.shape
    shape.per_host, shape.hops, shape.conveyors, shape.max_item_bytes = [4] * hosts, 3, 1, 16
    shape.memory_bytes, shape.max_nap_s, shape.timeout_s = 8 << 20, 0.25, 10
    view = trial.start()
    prepare_firewall(trial, REFUSES_CALLS)
    trial.load(view, (Mode.brief, Mode.flood))
    host = trial.random.choice(all_hosts(trial))
    neighbours = neighbours_of(trial, host)
    lost = [rank for rank in view.ranks if view.pids[rank] in neighbours]
    inside = pids_of(view, trial.job.ranks_on(view, [host]))
    outside = set(view.pids) - inside - neighbours
    trial.require("checker", lost and len(outside) > len(inside), f"{len(lost)} are neighbours")
    raise_firewall(trial, [host])
    trial.crash(view, lost)
    settle(trial, view, [inside, outside], outside, is_heard=True)


def firewall_as_neighbours_of_many_die(trial):
    """The same with 260 processes."""
    firewall_as_all_neighbours_die(trial, hosts=65)


def outlive_the_majority(trial, view, sleepers):
    """The rest regroup without the sleepers, and then finish or mostly die. Sleepers must stop."""
    job = trial.job
    trial.told(view, view.without(sleepers), sleepers, exact=False)
    job.set_mode(Mode.mixed)
    later = trial.running_without(pids_of(view, sleepers))
    trial.allow_losses(later.pids, range(1, later.generation))
    ending = trial.random.choice(("finish", "die", "all but one die"))
    if ending == "finish":
        job.set_mode(Mode.stop)
        job.hear("left", later.pids)
        job.await_deaths(later.pids)
        trial.step("the rest have finished")
    elif ending == "die" or len(later.pids) == 1:
        trial.crash(later, later.ranks)
    else:
        crash_all_but(trial, later, trial.pick(later.ranks, 1))
    job.network.heal()
    time.sleep(trial.random.choice((0, 2)))
    for launcher in job.launchers:
        launcher.send_signal(SIGCONT)
    trial.send(SIGCONT, view, sleepers)
    side = pids_of(view, sleepers)
    trial.require("regroup", not carries_on(trial, view, side),
                  f"ranks {sleepers} were named lost, and carried on after the rest")
    trial.last_view = None


def sleepers_past_the_limit(trial):
    trial.job.shape.flags = ("--pause-limit", PAUSE_LIMIT_S)
    view = trial.start()
    trial.load(view)
    sleepers = trial.pick(view.ranks, (len(view.pids) - 1) // 2)
    trial.send(SIGSTOP, view, sleepers)
    outlive_the_majority(trial, view, sleepers)
    expect_only_sleepers_named(trial, view, sleepers)


def expect_only_sleepers_named(trial, view, sleepers):
    """They may not name those who gave up on them. The limit may strike them one by one."""
    trial.told(view, sleepers, sleepers, ("lost", "excluded"), exact=False)


def most_sleep_past_the_limit(trial):
    """Their hosts still vote, so a single process carries on."""
    trial.job.shape.flags = ("--pause-limit", PAUSE_LIMIT_S)
    view = trial.start()
    trial.load(view)
    sleepers = view.without(trial.pick(view.ranks, 1))
    trial.send(SIGSTOP, view, sleepers)
    outlive_the_majority(trial, view, sleepers)
    expect_only_sleepers_named(trial, view, sleepers)


def sleepers_behind_a_cut(trial, stops_agent=False):
    """With no pause limit. They sleep through the whole cut."""
    view = trial.start()
    trial.load(view)
    host = lesser_host(trial)
    if stops_agent:
        trial.job.launchers[host].send_signal(SIGSTOP)
    sleepers = trial.job.ranks_on(view, [host])
    trial.send(SIGSTOP, view, sleepers)
    others = [other for other in all_hosts(trial) if other != host]
    outward, inward = [(host, other) for other in others], [(other, host) for other in others]
    trial.job.network.cut(directions := trial.random.choice((outward + inward, outward, inward)))
    trial.step(f"cut {directions}")
    outlive_the_majority(trial, view, sleepers)


def sleepers_and_agent_behind_a_cut(trial):
    """Nothing on their host sees the cut time out. It finds only that the rest have gone."""
    sleepers_behind_a_cut(trial, stops_agent=True)


def sleepers_and_one_survivor(trial):
    """All but one of the rest die as they regroup without the sleepers, who then wake."""
    job = trial.job
    job.shape.flags = ("--pause-limit", PAUSE_LIMIT_S)
    view = trial.start()
    trial.load(view, [Mode.brief])
    sleepers = trial.pick(view.ranks, (len(view.pids) - 1) // 2)
    keeper = trial.pick(view.without(sleepers), 1)
    trial.send(SIGSTOP, view, sleepers)
    await_entry(trial, pids_of(view, keeper), generation=1)
    trial.crash(view, view.without(sleepers + keeper))
    time.sleep(trial.random.choice((0, 0.5)))
    trial.send(SIGCONT, view, sleepers)
    sides = [pids_of(view, keeper), pids_of(view, sleepers)]
    winners = [side for side in sides if carries_on(trial, view, side)]
    trial.require("regroup", winners == sides[:1], f"{winners} carried on, not {sides[0]} alone")
    trial.allow_losses(sides[0], range(3))
    expect_only_sleepers_named(trial, view, sleepers)
    trial.last_view = None


def mass_crash_after_a_pause(trial):
    """A pause of over half the limit is long past, and must not cost the sleeper its regroup."""
    trial.job.shape.flags = ("--pause-limit", 2 * PAUSE_LIMIT_S)
    view = trial.start()
    trial.load(view, (Mode.brief, Mode.flood))
    survivors = trial.pick(view.ranks, 1)
    trial.send(SIGSTOP, view, survivors)
    time.sleep(1.2 * PAUSE_LIMIT_S)
    trial.send(SIGCONT, view, survivors)
    time.sleep(trial.random.choice((2, 5)))
    crash_all_but(trial, view, survivors)


SCENARIOS = (mass_crash, mass_crash_with_restarts, mass_crash_around_sleepers,
             mass_crash_after_regroup, dwindle, firewall, firewall_and_crashes,
             firewall_against_calls, crash_behind_a_brief_firewall, mass_crash_during_cut,
             mass_crash_beside_a_firewall, sleepers_past_the_limit, sleepers_behind_a_cut,
             mass_crash_after_a_pause, sleepers_and_one_survivor, firewall_during_regroup,
             firewall_as_all_neighbours_die, firewall_as_neighbours_of_many_die,
             most_sleep_past_the_limit, sleepers_and_agent_behind_a_cut)
