"""Hosts that meet by a name which means loopback on its own host, or whose address changes."""

from pathlib import Path

from site_harness import BIN, BRIEFLY, HOSTS, SiteTest, main, on_host, shell, wait_until

JOB = {"RELAY_SECRET": "open, o sesame", "RELAY_JOB_NAME": "job"}


def launcher(node):
    return ["relay", "run", "-n", 1, "--nodes", 3, "--node-rank", node, "--rejoin",
            "--rendezvous", "node1:7000"]


def add_ipv6():
    for number, host in enumerate(HOSTS, 1):
        shell(f"ip -n {host} address add fd00:77::{number}/64 dev eth0 nodad")
    Path("/run/debian-hosts").write_text("127.0.0.1 localhost\n127.0.1.1 node1\n")


def name_first_host(address):
    Path("/run/hosts").write_text(f"127.0.0.1 localhost\n{address} node1\n")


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


class NewAddress(SiteTest):
    def launch(self, node):
        return self.start(*on_host(HOSTS[node]), *launcher(node), "sh", "-c",
                          'exec "$0" . >>events', BIN / "launcher-puppet", **JOB)

    def await_events(self, text, count):
        events = self.home / "events"
        wait_until(lambda: events.exists() and events.read_text().count(text) == count, text)

    def test_node_rank_0_rejoins_under_its_old_name(self):
        shell("ip -n node1 address add 10.1.0.50/24 dev eth0")
        name_first_host("10.1.0.50")
        first, *_ = [self.launch(node) for node in range(3)]
        self.await_events('"must_apply":false', 3)
        first.process.kill()
        first.finish()
        shell("""ip -n node1 address del 10.1.0.50/24 dev eth0
                 ip -n node1 address add 10.1.0.51/24 dev eth0""")
        name_first_host("10.1.0.51")
        self.launch(0)
        self.await_events('"must_apply":true', 1)


main(add_ipv6)
