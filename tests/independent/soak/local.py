#!/usr/bin/env python3
"""Rehearses a soak on one machine: hosts are network namespaces, and this is the outside world.

It starts host.py on each, strikes at random, lists what it did, and runs check.py. It needs root.
"""

import argparse
import contextlib
import json
import os
import pathlib
import random
import secrets
import shutil
import signal
import subprocess
import sys
import tempfile
import time

sys.dont_write_bytecode = True
HERE = pathlib.Path(__file__).resolve().parent
sys.path.append(str(HERE.parent))

import check
import clock
from network import MAX_HOSTS, Network, address, shell


class Machines(Network):
    """Namespaces that can also be frozen, and lose power."""

    def __enter__(self):
        super().__enter__()
        for host in range(len(self.names)):
            self.fix_neighbours(host)
        return self

    def __exit__(self, *_):
        for host in range(len(self.names)):
            self.send(signal.SIGKILL, host)
        super().__exit__()

    def fix_neighbours(self, host):
        """All namespaces share one ARP table, which many hosts would overflow."""
        def hardware(index):
            return f"02:00:00:00:{index // 256:02x}:{index % 256:02x}"
        commands = [f"link set eth0 address {hardware(host)}"]
        commands += [f"neigh add {address(other)} lladdr {hardware(other)} dev eth0 nud permanent"
                     for other in range(len(self.names)) if other != host]
        shell("ip", "-n", self.names[host], "-batch", "-", feed="\n".join(commands))

    def send(self, number, host):
        """Goes on until nobody has been started meanwhile. Children die first: orphans are woken."""
        reached = set()
        while pids := set(shell("ip", "netns", "pids", self.names[host]).split()) - reached:
            for pid in sorted(map(int, pids), reverse=number == signal.SIGKILL):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, number)
            reached |= pids

    def power_off(self, host):
        """The cable goes first, so that no connection is closed. Then all stop before any dies,
        or one might see its agent go, and record that it left by itself."""
        shell("ip", "-n", self.hub, "link", "set", f"port{host}", "nomaster")
        self.send(signal.SIGSTOP, host)
        self.send(signal.SIGKILL, host)

    def power_on(self, host):
        """A new namespace knows none of the old one's connections."""
        name = self.names[host]
        shell("ip", "-n", self.hub, "link", "del", f"port{host}")
        shell("ip", "-batch", "-", feed=f"netns del {name}\nnetns add {name}")
        shell("ip", "-n", self.hub, "link", "add", f"port{host}", "type", "veth",
              "peer", "name", "eth0", "netns", name)
        self.bring_up(host)
        self.fix_neighbours(host)
        shell("ip", "-n", self.hub, "link", "set", f"port{host}", "master", "switch", "up")

    def partition(self, first, second, one_way):
        def ports(hosts):
            return "{" + ", ".join(f"port{host}" for host in hosts) + "}"
        directions = [(first, second)] if one_way else [(first, second), (second, first)]
        self.filter([f"iifname {ports(sources)} oifname {ports(sinks)} drop"
                     for sources, sinks in directions])


class Rehearsal:
    def __init__(self, options, machines):
        self.options, self.machines = options, machines
        self.random = random.Random(options.seed)
        self.soaks = {}  # By host, for those that are not destroyed.
        self.faults = []
        self.until = clock.now() + options.seconds

    def run(self):
        for host in range(self.options.hosts):
            self.start(host)
        time.sleep(self.options.seconds / 10)
        if self.options.faults:
            for name in self.options.faults:
                self.strike(name)
        else:
            while self.share_left() > 0.2:
                self.strike(self.random.choice(RECURRING))
            self.strike("destroy")
        for soak in self.soaks.values():
            soak.wait()

    def share_left(self):
        return (self.until - clock.now()) / self.options.seconds

    def start(self, host):
        options = self.options
        command = [*self.machines.on(host), sys.executable, HERE / "host.py", host, options.hosts,
                   address(0), options.per_host, options.seconds, self.folder_of(host),
                   options.seed, "--timeout", options.timeout, *options.host_flags]
        self.soaks[host] = subprocess.Popen(list(map(str, command)))

    def folder_of(self, host):
        return self.options.folder / f"host{host}"

    def strike(self, name):
        FAULTS[name](self)
        print(json.dumps(self.faults[-1]), flush=True)
        (self.options.folder / "faults.json").write_text(json.dumps(self.faults))
        time.sleep(self.options.timeout * self.random.uniform(1, 2))

    def inflict(self, fault, begin, length_s=0, end=lambda: None):
        start = clock.now()
        begin()
        begun = clock.now()
        time.sleep(length_s)
        ending = clock.now()
        end()
        uncertainty_s = max(begun - start, clock.now() - ending)
        self.faults.append({**fault, "start": start, "end": ending, "uncertainty_s": uncertainty_s})

    def draw_hosts(self, most=1):
        """No host can come back while host 0, the rendezvous, is away. So it is drawn late."""
        hosts = [host for host in self.soaks if host > 0 or self.share_left() < 0.35]
        return sorted(self.random.sample(hosts, self.random.randint(1, min(most, len(hosts)))))

    def freeze(self):
        [host] = hosts = self.draw_hosts()
        self.inflict({"kind": "freeze", "hosts": hosts},
                     lambda: self.machines.send(signal.SIGSTOP, host),
                     self.options.timeout * self.random.uniform(0.2, 2.5),
                     lambda: self.machines.send(signal.SIGCONT, host))

    def power_loss(self, hosts=None):
        [host] = hosts = hosts or self.draw_hosts()
        self.inflict({"kind": "power_loss", "hosts": hosts}, lambda: self.machines.power_off(host),
                     self.options.timeout * self.random.choice((0, 0, 0.5, 1.5)),
                     lambda: self.machines.power_on(host))
        self.soaks[host].wait()
        self.start(host)

    def destroy(self):
        [host] = hosts = self.draw_hosts()
        self.inflict({"kind": "destroy", "hosts": hosts}, lambda: self.machines.power_off(host))
        self.soaks.pop(host).wait()
        shutil.rmtree(self.folder_of(host))

    def partition(self, timeouts, one_way=False):
        few = self.draw_hosts(most=max(1, len(self.soaks) // 2))
        sides = [few, [host for host in range(self.options.hosts) if host not in few]]
        self.random.shuffle(sides)
        self.inflict({"kind": "partition", "sides": sides, "one_way": one_way},
                     lambda: self.machines.partition(*sides, one_way),
                     self.options.timeout * self.random.uniform(*timeouts), self.machines.heal)

    def packet_loss(self):
        self.inflict({"kind": "packet_loss", "hosts": sorted(self.soaks)},
                     lambda: self.machines.filter(["numgen random mod 100 < 5 drop"]),
                     self.options.timeout * self.random.uniform(1, 2), self.machines.heal)


FAULTS = {
    "freeze": Rehearsal.freeze,
    "power_loss": Rehearsal.power_loss,
    "power_loss_of_host_0": lambda rehearsal: rehearsal.power_loss([0]),
    "packet_loss": Rehearsal.packet_loss,
    "short_cut": lambda rehearsal: rehearsal.partition((0.1, 0.4)),
    "marginal_cut": lambda rehearsal: rehearsal.partition((0.8, 1.2)),
    "long_cut": lambda rehearsal: rehearsal.partition((2, 3)),
    "one_way_cut": lambda rehearsal: rehearsal.partition((2, 3), one_way=True),
    "destroy": Rehearsal.destroy,
}
RECURRING = [name for name in FAULTS if name != "destroy"]


def parse_options(arguments=None):
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False,
                                     epilog="Other flags, as --flag=value, go to host.py.")
    parser.add_argument("--hosts", type=int, default=8, choices=range(2, MAX_HOSTS + 1),
                        metavar=f"2..{MAX_HOSTS}")
    parser.add_argument("--per-host", type=int, default=8)
    parser.add_argument("--seconds", type=float, default=180)
    parser.add_argument("--timeout", type=float, default=5, help="Relay's, in seconds")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**9))
    parser.add_argument("--faults", nargs="+", choices=FAULTS, help="just these, in this order")
    parser.add_argument("--folder", type=pathlib.Path, help="for the records; default: a new one")
    options, host_flags = parser.parse_known_args(arguments)
    options.host_flags = host_flags
    if os.geteuid() != 0:
        parser.error("network namespaces need root")
    options.folder = options.folder or pathlib.Path(tempfile.mkdtemp(prefix="relay-soak-"))
    return options


def rehearse(options):
    print(f"Seed {options.seed}. The records go to {options.folder}.", flush=True)
    with Machines(options.hosts) as machines:
        Rehearsal(options, machines).run()


def main():
    options = parse_options()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    rehearse(options)
    return check.main([str(options.folder), "--faults", str(options.folder / "faults.json"),
                       "--skew", "0"])


if __name__ == "__main__":
    sys.exit(main())
