"""Scenarios in which the network splits around a regroup. At most one side may carry on."""

import time
from signal import SIGCONT, SIGSTOP

from job import Mode
from network_faults import all_hosts, lesser_host, some_hosts


def cut_during_regroup(trial):
    """The cut comes at about the time that a crash is settled."""
    view = trial.start()
    trial.load(view, [Mode.brief])
    hosts = some_hosts(trial)
    lost = trial.pick(view.ranks, 1)
    trial.crash(view, lost)
    time.sleep(trial.random.uniform(0.22, 0.33))
    trial.job.network.split(hosts)
    trial.step(f"split off hosts {hosts}")
    expect_one_winner_at_most(trial, view, hosts, lost)


def half_formed_generation(trial):
    """The last process joins the regroup behind a cut, which may be one-way at first.

    One side may then be in the next generation, perhaps with newcomers, and the other not.
    """
    job = trial.job
    job.shape.flags = trial.random.choice(((), ("--restart",), ("--spares", 2)))
    view = trial.start()
    trial.load(view, [Mode.flood])
    hosts = some_hosts(trial)
    paused = trial.pick(job.ranks_on(view, hosts), 1)
    lost = trial.pick(view.without(paused), len(view.pids) // 2)
    trial.send(SIGSTOP, view, paused)
    trial.crash(view, lost)
    time.sleep(1.5)
    job.set_mode(Mode.mixed)
    if trial.random.random() < 0.5:
        job.network.split(hosts)
    else:
        job.network.cut([(host, other) for host in hosts for other in all_hosts(trial)
                         if other not in hosts])
    trial.send(SIGCONT, view, paused)
    time.sleep(0.5)
    job.network.split(hosts)
    trial.step(f"split off hosts {hosts}")
    expect_one_winner_at_most(trial, view, hosts, lost)


def spares_behind_a_cut(trial):
    """A spare on a host that has just been named lost is lost too, so it must not be admitted."""
    job = trial.job
    job.shape.flags = ("--spares", 2)
    trial.calm_promise = "newcomers"
    trial.tested.add("newcomers")
    view = trial.start()
    trial.load(view)
    host = lesser_host(trial)
    lost = job.ranks_on(view, [host])
    job.network.split([host])
    trial.step(f"split off host {host}")
    trial.told(view, view.without(lost), lost)
    trial.told(view, lost, view.without(lost))
    trial.regrouped(view, view.without(lost), newcomers=True)


def expect_one_winner_at_most(trial, view, hosts, lost):
    job = trial.job
    dead = {view.pids[rank] for rank in lost}

    def sides():
        alive = {event["pid"] for event in job.events("started")} - dead
        inside = {pid for pid in alive if job.hosts[pid] in hosts}
        return inside, alive - inside

    def carries_on(side):
        """A round that ends after the crash with just this side's processes in it."""
        runners = [event for event in job.events("running") if event["pid"] in side]
        newest = max((event["generation"] for event in runners), default=0)
        members = [member for member in job.events("member", generation=newest)
                   if member["pid"] in side]
        return newest > 0 and len(members) == len(members[0]["launch_ranks"])

    def is_refused(side):
        return side & set(view.pids) <= {event["pid"] for event in job.events("refused")}

    job.wait("both sides to carry on or be refused",
             lambda: all(carries_on(side) or is_refused(side) for side in sides()))
    winners = [side for side in sides() if carries_on(side)]
    trial.require("regroup", len(winners) < 2, "both sides carried on")
    trial.last_view = None
    for side in sides():
        trial.allow_losses(side, range(2))


SCENARIOS = (cut_during_regroup, half_formed_generation, spares_behind_a_cut)
