"""Several launchers that meet over loopback."""

import itertools
import os
import random
import signal
import socket
import time
import unittest

from harness import ENDLESS, PUPPET, SECRET, LauncherTest, unless_rank, values
from programs import wait_until


class Meeting(LauncherTest):
    def wait_for_meeting_point(self):
        def is_listening():
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", self.port)) == 0

        wait_until(is_listening, "the meeting point listens")

    def test_unequal_launchers_start_in_any_order_and_each_run_has_its_own_secret(self):
        ranks = [[0, 1], [2], [3, 4, 5]]
        signatures = set()
        for order in itertools.permutations(range(3)):
            launchers = {}
            for node in order:
                launchers[node] = self.start_node(node, 3, "-n", len(ranks[node]), PUPPET)
                time.sleep(0.1)
            for node, launcher in launchers.items():
                joined = launcher.events("joined", len(ranks[node]))
                self.assertEqual(values(joined, "rank"), ranks[node])
                self.assertEqual(values(joined, "roster_rank"), ranks[node])
                self.assertEqual(launcher.finish(), 0)
                signatures.update(tuple(event["signature"]) for event in joined)
        self.assertEqual(len(signatures), 6)

    def test_too_few_descriptors_for_all_the_hosts_are_refused_at_the_start(self):
        low = ["sh", "-c", 'ulimit -n 40 && exec "$@"', "sh"]
        launchers = [self.start_node(node, 18, "-n", 1, PUPPET, prefix=low if node == 17 else ())
                     for node in range(18)]
        self.assertNotEqual(launchers[-1].finish(), 0)
        self.assertIn("allows 40 open descriptors, too few for 18 hosts", launchers[-1].errors)

    def test_emulated_nodes_a_host_name_and_a_secret_file_combine(self):
        secret = self.folder / "secret"
        secret.touch(0o600)
        secret.write_text(SECRET + "\n")
        common = ["-n", 2, "--emulate-nodes", 2, PUPPET]
        first = self.start_node(0, 2, *common, host="localhost")
        second = self.start_node(1, 2, "--secret-file", secret, *common, RELAY_SECRET="")
        joined = first.events("joined", 2) + second.events("joined", 2)
        self.assertEqual(len(set(values(joined, "node_key"))), 4)

    def test_a_launcher_that_came_by_loopback_uses_the_address_that_others_reached(self):
        with socket.socket(type=socket.SOCK_DGRAM) as probe:
            if probe.connect_ex(("192.0.2.1", 9)) != 0:
                self.skipTest("this host has only a loopback address")
            own_ip = probe.getsockname()[0]
        hosts = ["localhost", own_ip, "127.0.0.1"]
        launchers = [self.start_node(node, 3, "-n", 1, PUPPET, host=host)
                     for node, host in enumerate(hosts)]
        for launcher in launchers:
            self.assertEqual(launcher.events("joined", 1)[0]["ip"], own_ip)

    def test_programs_that_never_join_end_when_they_like(self):
        sleeper = ["sh", "-c", "sleep $((RELAY_RANK % 2)); echo ended"]
        for launcher in [self.start_node(node, 3, "-n", 1, *sleeper) for node in range(3)]:
            self.assertEqual((launcher.finish(), launcher.remaining_lines()), (1, ["ended"]))
            self.assertRegex(launcher.errors, r"\Arelay: .* before it had joined.*\n\Z")

    def test_strangers_and_mistakes_are_turned_away_without_disturbing_the_meeting(self):
        common = ["-n", 1, *ENDLESS, PUPPET]
        first = self.start_node(0, 3, *common)
        self.wait_for_meeting_point()
        for size in [0] * 200 + [1, 47, 48, 4096]:
            stranger = socket.create_connection(("127.0.0.1", self.port))
            self.addCleanup(stranger.close)
            stranger.sendall(random.Random(size).randbytes(size))

        for mistaken, named in [
            (self.start_node(1, 3, *common, RELAY_SECRET="open, o barley"), 
             "different secret, is of another version"),
            (self.start_node(1, 4, *common), "--nodes 4"),
            (self.start_node(0, 3, *common), "only one launcher has node rank 0"),
        ]:
            self.assertEqual(mistaken.finish(), 1)
            self.assertIn(named, mistaken.errors)

        twins = [self.start_node(1, 3, *common) for _ in range(2)]
        wait_until(lambda: any("already taken" in twin.errors for twin in twins), "one is refused")
        last = self.start_node(2, 3, *common)
        self.assertCountEqual([twin.finish() for twin in twins], [0, 1])
        self.assertEqual((first.finish(), last.finish()), (0, 0))


class FailingToMeet(LauncherTest):
    def assert_all_fail(self, launchers, text):
        for launcher in launchers:
            self.assertNotEqual(launcher.finish(), 0)
            self.assertIn(text, launcher.errors)

    def start_with_one_rank_stuck(self, rank, *flags):
        """Three nodes of two. Returns once every launcher has started its children."""
        command = unless_rank(rank, "exec sleep 1000")
        launchers = [self.start_node(node, 3, "-n", 2, *flags, *command) for node in range(3)]
        wait_until(lambda: all(len(each.children()) == 2 for each in launchers), "all are placed")
        return launchers

    def test_every_launcher_names_the_missing_nodes_when_the_first_gives_up(self):
        patient = self.start_node(0, 5, "-n", 1, *ENDLESS, PUPPET)
        impatient = self.start_node(2, 5, "-n", 1, "--startup-timeout", 5, PUPPET)
        self.assert_all_fail([patient, impatient], "node ranks 1, 3-4 missing")

    def test_a_secret_that_is_short_or_open_to_others_is_refused(self):
        def assert_refused(text, *flags, **environment):
            launcher = self.start_node(1, 2, "-n", 1, "--startup-timeout", 1, *flags, PUPPET,
                                       **environment)
            self.assertEqual(launcher.finish(), 1)
            self.assertRegex(launcher.errors, text + ".*umask 077; openssl rand")

        assert_refused("needs a secret", RELAY_SECRET="")
        assert_refused("short enough to guess", RELAY_SECRET="a" * 11)
        secret = self.folder / "secret"
        secret.write_text(SECRET)
        for mode in (0o604, 0o640, 0o602):
            secret.chmod(mode)
            assert_refused("open to other users", "--secret-file", secret)
        secret.chmod(0o600)
        secret.write_text("a" + "\n" * 20)
        assert_refused("short enough to guess", "--secret-file", secret)

    def test_a_missing_node_0_is_named(self):
        launcher = self.start_node(1, 2, "-n", 1, PUPPET, RELAY_STARTUP_TIMEOUT_S="0.5")
        self.assert_all_fail([launcher], "node rank 0 missing")

    def test_a_rank_that_never_joins_is_named_everywhere(self):
        launchers = self.start_with_one_rank_stuck(3, "--startup-timeout", 5)
        for launcher, waiting in zip(launchers, [2, 1, 2]):
            self.assertEqual(values(launcher.events("refused", waiting), "missing"), [[3]] * waiting)
        self.assert_all_fail(launchers, "for lack of rank 3:")

    def test_a_rank_that_crashes_before_joining_is_named_everywhere(self):
        command = unless_rank(1, "kill -KILL $$")
        launchers = [self.start_node(node, 3, "-n", 1, "--restart", *ENDLESS, *command)
                     for node in range(3)]
        for launcher in (launchers[0], launchers[2]):
            self.assertEqual(launcher.events("refused", 1)[0]["missing"], [1])
            self.assert_all_fail([launcher], "for lack of rank 1:")
        self.assertEqual(launchers[1].finish(), 128 + signal.SIGKILL)

    def assert_survivors_name(self, launchers, node):
        survivors = launchers[:node] + launchers[node + 1:]
        for launcher in survivors:
            missing = values(launcher.events("refused", 2), "missing")
            self.assertEqual(missing, [[2 * node, 2 * node + 1]] * 2)
        self.assert_all_fail(survivors, f"node rank {node}")

    def test_a_launcher_that_dies_midway_is_named(self):
        for node in (0, 1):
            launchers = self.start_with_one_rank_stuck(2 * node, *ENDLESS)
            launchers[node].process.kill()
            self.assert_survivors_name(launchers, node)

    def test_a_node_0_that_falls_silent_midway_is_named(self):
        launchers = self.start_with_one_rank_stuck(0, "--startup-timeout", 5)
        os.kill(launchers[0].pid, signal.SIGSTOP)
        self.assert_survivors_name(launchers, 0)


if __name__ == "__main__":
    unittest.main()
