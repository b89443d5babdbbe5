"""Hosts as network namespaces round one router, with each link capped both ways.

A host's side has a deep queue, as a network card has, and the router's port a short one that drops.
The middle routes and does not bridge: a bridged packet would still count against its sender's
socket while it waits at the port, so TCP would know of a queue that no real sender can see.

A *hidden* uplink has a short queue too, in a namespace of its own, as a cloud's shaper does.
"""
import ctypes
import os
import socket
import struct
import subprocess
import time
from dataclasses import dataclass
from typing import NamedTuple

HOST_MAC = "02:00:00:00:01:00"
ROUTER_MAC = "02:00:00:00:02:00"
DEEP_QUEUE_KIB = 64 << 10


@dataclass(frozen=True)
class Links:
    hosts: int
    mbit: int
    mtu: int
    queue_kib: int
    offload_bytes: int
    is_uplink_hidden: bool


class Queue(NamedTuple):
    bytes: int
    packets: int
    drops: int


class Sample(NamedTuple):
    time: float
    uplinks: list[Queue]
    downlinks: list[Queue]
    tcp: dict[str, int]  # Counters, summed over the last two hosts.
    idle_s: float  # Of the mean core.


def address(host: int) -> str:
    return f"10.88.0.{host + 1}"


def shell(command: str, text: str = "") -> None:
    subprocess.run(["sh", "-ec", command], input=text, text=True, check=True)


def enter(path: str) -> None:
    with open(path) as namespace:
        if ctypes.CDLL(None).setns(namespace.fileno(), 0):
            raise OSError(f"can't enter {path}")


def read_queues(netlink: socket.socket) -> list[Queue]:
    """Each tbf in the socket's namespace, in order of interface."""
    get_qdisc, dump, done, statistics = 38, 0x301, 3, 3
    netlink.send(struct.pack("IHHII20x", 36, get_qdisc, dump, 0, 0))
    queues: dict[int, Queue] = {}
    while True:
        data, at = netlink.recv(1 << 16), 0
        while at < len(data):
            length, kind = struct.unpack_from("IH", data, at)
            if kind == done:
                return [queues[index] for index in sorted(queues)]
            if data[at + 40:at + 43] == b"tbf":
                field = at + 36
                while (header := struct.unpack_from("HH", data, field))[1] != statistics:
                    field += (header[0] + 3) & ~3
                interface = struct.unpack_from("i", data, at + 20)[0]
                queues[interface] = Queue(*struct.unpack_from("QII", data, field + 4))
            at += length


def idle_seconds() -> float:
    cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    with open("/proc/stat") as stat:
        ticks = sum(int(fields[4]) for fields in map(str.split, stat) if fields[0] in cores)
    return ticks / os.sysconf("SC_CLK_TCK") / len(cores)


class Network:
    """Make it in network and mount namespaces of its own, which it takes for the router."""

    def __init__(self, links: Links) -> None:
        self.links = links
        burst_bytes = max(links.offload_bytes, links.mtu) * 8 // 5
        self.cap = f"root tbf rate {links.mbit}mbit burst {burst_bytes} limit"
        self.sizes = f"mtu {links.mtu} gso_max_size {max(links.offload_bytes, links.mtu)}"
        self.make_router()
        self.router = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW)
        self.cards: list[socket.socket] = []
        self.counters: list[int] = []
        with open("/proc/self/ns/net") as home:
            for host in range(links.hosts):
                self.make_host(host)
            enter(f"/proc/self/fd/{home.fileno()}")

    def make_router(self) -> None:
        shell("mount -t tmpfs none /run; sysctl -qe net.ipv6.conf.default.disable_ipv6=1 "
              "net.ipv4.tcp_child_ehash_entries=4096 net.ipv4.ip_forward=1")
        interfaces, queues = "link set lo up\n", ""
        for host in range(self.links.hosts):
            near_end = f"s{host}" if self.links.is_uplink_hidden else f"h{host}"
            interfaces += f"netns add h{host}\n"
            interfaces += f"netns add {near_end}\n" if self.links.is_uplink_hidden else ""
            interfaces += self.cable(f"v{host}", host, near_end)
            queues += f"qdisc add dev v{host} {self.cap} {self.links.queue_kib}k\n"
        shell("ip -batch -", interfaces)
        shell("tc -batch -", queues)

    def cable(self, name: str, host: int, namespace: str) -> str:
        """Commands for one that leads towards that host, and is eth0 at its other end."""
        return (f"link add {name} address {ROUTER_MAC} {self.sizes} up type veth "
                f"peer eth0 address {HOST_MAC} {self.sizes} netns {namespace}\n"
                f"route add {address(host)} dev {name}\n"
                f"neigh add {address(host)} lladdr {HOST_MAC} dev {name}\n")

    def cap_uplink(self, queue_kib: int) -> None:
        shell(f"tc qdisc add dev eth0 {self.cap} {queue_kib}k")
        self.cards.append(socket.socket(socket.AF_NETLINK, socket.SOCK_RAW))

    def make_host(self, host: int) -> None:
        way_out = ("link set lo up\nlink set eth0 up\n"
                   "route add 10.88.0.0/24 via 10.88.1.1 dev eth0 onlink\n"
                   f"neigh add 10.88.1.1 lladdr {ROUTER_MAC} dev eth0\n")
        if self.links.is_uplink_hidden:
            enter(f"/run/netns/s{host}")
            shell("ip -batch -; sysctl -q net.ipv4.ip_forward=1",
                  way_out + self.cable("inward", host, f"h{host}"))
            self.cap_uplink(self.links.queue_kib)
        enter(f"/run/netns/h{host}")
        shell("ip -batch -; sysctl -q net.ipv4.tcp_no_metrics_save=1 "
              "net.ipv4.tcp_congestion_control=reno",
              f"addr add {address(host)}/32 dev eth0\n" + way_out)
        if not self.links.is_uplink_hidden:
            self.cap_uplink(DEEP_QUEUE_KIB)
        if host >= self.links.hosts - 2:
            self.counters += [os.open(f"/proc/self/net/{name}", os.O_RDONLY)
                              for name in ("snmp", "netstat")]

    def sample(self) -> Sample:
        tcp: dict[str, int] = {}
        for counters in self.counters:
            text = os.pread(counters, 1 << 16, 0).decode()
            names, values = (line.split()[1:] for line in text.splitlines() if line[:3] == "Tcp")
            for name, value in zip(names, values):
                tcp[name] = tcp.get(name, 0) + int(value)
        uplinks = [read_queues(card)[0] for card in self.cards]
        return Sample(time.time(), uplinks, read_queues(self.router), tcp, idle_seconds())
