"""Scenarios in which processes crash, pause, leave and come back."""

import re
import time
from signal import SIGCONT, SIGKILL, SIGSTOP

from job import Mode, Order
from network_faults import has_majority
from trial import ONE_LIST_S, SLACK_S

UNDER_WAY = (Mode.mixed, Mode.brief)


def calm(trial):
    trial.start()
    time.sleep(2)


def crashes(trial):
    """Up to three times, anything from one process to all but one."""
    view = trial.start()
    while view.generation < 3 and len(view.pids) > 1:
        trial.load(view)
        lost = trial.pick(view.ranks, trial.random.choice((1, 3, len(view.pids))))
        lost = lost[:len(view.pids) - 1]
        died, at_once = trial.crash(view, lost)
        failures = trial.told(view, view.without(lost), lost, exact=at_once)
        trial.in_time("crash time", failures, died, 0.3 + SLACK_S)
        view = trial.regrouped(view, view.without(lost), at_once=at_once)


def crash_at_done(trial):
    """A process dies the moment that it hears `done`, perhaps before anyone else has."""
    view = trial.start()
    while view.generation < 5 and len(view.pids) > 1:
        trial.load(view, UNDER_WAY)
        lost = trial.pick(view.ranks, 1)
        trial.job.order(view, lost[0], Order.die_when_done)
        trial.step(f"rank {lost} dies at done")
        trial.told(view, view.without(lost), lost)
        view = trial.regrouped(view, view.without(lost))


def pause_at_done_then_crash(trial):
    """A process stops the moment that it hears `done`, and then it or another dies."""
    view = trial.start()
    while view.generation < 3 and len(view.pids) > 2:
        trial.load(view, UNDER_WAY)
        paused = trial.pick(view.ranks, 1)
        trial.job.order(view, paused[0], Order.pause_when_done)
        trial.job.wait("the pause", lambda: is_stopped(view.pids[paused[0]]))
        lost = trial.random.choice((paused, trial.pick(view.without(paused), 1)))
        trial.crash(view, lost)
        time.sleep(trial.random.uniform(0, 1.5))
        trial.send(SIGCONT, view, paused)
        trial.told(view, view.without(lost), lost)
        view = trial.regrouped(view, view.without(lost))


def is_stopped(pid):
    with open(f"/proc/{pid}/stat") as file:
        return file.read().split()[2] == "T"


def crash_during_pause(trial):
    """In the middle of an epoch, the news must not wait for a paused process."""
    view = trial.start()
    trial.load(view, [Mode.flood])
    lost = trial.pick(view.ranks, 1)
    paused = trial.pick(view.without(lost), min(2, len(view.pids) - 2))
    trial.send(SIGSTOP, view, paused)
    time.sleep(trial.random.uniform(0, 0.5))
    died, _ = trial.crash(view, lost)
    failures = trial.told(view, view.without(lost + paused), lost)
    trial.in_time("crash time", failures, died, 0.3 + SLACK_S)
    time.sleep(trial.random.choice((0, trial.job.shape.timeout_s + 3)))
    trial.require("regroup", not trial.job.events("member", generation=1),
                  "the regroup did not wait for a paused process")
    trial.send(SIGCONT, view, paused)
    trial.told(view, view.without(lost), lost)
    trial.regrouped(view, view.without(lost))


def cascade(trial):
    """More losses strike while the first is settled, during the regroup and just after it."""
    view = trial.start()
    trial.load(view)
    lost = trial.random.sample(view.ranks, min(4, len(view.pids) - 1))
    for rank in lost:
        trial.crash(view, [rank])
        time.sleep(trial.random.choice((0.02, 0.28, 0.3, 0.32)) + trial.random.uniform(0, 0.05))
    trial.told(view, view.without(lost), lost, exact=False)
    trial.job.set_mode(Mode.mixed)
    dead = {view.pids[rank] for rank in lost}
    trial.running_without(dead)
    last = trial.regrouped(view, view.without(lost))
    trial.allow_losses(last.pids, range(1, last.generation))


def storm(trial):
    """Crashes and pauses at any moment, of members, spares and replacements alike."""
    job = trial.job
    job.shape.flags = ("--restart", "--spares", 1)
    view = trial.start()
    trial.load(view, UNDER_WAY)
    keeper = trial.random.choice(view.pids)
    dead = set()
    for _ in range(10):
        alive = sorted({event["pid"] for event in job.events("started")} - dead)
        victim = trial.random.choice([pid for pid in alive if pid != keeper])
        paused = trial.random.choice(alive)
        job.send(SIGSTOP, [paused])
        job.send(SIGKILL, [victim])
        trial.step(f"SIGKILL to pid {victim}, SIGSTOP to pid {paused}")
        dead.add(victim)
        time.sleep(trial.random.choice((0, 0.1, 0.3)) + trial.random.uniform(0, 0.05))
        job.send(SIGCONT, [paused])
        time.sleep(trial.random.uniform(0, 0.1))
    last = trial.running_without(dead)
    unharmed = {event["pid"] for event in job.events("member")} - dead
    trial.require("newcomers", unharmed == set(last.pids), f"{unharmed - set(last.pids)} fell out")
    trial.allow_losses(unharmed, range(last.generation))


def slow_goodbye(trial):
    """The others finish and leave while one process is busy outside Relay. It must get `done`."""
    trial.expect_only_delay("leaving")
    view = trial.start()
    trial.load(view, [Mode.brief])
    time.sleep(0.5)
    slow = trial.pick(view.ranks, 1)
    trial.job.order(view, slow[0], Order.crawl_to_the_end)
    trial.step(f"rank {slow} crawls through the last round")
    trial.await_end()


def launcher_crash(trial):
    """Its host still counts, and has no vote. So the second of two hosts may not carry on."""
    view = trial.start()
    trial.load(view)
    survivors = kill_launcher(trial, view, trial.pick(list(range(len(trial.job.launchers))), 1)[0])
    if has_majority(trial, survivors, view):
        trial.regrouped(view, survivors)
    else:
        trial.refused(view, survivors)
        trial.last_view = None


def launcher_crash_with_allowed_minority(trial):
    """The first of two."""
    job = trial.job
    job.shape.per_host = job.shape.per_host[:2]
    job.command_on = lambda host: [*job.client_on(host), "--allow-minority"]
    view = trial.start()
    trial.load(view)
    trial.regrouped(view, kill_launcher(trial, view, 0))


def kill_launcher(trial, view, host):
    """Returns the survivors, once they have been told."""
    lost = trial.job.ranks_on(view, [host])
    began = trial.step(f"SIGKILL to the launcher of host {host}")
    trial.job.launchers[host].kill()
    died = trial.job.await_deaths([view.pids[rank] for rank in lost])
    failures = trial.told(view, view.without(lost), lost, exact=died - began < ONE_LIST_S)
    trial.in_time("crash time", failures, died, 0.3 + SLACK_S)
    return view.without(lost)


def replacements(trial):
    trial.job.shape.flags = ("--restart",)
    view = trial.start()
    for _ in range(3):
        trial.load(view)
        lost = trial.pick(view.ranks, min(3, len(view.pids) - 1))
        _, at_once = trial.crash(view, lost)
        trial.told(view, view.without(lost), lost, exact=at_once)
        size = len(view.pids)
        view = trial.regrouped(view, view.without(lost), newcomers=True, at_once=at_once)
        trial.require("newcomers", len(view.pids) == size, f"{len(view.pids)} of {size} are back")


def spares(trial):
    trial.job.shape.flags = ("--spares", 1)
    view = trial.start()
    trial.require("newcomers", len(view.pids) == sum(trial.job.shape.per_host),
                  "a spare got in without a regroup")
    for _ in range(2):
        trial.load(view)
        lost = trial.pick(view.ranks, 1)
        trial.crash(view, lost)
        trial.told(view, view.without(lost), lost)
        before, view = view, trial.regrouped(view, view.without(lost), newcomers=True)
        if view.generation == 1:
            trial.require("newcomers", len(view.pids) >= len(before.pids), "no spare got in")


def long_pause(trial):
    """Every buffer fills, while the others go on sending to each other."""
    pause_past_the_timeout(trial, Mode.flood)


def long_wait(trial):
    """The others run out of work."""
    pause_past_the_timeout(trial, Mode.mixed)


def pause_past_the_timeout(trial, mode):
    """Of a few processes, or of a whole host with its launcher."""
    job = trial.job
    job.shape.timeout_s = 3
    trial.expect_only_delay("P5")
    view = trial.start()
    trial.load(view, [mode])
    whole_host = trial.random.random() < 0.5
    paused = job.ranks_on(view, [0]) if whole_host else trial.pick(view.ranks, 2)
    if whole_host:
        job.launchers[0].send_signal(SIGSTOP)
    trial.send(SIGSTOP, view, paused)
    time.sleep(4 * job.shape.timeout_s)
    trial.check_memory(view)
    logged = {int(rank) for rank in re.findall(r"waiting for ranks? (\d+)", job.logs())}
    trial.require("wait log", logged & set(paused), f"{paused} are paused; the logs name {logged}")
    job.launchers[0].send_signal(SIGCONT)
    trial.send(SIGCONT, view, paused)
    time.sleep(0.5)
    trial.check_naps([view.pids[rank] for rank in view.without(paused)])


def long_computation(trial):
    """A process runs on in an open epoch, but makes no call of Relay for three timeouts."""
    job = trial.job
    job.shape.timeout_s = 3
    trial.expect_only_delay("P5")
    view = trial.start()
    trial.load(view, UNDER_WAY)
    [busy] = trial.pick(view.ranks, 1)
    job.order(view, busy, Order.compute)
    trial.step(f"rank {busy} computes")
    time.sleep(3 * job.shape.timeout_s)
    logged = {int(rank) for rank in re.findall(r"waiting for ranks? (\d+)", job.logs())}
    trial.require("wait log", busy in logged, f"{busy} is computing; the logs name {logged}")


def stutter(trial):
    """Many short pauses, which reorder every race of the endgame."""
    trial.expect_only_delay("P5")
    view = trial.start()
    trial.load(view, UNDER_WAY)
    for _ in range(60):
        paused = trial.pick(view.ranks, 3)
        trial.send(SIGSTOP, view, paused)
        time.sleep(trial.random.uniform(0, 0.04))
        trial.job.send(SIGCONT, view.pids)
        time.sleep(trial.random.uniform(0, 0.02))


def pause_limit(trial):
    trial.job.shape.flags = ("--pause-limit", 4)
    view = trial.start()
    trial.load(view)
    paused = trial.pick(view.ranks, 1)
    trial.send(SIGSTOP, view, paused)
    trial.told(view, view.without(paused), paused, promise="P5")
    trial.regrouped(view, view.without(paused))
    trial.send(SIGCONT, view, paused)
    trial.told(view, paused, paused, ("excluded",), promise="P5")
    trial.refused(view, paused)


def own_accord(trial):
    """Each way in which a process can end a generation by itself, in a random order."""
    reasons = {Order.leave: "lost", Order.exit: "lost", Order.abort: "aborted",
               Order.abandon: "misuse", Order.wrong_size: "misuse", Order.regroup: "regrouping"}
    view = trial.start()
    for order in trial.random.sample(list(reasons), len(reasons)):
        trial.load(view, UNDER_WAY)
        culprit = trial.pick(view.ranks, 1)
        lost = culprit if reasons[order] == "lost" else []
        if len(view.pids) - len(lost) < 2:
            continue
        trial.job.order(view, culprit[0], order)
        trial.step(f"rank {culprit} of generation {view.generation}: {order.name}")
        hears = order in (Order.abort, Order.wrong_size)
        failures = trial.told(view, view.ranks if hears else view.without(culprit), lost,
                              (reasons[order],), promise="leaving")
        if order == Order.abort:
            trial.require("leaving", all("own message" in told["message"] for told in failures),
                          "the message of abort() was not passed on")
        view = trial.regrouped(view, view.without(lost))


SCENARIOS = (calm, crashes, crash_at_done, pause_at_done_then_crash, crash_during_pause, cascade,
             launcher_crash, replacements, spares, long_pause, stutter, pause_limit, own_accord,
             long_wait, storm, slow_goodbye, long_computation, launcher_crash_with_allowed_minority)
