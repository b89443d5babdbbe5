"""Hosts as network namespaces on a bridge of their own, and the faults between them."""

import os
import re
import subprocess

PORT_RANGE = range(7100, 7133)  # For up to 32 processes and their agent.
MAX_HOSTS = 1000  # A bridge takes 1,023 ports.


def shell(*command, feed=None):
    return subprocess.run(command, input=feed, text=True, check=True, stdout=subprocess.PIPE).stdout


def address(host):
    return f"10.99.{host // 254}.{host % 254 + 1}"


class Network:
    def __init__(self, host_count):
        prefix = f"relay-audit-{os.getpid()}"
        self.hub = f"{prefix}-hub"
        self.names = [f"{prefix}-{host}" for host in range(host_count)]

    def __enter__(self):
        shell("ip", "-batch", "-", feed="".join(f"netns add {name}\n"
                                                for name in (self.hub, *self.names)))
        commands = ["link add switch up type bridge"]
        for host, name in enumerate(self.names):
            commands += [f"link add port{host} type veth peer name eth0 netns {name}",
                         f"link set port{host} master switch up"]
        shell("ip", "-n", self.hub, "-batch", "-", feed="\n".join(commands))
        for host in range(len(self.names)):
            self.bring_up(host)
        return self

    def __exit__(self, *_):
        shell("ip", "-force", "-batch", "-", feed="".join(f"netns del {name}\n"
                                                          for name in (self.hub, *self.names)))

    def bring_up(self, host):
        shell("ip", "-n", self.names[host], "-batch", "-",
              feed=f"addr add {address(host)}/16 dev eth0\nlink set eth0 up\nlink set lo up")

    def on(self, host):
        """What to put before a command to run it on a host."""
        return ["ip", "netns", "exec", self.names[host]]

    def filter(self, rules):
        """Replaces the rules for packets that cross the bridge, all in one instant."""
        shell("ip", "netns", "exec", self.hub, "nft", "-f", "-",
              feed=ruleset("bridge", "forward", rules))

    def filter_input(self, host, rules):
        shell(*self.on(host), "nft", "-f", "-", feed=ruleset("ip", "input", rules))

    def has_input_matched(self, host):
        """Whether the counter in that host's rule has counted a packet."""
        return "counter packets 0 " not in shell(*self.on(host), "nft", "list", "ruleset")

    def cut(self, directions):
        """Drops everything, ARP included, for each (sending host, receiving host)."""
        self.filter([f"iifname port{source} oifname port{sink} drop"
                     for source, sink in directions])

    def split(self, hosts):
        others = set(range(len(self.names))) - set(hosts)
        self.cut([pair for host in hosts for other in others
                  for pair in ((host, other), (other, host))])

    def heal(self):
        self.filter([])

    def stop_loss_probes(self):
        """A probe repeats a packet that has arrived, and damage to the copy goes unseen."""
        for host in range(len(self.names)):
            shell(*self.on(host), "tee", "/proc/sys/net/ipv4/tcp_early_retrans", feed="0")

    def plug(self, host, state):
        shell("ip", "-n", self.names[host], "link", "set", "eth0", state)

    def detach(self, host):
        shell("ip", "-n", self.hub, "link", "set", f"port{host}", "nomaster")

    def reboot(self, host):
        """A detached host gets a new namespace, which knows none of the old one's connections."""
        name = self.names[host]
        hardware = shell(*self.on(host), "cat", "/sys/class/net/eth0/address").strip()
        shell("ip", "-n", self.hub, "link", "del", f"port{host}")
        shell("ip", "-batch", "-", feed=f"netns del {name}\nnetns add {name}")
        shell("ip", "-n", self.hub, "link", "add", f"port{host}", "type", "veth",
              "peer", "name", "eth0", "address", hardware, "netns", name)
        self.bring_up(host)

    def attach(self, host):
        shell("ip", "-n", self.hub, "link", "set", f"port{host}", "master", "switch", "up")

    def connections(self, host):
        """Maps each one's (own end, other end) to its pid."""
        lines = shell(*self.on(host), "ss", "-tnpH", "state", "established").splitlines()
        return {tuple(line.split()[2:4]): int(pid[1])
                for line in lines if (pid := re.search(r"pid=(\d+)", line))}

    def socket_bytes(self, host):
        listing = shell(*self.on(host), "ss", "-tmnH")
        queues = re.findall(r"skmem:\(r(\d+),.*?,w(\d+),", listing)
        return sum(int(received) + int(unsent) for received, unsent in queues)


def ruleset(family, hook, rules):
    lines = ["flush ruleset", f"table {family} audit {{", "chain faults {",
             f"type filter hook {hook} priority 0;", *rules, "}", "}", ""]
    return "\n".join(lines)
