"""Scenarios in which the network is cut, loses or damages packets, or brings strangers."""

import pathlib
import subprocess
import sys
import time
from signal import SIGCONT, SIGKILL, SIGSTOP

import network
from job import Mode


def all_hosts(trial):
    return list(range(len(trial.job.shape.per_host)))


def some_hosts(trial):
    hosts = all_hosts(trial)
    return trial.pick(hosts, len(hosts) // 2)


def is_quorum(hosts, electorate):
    """More than half of the hosts, or half with the lowest."""
    return (2 * len(set(hosts) & electorate), min(electorate) in hosts) >= (len(electorate), True)


def has_majority(trial, ranks, view):
    job = trial.job
    return is_quorum(job.hosts_of(view.pids[rank] for rank in ranks), job.hosts_of(view.pids))


def lesser_host(trial):
    """The last of the smallest hosts that are no quorum by themselves."""
    hosts = all_hosts(trial)
    return min((host for host in reversed(hosts) if not is_quorum([host], set(hosts))),
               key=trial.job.shape.per_host.__getitem__)


def expect_two_sides(trial, view, hosts, since):
    """Each side names the other, and only the majority carries on, even if the cut then heals."""
    inside = trial.job.ranks_on(view, hosts)
    minority, majority = sorted((inside, view.without(inside)),
                                key=lambda ranks: has_majority(trial, ranks, view))
    failures = trial.told(view, majority, minority) + trial.told(view, minority, majority)
    trial.in_time("cut time", failures, since, trial.job.shape.timeout_s + 2)
    next_view = trial.regrouped(view, majority)
    trial.refused(view, minority)
    return next_view


def partition(trial):
    view = trial.start()
    trial.load(view)
    hosts = some_hosts(trial)
    trial.job.network.split(hosts)
    expect_two_sides(trial, view, hosts, trial.step(f"split off hosts {hosts}"))
    trial.job.network.heal()
    time.sleep(1)


def allowed_minority(trial):
    """The rest die behind a cut, so their hosts give no vote, and only `allow_minority` helps."""
    job = trial.job
    job.command_on = lambda host: [*job.client_on(host), "--allow-minority"]
    view = trial.start()
    trial.load(view)
    host = lesser_host(trial)
    job.network.split([host])
    trial.step(f"split off host {host}")
    few = job.ranks_on(view, [host])
    trial.send(SIGKILL, view, view.without(few))
    trial.told(view, few, view.without(few))
    trial.regrouped(view, few)


def unplugged(trial):
    """The host's interface goes down, so its own kernel reports errors at once."""
    view = trial.start()
    trial.load(view)
    host = trial.random.choice(all_hosts(trial))
    trial.job.network.plug(host, "down")
    expect_two_sides(trial, view, [host], trial.step(f"unplugged host {host}"))
    trial.job.network.plug(host, "up")


def silent_strangers_take_the_ports(trial):
    """A host restarts unseen. Whatever then accepts calls at its ports is no sign of life."""
    job = trial.job
    view = trial.start()
    trial.load(view)
    host = lesser_host(trial)
    lost = job.ranks_on(view, [host])
    job.network.detach(host)
    since = trial.step(f"host {host} restarts, and a silent program takes its ports")
    job.launchers[host].kill()
    job.await_deaths([view.pids[rank] for rank in lost])
    job.network.reboot(host)
    script = pathlib.Path(__file__).with_name("squatter.py")
    squatter = job.cleanup.enter_context(subprocess.Popen(
        [*job.network.on(host), sys.executable, "-B", script], stdout=subprocess.PIPE))
    job.cleanup.callback(squatter.kill)
    trial.require("checker", squatter.stdout.readline(), "the ports were not taken")
    job.network.attach(host)
    failures = trial.told(view, view.without(lost), lost)
    trial.in_time("cut time", failures, since, job.shape.timeout_s + 2)
    trial.regrouped(view, view.without(lost))


def rejecting_host(trial):
    """A firewall answers everything with a reset, which must look like a cut."""
    view = trial.start()
    trial.load(view)
    host = trial.random.choice(all_hosts(trial))
    trial.job.network.filter_input(host, ["iifname eth0 ip protocol tcp reject with tcp reset"])
    expect_two_sides(trial, view, [host], trial.step(f"host {host} rejects everything"))


def shatter(trial):
    """Up to four sides, of which often none may carry on."""
    job = trial.job
    view = trial.start()
    trial.load(view)
    hosts = trial.random.sample(all_hosts(trial), len(job.launchers))
    sides = [hosts[first::4] for first in range(min(4, len(hosts)))]
    job.network.cut([(source, sink) for side in sides for source in side
                     for sink in hosts if sink not in side])
    since = trial.step(f"split into {sides}")
    trial.last_view = None
    for ranks in (job.ranks_on(view, side) for side in sides):
        failures = trial.told(view, ranks, view.without(ranks))
        trial.in_time("cut time", failures, since, job.shape.timeout_s + 2)
        if has_majority(trial, ranks, view):
            trial.regrouped(view, ranks)
        else:
            trial.refused(view, ranks)


def partition_during_pause(trial):
    """A paused process of the majority must not be named along with those that are cut off."""
    view = trial.start()
    trial.load(view)
    hosts = some_hosts(trial)
    paused = trial.pick(view.ranks, 2)
    trial.send(SIGSTOP, view, paused)
    trial.job.network.split(hosts)
    trial.step(f"split off hosts {hosts}")
    time.sleep(trial.job.shape.timeout_s + 3)
    expect_two_sides(trial, view, hosts, trial.send(SIGCONT, view, paused))


def heal_at_the_timeout(trial):
    """The cut ends just as it is being judged. Any outcome will do, if it is a safe one."""
    job = trial.job
    view = trial.start()
    trial.load(view)
    hosts = some_hosts(trial)
    job.network.split(hosts)
    trial.step(f"split off hosts {hosts}")
    time.sleep(job.shape.timeout_s + trial.random.uniform(-1.5, 1))
    job.network.heal()
    trial.step("healed")
    job.set_mode(Mode.mixed)
    time.sleep(job.shape.timeout_s + 3)
    if job.events("failed"):
        settle_any_way(trial, view)


def settle_any_way(trial, view):
    """All must hear of the failure, and either carry on together or be refused."""
    for rank in view.ranks:
        trial.told(view, [rank], view.ranks, ("lost", "excluded"), exact=False)
    trial.job.set_mode(Mode.mixed)

    def refused_ranks():
        refused = {event["pid"] for event in trial.job.events("refused")}
        admitted = {event["pid"] for event in trial.job.events("member", generation=1)}
        return refused | admitted >= set(view.pids) and [{view.pids.index(pid) for pid in refused}]

    survivors = view.without(trial.job.wait("all to regroup or be refused", refused_ranks)[0])
    trial.last_view = None
    if survivors:
        trial.require("regroup", has_majority(trial, survivors, view),
                      f"only {survivors} carried on")
        trial.regrouped(view, survivors)


def dead_link(trial):
    """Between two hosts only, in one direction or both. With a third host, that only delays."""
    job = trial.job
    has_a_third = len(all_hosts(trial)) > 2
    if has_a_third:
        trial.expect_only_delay("P5")
    view = trial.start()
    trial.load(view, [Mode.flood])
    ends = trial.random.sample(all_hosts(trial), 2)
    directions = [ends, ends[::-1]][:trial.random.randint(1, 2)]
    job.network.cut(directions)
    since = trial.step(f"cut {directions}")
    if has_a_third:
        # It never heals, so the job has to finish by way of the third.
        time.sleep(2 * job.shape.timeout_s + 3)
    else:
        expect_one_end_named(trial, view, ends, since, is_one_way=len(directions) == 1)


def dead_link_without_a_third(trial):
    """Each other host reaches just one end of the link."""
    view = trial.start()
    trial.load(view, [Mode.flood])
    hosts = trial.random.sample(all_hosts(trial), len(all_hosts(trial)))
    # Of three hosts, one end would be cut off from both others.
    if len(hosts) == 3:
        trial.job.network.split(hosts[:1])
        expect_two_sides(trial, view, hosts[:1], trial.step(f"split off host {hosts[0]}"))
        return
    pairs = [hosts[:2], *([hosts[place % 2], hosts[place]] for place in range(2, len(hosts)))]
    trial.job.network.cut(pairs + [pair[::-1] for pair in pairs])
    expect_one_end_named(trial, view, hosts[:2], trial.step(f"cut {pairs}"), is_one_way=False)


def expect_one_end_named(trial, view, ends, since, is_one_way):
    job = trial.job
    failures = job.hear("failed", view.pids, generation=0)
    # Two hosts are two sides, unless the verdict got across by the direction that still works.
    has_crossed = is_one_way and any(told["reason"] == "excluded" for told in failures)
    if len(job.launchers) == 2 and not has_crossed:
        expect_two_sides(trial, view, ends[:1], since)
        return
    named = failures[0]["lost"]
    trial.require("P4", named in [job.ranks_on(view, [end]) for end in ends],
                  f"{named} is not one end of the link between hosts {ends}")
    survivors = view.without(named)
    trial.told(view, survivors, named)
    if named:
        trial.told(view, named, named, ("excluded",))
    trial.in_time("cut time", failures, since, job.shape.timeout_s + 2)
    trial.last_view = None
    if has_majority(trial, survivors, view):
        trial.regrouped(view, survivors)
        trial.refused(view, named)
    else:
        trial.require("regroup", False, "the end that was named was needed for a majority")
        trial.refused(view, view.ranks)


def short_cuts(trial):
    trial.job.shape.timeout_s = 10
    trial.expect_only_delay("P5")
    view = trial.start()
    trial.load(view)
    for _ in range(2):
        cut_for(trial, trial.random.uniform(0.2, 3))
        time.sleep(3)


def cut_of_24_s(trial):
    """docs/guarantees.md: "With the default timeout, a cut of up to 25 s is survived"."""
    trial.job.shape.timeout_s = 30
    trial.expect_only_delay("P5")
    view = trial.start()
    trial.load(view)
    cut_for(trial, 24)
    trial.job.set_mode(Mode.mixed)


def cut_in_a_jam(trial):
    """A pause fills every buffer and outlasts the timeout. Then a short cut falls within it."""
    trial.job.shape.timeout_s = 10
    trial.expect_only_delay("P5")
    view = trial.start()
    trial.load(view, [Mode.flood])
    paused = trial.pick(view.ranks, 2)
    trial.send(SIGSTOP, view, paused)
    time.sleep(trial.job.shape.timeout_s + 2)
    cut_for(trial, trial.random.uniform(2, 5))
    time.sleep(trial.random.uniform(0, 2))
    trial.send(SIGCONT, view, paused)


def cut_for(trial, seconds):
    hosts = some_hosts(trial)
    trial.job.network.split(hosts)
    began = trial.step(f"split off hosts {hosts}")
    time.sleep(seconds)
    trial.job.network.heal()
    trial.steps[-1] += f" for {time.monotonic() - began:.1f} s"


def crash_during_cut(trial):
    """The cut heals in time, so only the crash may be named."""
    trial.job.shape.timeout_s = 10
    view = trial.start()
    trial.load(view)
    hosts = some_hosts(trial)
    trial.job.network.split(hosts)
    trial.step(f"split off hosts {hosts}")
    time.sleep(trial.random.uniform(0, 1))
    lost = trial.pick(view.ranks, 1)
    trial.crash(view, lost)
    time.sleep(trial.random.uniform(0, 2))
    trial.job.network.heal()
    trial.told(view, view.without(lost), lost)
    trial.regrouped(view, view.without(lost))


def packet_loss(trial):
    trial.job.shape.timeout_s = 30
    trial.expect_only_delay("P5")
    view = trial.start()
    trial.load(view)
    trial.job.network.filter(["meta protocol ip numgen random mod 100 < 5 drop"])
    trial.step("5% of packets are lost")
    time.sleep(3)
    trial.job.network.heal()


def spoil_one_packet(trial, view, action, promise):
    """The link goes on over a new connection, and no epoch fails."""
    trial.expect_only_delay(promise)
    trial.load(view, [Mode.flood])
    host = trial.random.choice(all_hosts(trial))
    first_full_packet = "iifname eth0 ip protocol tcp meta length > 400 numgen inc mod 2000000000 0"
    network = trial.job.network
    network.filter_input(host, [f"{first_full_packet} counter {action}"])
    trial.step(f"one packet to host {host}: {action}")
    trial.job.wait("a packet to be spoilt", lambda: network.has_input_matched(host))


def reset_connection(trial):
    spoil_one_packet(trial, trial.start(), "reject with tcp reset", "P5")


def damaged_frame(trial):
    """A virtual cable does not verify TCP's checksum, so the damage reaches Relay."""
    offset_bits = 8 * trial.random.choice((32, 36, 40, 48, trial.random.randrange(52, 360, 4)))
    view = trial.start()
    trial.job.network.stop_loss_probes()
    spoil_one_packet(trial, view, f"@th,{offset_bits},32 set 0x5eedbeef", "P10")


def strangers(trial):
    """Noise at every port must harm neither the epoch nor a later regroup."""
    job = trial.job
    trial.expect_only_delay("P10")
    view = trial.start()
    trial.load(view)
    script = pathlib.Path(__file__).with_name("stranger.py")
    for host in trial.pick(all_hosts(trial), 2):
        trial.step(f"strangers call host {host}")
        network.shell(*job.network.on(0), sys.executable, "-B", script, str(host), str(job.seed))
    lost = trial.pick(view.ranks, 1)
    trial.require("P10", not job.events("failed"), "strangers failed an epoch")
    trial.crash(view, lost)
    trial.told(view, view.without(lost), lost)
    trial.regrouped(view, view.without(lost))


def impostor(trial):
    """A launcher with the wrong secret asks for the last host's place before that host does."""
    job = trial.job

    def intrude():
        host = all_hosts(trial)[-1]
        command = [*job.network.on(host), "env", "RELAY_SECRET=a secret that is not this job's",
                   f"RELAY_JOB_NAME=audit {job.seed}", f"RELAY_JOIN_DIR={job.folder / 'join'}",
                   job.programs / "relay", "run", *job.placement(host), "--startup-timeout", 2,
                   "echo", "admitted"]
        trial.step("a launcher with the wrong secret calls")
        result = subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=60)
        trial.require("P10", result.returncode != 0 and not result.stdout, "an impostor got in")

    job.start(before_last_host=intrude)
    trial.last_view = job.running()


SCENARIOS = (cut_of_24_s, partition, unplugged, partition_during_pause, heal_at_the_timeout,
             dead_link, short_cuts, crash_during_cut, packet_loss, reset_connection, damaged_frame,
             strangers, impostor, rejecting_host, shatter, cut_in_a_jam, allowed_minority,
             silent_strangers_take_the_ports, dead_link_without_a_third)
