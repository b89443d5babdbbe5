"""Watches a running job from outside, through /proc: CPU, retransmissions, memory, neighbours."""

import os
import pathlib
import re
import time

import sockets

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TCP_COUNTERS = {"OutSegs": "tcp_segments", "RetransSegs": "tcp_retransmissions",
                "TCPTimeouts": "tcp_timeouts", "ListenDrops": "tcp_listen_drops"}
# What a machine sends after this share is mostly acknowledgements, for the slower ones' items.
NEARLY_ALL = 0.98
# Connections for control, watching and the endgame stay far below this in a phase.
LEAST_DATA_BYTES = 32 << 10
MEMORY_SLICES = 8


def read(path):
    return pathlib.Path("/proc", path).read_text()


def children_of(pid):
    try:
        return [int(child) for child in read(f"{pid}/task/{pid}/children").split()]
    except OSError:
        return []


def for_each_living(measure, pids):
    found = {}
    for pid in pids:
        try:
            found[pid] = measure(pid)
        except OSError:
            continue  # It has ended.
    return found


def user_and_system_ticks(pid):
    return [int(ticks) for ticks in read(f"{pid}/stat").rpartition(")")[2].split()[11:13]]


def tcp_counters():
    lines = (read("net/snmp") + read("net/netstat")).splitlines()
    return {TCP_COUNTERS[name]: int(value)
            for names, values in zip(lines[::2], lines[1::2]) if names.startswith("Tcp")
            for name, value in zip(names.split(), values.split()) if name in TCP_COUNTERS}


def bytes_sent() -> int:
    names, values = [line.split() for line in read("net/netstat").splitlines()
                     if line.startswith("IpExt")]
    return int(values[names.index("OutOctets")])


def footprint(pid, connections):
    """Its share of private and shared pages, and what its sockets hold. Code is left out."""
    pages = re.findall(r"^(?:Pss_Anon|Pss_Shmem|SwapPss): +(\d+) kB", read(f"{pid}/smaps_rollup"),
                       re.MULTILINE)
    names = [os.readlink(entry) for entry in os.scandir(f"/proc/{pid}/fd")]
    inodes = [int(name[len("socket:["):-1]) for name in names if name.startswith("socket:[")]
    own = [connections[inode] for inode in inodes if inode in connections]
    socket_bytes = sum(connection.queued_bytes for connection in own)
    return {"memory_bytes": 1024 * sum(map(int, pages)) + socket_bytes,
            "socket_bytes": socket_bytes,
            "tcp_connections": len(own),
            "data_connections": sum(each.moved_bytes >= LEAST_DATA_BYTES for each in own)}


class Gauges:
    def __init__(self, launcher_pids, memory_interval_s):
        self.launcher_pids = launcher_pids
        self.memory_interval_s = memory_interval_s
        self.job_ticks = {}
        self.counters = []
        self.sent: list[tuple[float, int]] = []
        self.footprints = []
        self.next_footprint_at = 0

    def sample(self):
        now = time.time()
        nodes = [children_of(launcher) for launcher in self.launcher_pids]
        pids = [pid for node in nodes for pid in node]
        self.job_ticks |= for_each_living(user_and_system_ticks, pids)
        ticks = dict(zip(CPU_STATES, map(int, read("stat").split()[1:])))
        ticks["job_user"] = sum(user for user, _ in self.job_ticks.values())
        ticks["job_system"] = sum(system for _, system in self.job_ticks.values())
        self.counters.append((now, ticks, tcp_counters()))
        self.sent.append((now, bytes_sent()))
        if self.memory_interval_s and now >= self.next_footprint_at:
            self.next_footprint_at = now + self.memory_interval_s
            self.sample_footprints(now, pids, max(map(len, nodes)))

    def sample_footprints(self, now, pids, node_size):
        connections = sockets.connections_by_inode()
        found = list(for_each_living(lambda pid: footprint(pid, connections), pids).values())
        if found:
            most = {name: max(each[name] for each in found) for name in found[0]}
            # An upper bound: every other process of its node, and one for each connection.
            most["neighbours"] = node_size - 1 + most["data_connections"]
            self.footprints.append((now, most))

    def figures(self, start, end):
        """For that stretch of this machine's clock."""
        return self.cpu_and_tcp(start, end) | self.sending(start, end) | self.memory(start, end)

    def sending(self, start: float, end: float) -> dict[str, float]:
        """All machines end an epoch together, so only this shows which were waited for."""
        sent = [sample for sample in self.sent if start <= sample[0] <= end]
        if not sent:
            return {}
        nearly_all = sent[0][1] + NEARLY_ALL * (sent[-1][1] - sent[0][1])
        return {"sent_after_s": next(moment for moment, so_far in sent if so_far >= nearly_all) - start}

    def cpu_and_tcp(self, start, end):
        def nearest(moment):
            return min(self.counters, key=lambda sample: abs(sample[0] - moment))

        (_, ticks_before, tcp_before), (_, ticks, tcp) = nearest(start), nearest(end)
        spent = {state: ticks[state] - ticks_before[state] for state in ticks}
        total = sum(spent[state] for state in CPU_STATES)
        shares = {f"cpu_{state}": count / total for state, count in spent.items()} if total else {}
        if shares:
            shares["cpu_busy"] = 1 - shares["cpu_idle"] - shares["cpu_iowait"]
        return shares | {name: tcp[name] - tcp_before[name] for name in tcp}

    def memory(self, start, end):
        """The peaks, and the peak of memory in each slice of the time that has a sample."""
        figures = {}
        for moment, most in self.footprints:
            if start <= moment < end:
                number = int(MEMORY_SLICES * (moment - start) / (end - start))
                named = most | {f"memory_bytes_in_slice_{number}": most["memory_bytes"]}
                figures |= {name: max(named[name], figures.get(name, 0)) for name in named}
        return figures
