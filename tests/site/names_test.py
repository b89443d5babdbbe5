"""Hosts that meet by a name which means loopback on its own host, comes late, or has an address
that changes or leads nowhere."""

import os
from pathlib import Path

from site_harness import BIN, BRIEFLY, HOSTS, SiteTest, main, on_host, shell, wait_until

JOB = {"RELAY_SECRET": "open, o sesame", "RELAY_JOB_NAME": "job"}


def launcher(node):
    return ["relay", "run", "-n", 1, "--nodes", 3, "--node-rank", node, "--rejoin",
            "--rendezvous", "node1:7000"]


def prepare_names():
    for number, host in enumerate(HOSTS, 1):
        shell(f"ip -n {host} address add fd00:77::{number}/64 dev eth0 nodad")
    Path("/run/nsswitch.conf").write_text("hosts: files\n")
    shell("mount --bind /run/nsswitch.conf /etc/nsswitch.conf")
    Path("/run/debian-hosts").write_text("127.0.0.1 localhost\n127.0.1.1 node1\n")


def name_first_host(*addresses):
    lines = "".join(f"{address} node1\n" for address in addresses)
    Path("/run/hosts").write_text(f"127.0.0.1 localhost\n{lines}")


def with_debians_line(host):
    mount = ["unshare", "--mount", "sh", "-c",
             'mount --bind /run/debian-hosts /etc/hosts && exec "$@"', "-"]
    return [*on_host(host), *(mount if host == "node1" else [])]


class LoopbackOnIpv6(SiteTest):
    def setUp(self):
        super().setUp()
        name_first_host("fd00:77::1")

    def assert_one_job(self, runs):
        for run in runs:
            self.succeed(run)
        self.check_verified(runs[0], (3, 3))

    def test_under_relay_run(self):
        self.assert_one_job([self.start(*with_debians_line(host), *launcher(node), *BRIEFLY, **JOB)
                             for node, host in enumerate(HOSTS)])

    def test_under_another_launcher(self):
        self.assert_one_job([self.start(*with_debians_line(host), *BRIEFLY, PMI_RANK=str(rank),
                                        PMI_SIZE="3", **JOB) for rank, host in enumerate(HOSTS)])


class Searching(SiteTest):
    environment = {"RESOLV_MULTI": "on"}
    # Every host has this one, as it would on docker0.
    EVERYWHERE = "172.17.0.1"

    def setUp(self):
        super().setUp()
        for host in HOSTS:
            shell(f"ip -n {host} address add {self.EVERYWHERE}/32 dev lo")
            self.addCleanup(shell, f"ip -n {host} address del {self.EVERYWHERE}/32 dev lo")

    def launch(self, node, *flags):
        return self.start(*on_host(HOSTS[node]), *launcher(node), *flags, *BRIEFLY, **JOB)

    def assert_one_job(self, runs):
        for run in runs:
            self.succeed(run)
        self.check_verified(runs[0], (3, 3))

    def test_the_name_may_come_after_the_launchers(self):
        name_first_host()
        runs = [self.launch(node) for node in range(3)]
        wait_until(lambda: b"could not find" in os.pread(runs[0].log.fileno(), 999, 0), "it looked")
        name_first_host("10.1.0.1")
        self.assert_one_job(runs)

    def test_the_first_address_may_be_every_hosts_own(self):
        name_first_host(self.EVERYWHERE, "10.1.0.1")
        self.assert_one_job([self.launch(node) for node in range(3)])

    def test_also_under_another_launcher(self):
        name_first_host(self.EVERYWHERE, "10.1.0.1")
        self.assert_one_job([self.start(*on_host(host), *BRIEFLY, PMI_RANK=str(rank), PMI_SIZE="3",
                                        **JOB) for rank, host in enumerate(HOSTS)])

    def without_ipv4(self):
        name_first_host("10.1.0.1", "fd00:77::1")
        for host in HOSTS[1:]:
            shell(f"ip -n {host} route add unreachable 10.1.0.1/32")
            self.addCleanup(shell, f"ip -n {host} route del unreachable 10.1.0.1/32")

    def test_the_others_may_reach_it_only_by_ipv6(self):
        self.without_ipv4()
        self.assert_one_job([self.launch(node) for node in range(3)])

    def test_and_so_may_a_host_that_joins(self):
        self.without_ipv4()
        events = self.home / "events"
        puppet = ["sh", "-c", 'exec "$0" . >>events', BIN / "launcher-puppet"]
        for node in range(3):
            self.start(*on_host(HOSTS[node]), *launcher(node), "--join-port", 7001, *puppet, **JOB)
        wait_until(lambda: events.exists() and events.read_text().count("must_apply") == 3,
                   "it runs")
        for node, port in [(3, 7000), (4, 7001)]:
            self.start(*on_host(HOSTS[1]), "relay", "run", "-n", 1, "--nodes", 3,
                       "--node-rank", node, "--join", f"node1:{port}", *puppet, **JOB)
        wait_until(lambda: events.read_text().count('"must_apply":true') == 2, "both have applied")

    def test_a_timeout_names_every_address(self):
        name_first_host(self.EVERYWHERE, "10.1.0.1")
        run = self.launch(1, "--startup-timeout", 2).finish()
        self.assertNotEqual(run.code, 0)
        for address in (self.EVERYWHERE, "10.1.0.1"):
            self.assertIn(f"nobody listens at {address}:7000", run.output)


class NewAddress(SiteTest):
    environment = {"RESOLV_MULTI": "on"}

    def launch(self, node):
        return self.start(*on_host(HOSTS[node]), *launcher(node), "sh", "-c",
                          'exec "$0" . >>events', BIN / "launcher-puppet", **JOB)

    def await_events(self, text, count):
        events = self.home / "events"
        wait_until(lambda: events.exists() and events.read_text().count(text) == count, text)

    def test_node_rank_0_rejoins_under_its_old_name(self):
        self.rejoin_at("10.1.0.51")

    def test_also_if_that_now_has_a_first_address_where_nobody_listens(self):
        self.rejoin_at("127.0.1.1", "10.1.0.51")

    def rejoin_at(self, *addresses):
        shell("ip -n node1 address add 10.1.0.50/24 dev eth0")
        name_first_host("10.1.0.50")
        first, *_ = [self.launch(node) for node in range(3)]
        self.await_events('"must_apply":false', 3)
        first.process.kill()
        first.finish()
        shell("""ip -n node1 address del 10.1.0.50/24 dev eth0
                 ip -n node1 address add 10.1.0.51/24 dev eth0""")
        self.addCleanup(shell, "ip -n node1 address del 10.1.0.51/24 dev eth0")
        name_first_host(*addresses)
        self.launch(0)
        self.await_events('"must_apply":true', 1)


main(prepare_names)
