"""Stops all the processes of single hosts for moments. Their kernels go on.

A *stall* comes at random, as under a busy hypervisor. A *slow* host pays for each packet and byte
that it sends or receives, and stands still for as long as that takes, as when its one core also
runs a tunnel.
"""
import os
import random
import signal
import threading
import time
from dataclasses import dataclass

TICK_S = 0.004
LISTING_INTERVAL_S = 0.5


@dataclass(frozen=True)
class Troubles:
    stall_share: float
    stall_s: float
    slow_hosts: int  # The last so many.
    packet_s: float
    byte_s: float


def processes_by_host(hosts: int) -> list[list[int]]:
    host_of = {os.stat(f"/run/netns/h{host}").st_ino: host for host in range(hosts)}
    found: list[list[int]] = [[] for _ in range(hosts)]
    for name in filter(str.isdigit, os.listdir("/proc")):
        try:
            found[host_of[os.stat(f"/proc/{name}/ns/net").st_ino]].append(int(name))
        except (OSError, KeyError):
            continue
    return found


def send(ids: list[int], number: signal.Signals) -> None:
    for process in ids:
        try:
            os.kill(process, number)
        except ProcessLookupError:
            continue


class Stalls(threading.Thread):
    def __init__(self, hosts: int, troubles: Troubles) -> None:
        super().__init__()
        self.hosts, self.troubles = hosts, troubles
        self.is_over = threading.Event()
        self.stopped_until = [0.0] * hosts
        self.paid_s = self.costs_s()

    def costs_s(self) -> dict[int, float]:
        """By slow host, of all that has crossed its port."""
        costs = {}
        with open("/proc/self/net/dev") as ports:
            for name, _, counts in (line.strip().partition(":") for line in ports):
                if name[0] == "v" and int(name[1:]) >= self.hosts - self.troubles.slow_hosts:
                    fields = [int(field) for field in counts.split()]
                    costs[int(name[1:])] = (self.troubles.byte_s * (fields[0] + fields[8])
                                            + self.troubles.packet_s * (fields[1] + fields[9]))
        return costs

    def charge(self, before: float, now: float) -> None:
        for host, cost_s in self.costs_s().items():
            due_s, self.paid_s[host] = cost_s - self.paid_s[host], cost_s
            self.stopped_until[host] = max(self.stopped_until[host], before) + due_s
        chance = self.troubles.stall_share * (now - before) / self.troubles.stall_s
        for host in range(self.hosts):
            if random.random() < chance:
                length_s = random.expovariate(1 / self.troubles.stall_s)
                self.stopped_until[host] = max(self.stopped_until[host], now) + length_s

    def run(self) -> None:
        if self.troubles.stall_share == 0 and self.troubles.slow_hosts == 0:
            return
        stopped: dict[int, list[int]] = {}
        processes, listed_at = processes_by_host(self.hosts), time.time()
        now = listed_at
        while not self.is_over.wait(TICK_S):
            before, now = now, time.time()
            if now > listed_at + LISTING_INTERVAL_S:
                processes, listed_at = processes_by_host(self.hosts), now
            self.charge(before, now)
            for host, until in enumerate(self.stopped_until):
                if until > now and host not in stopped:
                    stopped[host] = processes[host]
                    send(stopped[host], signal.SIGSTOP)
                elif until <= now and host in stopped:
                    send(stopped.pop(host), signal.SIGCONT)
        for ids in stopped.values():
            send(ids, signal.SIGCONT)

    def finish(self) -> None:
        self.is_over.set()
        self.join()
