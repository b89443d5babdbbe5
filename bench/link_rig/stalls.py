"""Stops all the processes of single hosts for moments, as a busy hypervisor does."""
import heapq
import os
import random
import signal
import threading
import time


def processes_by_host(hosts: int) -> list[list[int]]:
    host_of = {os.stat(f"/run/netns/h{host}").st_ino: host for host in range(hosts)}
    found: list[list[int]] = [[] for _ in range(hosts)]
    for name in filter(str.isdigit, os.listdir("/proc")):
        try:
            found[host_of[os.stat(f"/proc/{name}/ns/net").st_ino]].append(int(name))
        except (OSError, KeyError):
            continue
    return found


class Stalls(threading.Thread):
    """Each host stands still for that share of the time. Its kernel goes on."""

    def __init__(self, hosts: int, share: float, mean_s: float) -> None:
        super().__init__()
        self.hosts, self.share, self.mean_s = hosts, share, mean_s
        self.is_over = threading.Event()

    def next_change(self, now: float, is_stopped: bool) -> float:
        mean_s = self.mean_s if is_stopped else self.mean_s * (1 - self.share) / self.share
        return now + random.expovariate(1 / mean_s)

    def run(self) -> None:
        if self.share == 0:
            return
        stopped: dict[int, list[int]] = {}
        changes = sorted((self.next_change(time.time(), False), host) for host in range(self.hosts))
        processes, listed_at = processes_by_host(self.hosts), time.time()
        while not self.is_over.wait(changes[0][0] - time.time()):
            now, host = heapq.heappop(changes)
            if now > listed_at + 0.5:
                processes, listed_at = processes_by_host(self.hosts), now
            if host in stopped:
                send(stopped.pop(host), signal.SIGCONT)
            else:
                stopped[host] = processes[host]
                send(stopped[host], signal.SIGSTOP)
            heapq.heappush(changes, (self.next_change(now, host in stopped), host))
        for ids in stopped.values():
            send(ids, signal.SIGCONT)

    def finish(self) -> None:
        self.is_over.set()
        self.join()


def send(ids: list[int], number: signal.Signals) -> None:
    for process in ids:
        try:
            os.kill(process, number)
        except ProcessLookupError:
            continue
