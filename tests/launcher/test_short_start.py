"""Starts at which some hosts are absent, die, or can't reach each other."""

import os
import random
import re
import signal
import subprocess
import sys
import time
import unittest
from pathlib import Path

from harness import ENDLESS, TIME_TO_APPLY_S, LauncherTest, values
from programs import PATIENCE_S, clean_environment, new_job, program, wait_until

sys.path.append(str(Path(__file__).resolve().parent / "../independent/soak"))
from local import Machines, address  # noqa: E402
from soak_test import can_make_namespaces  # noqa: E402

ROLL_CALL = program("launcher-roll-call")
# Once enough hosts are ready, the others get a quarter of this.
BRIEF = ["--startup-timeout", 16]


def on_rank(rank, line):
    """A roll call, before which one rank runs a line of shell."""
    return ["sh", "-c", f'if [ $RELAY_RANK = {rank} ]; then {line}; fi; exec "$0"', ROLL_CALL]


def named_in(text):
    return sorted({int(number) for number in re.findall(r"node rank (\d+) \(", text)})


def shut_out(machines, hosts, port):
    """They reach the rendezvous at that port, and nothing else, so no third can help them."""
    machines.filter([f"tcp {end} {port} accept" for end in ("sport", "dport")] +
                    [f"{way} port{host} drop" for host in hosts for way in ("iifname", "oifname")])


class ShortStart(LauncherTest):
    def assert_run_without(self, launchers, nodes, left_out, each=2, generation=0):
        """`launchers` is by node rank. All but those left out must hear from each other."""
        present = [rank for rank in range(nodes * each) if rank // each not in left_out]
        missing = sorted(set(range(nodes * each)) - set(present))
        for node in sorted(set(range(nodes)) - set(left_out)):
            for event in launchers[node].events("done", each):
                self.assertEqual((event["heard"], event["missing"], event["generation"]),
                                 (present, missing, generation))
            self.assertEqual(launchers[node].finish(), 0, launchers[node].errors)

    def assert_told(self, launcher, why):
        self.assertNotEqual(launcher.finish(), 0)
        self.assertRegex(launcher.errors, f"the job starts without this host: .*{why}")


class AbsentHosts(ShortStart):
    def launch(self, node, *command, least=3, flags=BRIEF, **environment):
        return self.start_node(node, 5, "-n", 2, "--min-nodes", least, *flags,
                               *(command or [ROLL_CALL]), **environment)

    def test_the_rest_start_and_keep_their_launch_ranks(self):
        launchers = {node: self.launch(node) for node in (0, 2, 4)}
        self.assert_run_without(launchers, 5, [1, 3])
        self.assertIn("without launch ranks 2-3, 6-7: node rank 1, node rank 3 did not come",
                      launchers[0].errors)

    def test_a_host_that_is_only_a_little_late_is_waited_for(self):
        launchers = {node: self.launch(node, flags=ENDLESS) for node in range(4)}
        time.sleep(2)
        launchers[4] = self.launch(4, flags=ENDLESS)
        self.assert_run_without(launchers, 5, [])

    def test_the_first_launcher_to_time_out_ends_the_wait(self):
        launchers = {0: self.launch(0, flags=ENDLESS)}
        launchers |= {node: self.launch(node, flags=["--startup-timeout", 5]) for node in (1, 2, 3)}
        self.assert_run_without(launchers, 5, [4])

    def test_too_few_do_not_start(self):
        for launcher in [self.launch(node, least=4, flags=["--startup-timeout", 5])
                         for node in range(3)]:
            self.assertEqual(launcher.finish(), 1)
            self.assertRegex(launcher.errors, "node ranks 3-4 missing.*leaves 3 nodes.*needs 4")

    def test_the_least_must_be_over_half_and_the_same_everywhere(self):
        for least in (0, 2, 6, "many"):
            launcher = self.launch(1, least=least, flags=ENDLESS)
            self.assertEqual(launcher.finish(), 1)
            self.assertIn("RELAY_MIN_NODES", launcher.errors)
        self.launch(0, flags=ENDLESS)
        other = self.launch(1, least=4, flags=ENDLESS)
        self.assertEqual(other.finish(), 1)
        self.assertIn("another --min-nodes", other.errors)

    def test_a_host_whose_process_crashes_is_left_out_at_once(self):
        launchers = {node: self.launch(node, *on_rank(3, "kill -KILL $$"), flags=ENDLESS)
                     for node in range(5)}
        self.assert_run_without(launchers, 5, [1])
        self.assert_told(launchers[1], "had a process that ended")

    def test_a_host_whose_launcher_dies_is_left_out_at_once(self):
        launchers = {node: self.launch(node, *on_rank(4, "kill -KILL $PPID"), flags=ENDLESS)
                     for node in range(5)}
        self.assert_run_without(launchers, 5, [2])

    def test_a_host_whose_process_never_joins_is_left_out_at_the_timeout(self):
        launchers = {node: self.launch(node, *on_rank(9, "exec sleep 1000"),
                                       flags=["--startup-timeout", 8]) for node in range(5)}
        self.assert_run_without(launchers, 5, [4])
        self.assert_told(launchers[4], "did not call Job::join")

    def test_a_launcher_that_stops_after_it_has_come_is_left_out(self):
        launchers = {node: self.launch(node, least=4) for node in (0, 1)}
        twin = self.launch(1, least=4)
        wait_until(lambda: twin.process.poll() or launchers[1].process.poll(), "one has the seat")
        if twin.process.poll() is None:
            launchers[1] = twin
        os.kill(launchers[1].pid, signal.SIGSTOP)
        launchers |= {node: self.launch(node, least=4) for node in (2, 3, 4)}
        self.assert_run_without(launchers, 5, [1])
        os.kill(launchers[1].pid, signal.SIGCONT)
        self.assert_told(launchers[1], "fell silent")

    def test_the_host_of_the_rendezvous_is_not_left_out_but_named(self):
        for launcher in [self.launch(node, *on_rank(1, "exit 1"), flags=ENDLESS)
                         for node in range(5)]:
            self.assertNotEqual(launcher.finish(), 0)
            self.assertIn("can't start without node rank 0", launcher.errors)

    def test_a_late_host_gets_in_only_with_rejoin_and_at_a_regroup(self):
        nodes = [self.launch(node, *self.obedient_puppet, least=4) for node in range(4)]
        puppets = {launcher: launcher.events("joined", 2) for launcher in nodes}
        late = self.launch(4, *self.obedient_puppet, least=4, RELAY_REJOIN="")
        self.assertEqual(late.finish(), 1)
        self.assertIn("started without node rank 4, which did not come in time", late.errors)

        late = self.launch(4, *self.obedient_puppet, least=4)
        puppets[late] = late.events("joined", 2)
        self.assertEqual(values(puppets[late], "launch_rank"), [8, 9])
        self.assertEqual(values(puppets[late], "must_apply"), [True, True])
        time.sleep(TIME_TO_APPLY_S)
        self.regroup(puppets, 1, newcomers=puppets[late])

    def test_late_hosts_may_have_more_or_fewer_processes_than_node_rank_0(self):
        nodes = [self.launch(node, *self.obedient_puppet) for node in range(3)]
        puppets = {launcher: launcher.events("joined", 2) for launcher in nodes}
        newcomers = []
        for node, count in ((3, 7), (4, 1)):
            late = self.start_node(node, 5, "-n", count, "--spares", 1, "--min-nodes", 3,
                                   *self.obedient_puppet)
            puppets[late] = late.events("joined", count)
            newcomers += puppets[late]
            late.wait_for_error("has kept room for 0 of its 1 spares")
        time.sleep(TIME_TO_APPLY_S)
        self.regroup(puppets, 1, newcomers)

    def test_hosts_that_were_left_out_start_no_second_job_of_that_name(self):
        folders = [{"RELAY_JOIN_DIR": new_job()["RELAY_JOIN_DIR"]} for _ in range(5)]
        command = on_rank(8, "exit 1")
        launchers = {node: self.launch(node, *command, **folders[node]) for node in range(5)}
        self.assert_run_without(launchers, 5, [4])
        launchers[4].finish()
        # Only the host that was left out remembers the name.
        for launcher in [self.launch(0), self.launch(1), self.launch(4, **folders[4])]:
            self.assertEqual(launcher.finish(), 1)
            self.assertIn("no job to rejoin", launcher.errors)

    def test_newcomers_start_no_second_job_beside_a_survivor(self):
        old = [self.launch(node, *self.obedient_puppet) for node in range(5)]
        signature = [launcher.events("joined", 2) for launcher in old][0][0]["signature"]
        for launcher in old[:3]:
            launcher.process.kill()
            launcher.finish()
        for launcher in [self.launch(node, *self.obedient_puppet) for node in range(3)]:
            event = launcher.events("joined", 2)[0]
            self.assertEqual((event["must_apply"], event["signature"]), (True, signature))


class KmerInput(ShortStart):
    def count(self, has_own_copy):
        """Two hosts of three. Returns the exit codes, and what node rank 0 has said."""
        letters = "".join(random.Random(1).choices("ACGT", k=500))
        launchers = []
        for node in range(2):
            folder = self.folder / str(node if has_own_copy else 0)
            if not folder.exists():
                folder.mkdir()
                (folder / "reads.fa").write_text(f">read\n{letters}\n")
            launchers.append(self.start_node(
                node, 3, "-n", 2, "--min-nodes", 2, *BRIEF, program("relay-kmer"), "count",
                "reads.fa", "--dump", "counts.txt", prefix=["env", "-C", folder]))
        return [launcher.finish() for launcher in launchers], launchers[0].errors

    def test_shared_input_is_counted_whole(self):
        codes, errors = self.count(has_own_copy=False)
        self.assertEqual(codes, [0, 0], errors)
        self.assertEqual(len((self.folder / "0/counts.txt").read_text().splitlines()), 500 - 30)

    def test_input_on_each_host_is_refused(self):
        codes, errors = self.count(has_own_copy=True)
        self.assertEqual(codes, [1, 1], errors)
        self.assertIn("each host has input of its own", errors)
        self.assertFalse((self.folder / "0/counts.txt").exists())


@unittest.skipUnless(can_make_namespaces(), "DEAD LINKS ARE NOT TESTED: it needs root, ip and nft")
class DeadLinks(ShortStart):
    hosts = 12
    # Each bad host can't reach several others, and one pair is dead in only one direction.
    bad = [2, 7]
    pairs = [(2, 1), (2, 3), (2, 5), (2, 9), (2, 11), (7, 1), (7, 4), (7, 8), (7, 10)]

    def setUp(self):
        super().setUp()
        self.machines = self.enterContext(Machines(self.hosts))

    def shut_out_the_bad(self):
        shut_out(self.machines, self.bad, self.port)

    def launch_all(self, *arguments, each=2):
        return [self.start_node(node, self.hosts, "-n", each, *arguments, host=address(0),
                                prefix=self.machines.on(node)) for node in range(self.hosts)]

    def test_pairs_that_a_third_can_bridge_keep_no_host_out(self):
        self.machines.cut(self.pairs + [(other, one) for one, other in self.pairs[1:]])
        self.assert_run_without(self.launch_all(ROLL_CALL), self.hosts, [])

    def test_by_default_the_error_names_exactly_the_bad_hosts(self):
        self.shut_out_the_bad()
        for launcher in self.launch_all("--startup-timeout", 8, ROLL_CALL):
            self.assertEqual(launcher.events("refused", 2)[0]["missing"], [4, 5, 14, 15])
            self.assertEqual(launcher.finish(), 1)
            self.assertEqual(named_in(launcher.errors), self.bad)
            self.assertIn("With --min-nodes 10", launcher.errors)

    def test_the_job_starts_without_exactly_those_and_they_are_told(self):
        self.shut_out_the_bad()
        # Nobody may wait for them at the end, either.
        launchers = self.launch_all("--min-nodes", 7, "--timeout", 10000, *BRIEF, ROLL_CALL)
        self.assert_run_without(launchers, self.hosts, self.bad)
        self.assertEqual(named_in(launchers[0].errors), self.bad)
        for node in self.bad:
            self.assert_told(launchers[node], "could not reach all the others")

    def test_links_that_heal_in_time_cost_no_host(self):
        self.shut_out_the_bad()
        launchers = self.launch_all("--min-nodes", 7, "--timeout", 10, *ENDLESS, ROLL_CALL)
        time.sleep(3)
        self.machines.heal()
        self.assert_run_without(launchers, self.hosts, [])

    def test_too_many_bad_hosts_are_named_and_nothing_starts(self):
        self.shut_out_the_bad()
        for launcher in self.launch_all("--min-nodes", 11, "--startup-timeout", 8, ROLL_CALL):
            self.assertEqual(launcher.finish(), 1)
            self.assertEqual(named_in(launcher.errors), self.bad)
            self.assertIn("leaves 10 nodes", launcher.errors)

    def make_a_conveyor_without(self, pairs, late_ranks=()):
        """The agents' connections stand, and only new calls between the pairs are lost."""
        launchers = self.launch_all("--timeout", 10, ROLL_CALL, self.folder)
        for launcher in launchers:
            launcher.events("joined", 2)
        self.machines.filter([f"iifname port{source} oifname port{sink} tcp flags == syn drop"
                              for pair in pairs for source, sink in (pair, pair[::-1])])
        for rank in set(range(2 * self.hosts)) - set(late_ranks):
            (self.folder / f"go-{rank}").touch()
        time.sleep(3 if late_ranks else 0)
        (self.folder / "go").touch()
        return launchers

    def assert_one_regroup(self, late_ranks):
        pairs = [(host, other) for host in self.bad for other in range(self.hosts) if other != host]
        launchers = self.make_a_conveyor_without(pairs, late_ranks)
        self.assert_run_without(launchers, self.hosts, self.bad, generation=1)

    def test_a_conveyor_goes_round_dead_pairs(self):
        self.assert_run_without(self.make_a_conveyor_without(self.pairs), self.hosts, [])

    def test_hosts_that_a_conveyor_cannot_call_cost_one_regroup(self):
        self.assert_one_regroup([])

    def test_that_holds_if_some_hosts_make_it_later(self):
        self.assert_one_regroup([2, 3, 8, 9, 14, 15])


@unittest.skipUnless(can_make_namespaces(), "OTHER LAUNCHERS ARE NOT TESTED: it needs namespaces")
class OtherLaunchers(LauncherTest):
    """Five hosts of two ranks, each started as srun would."""

    def setUp(self):
        super().setUp()
        self.machines = self.enterContext(Machines(5))
        self.job = new_job()

    def start_rank(self, rank, least=3):
        host = rank // 2
        environment = clean_environment(
            **self.job, PMI_RANK=str(rank), PMI_SIZE="10", RELAY_INTERFACE="eth0",
            RELAY_MIN_NODES=str(least), RELAY_STARTUP_TIMEOUT_S="16")
        named = ["unshare", "--uts", "sh", "-c", f'hostname host{host}; exec "$0"', ROLL_CALL]
        process = subprocess.Popen([*self.machines.on(host), *named], env=environment, text=True,
                                   stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        return self.enterContext(process)

    def outputs(self, ranks, **terms):
        processes = {rank: self.start_rank(rank, **terms) for rank in ranks}
        self.addCleanup(lambda: [process.kill() for process in processes.values()])
        return {rank: each.communicate(timeout=PATIENCE_S)[0] for rank, each in processes.items()}

    def test_the_job_starts_without_an_absent_host_and_a_bad_one(self):
        # Host 0 could bridge any other path, so only its rendezvous may be within reach.
        self.machines.filter_input(2, ["tcp flags == syn drop"])
        said = self.outputs([0, 1, 2, 3, 4, 5, 8, 9])
        for rank in (0, 1, 2, 3, 8, 9):
            self.assertIn('"heard":[0,1,2,3,8,9],"missing":[4,5,6,7]', said[rank])
        self.assertIn("without launch ranks 4-7: host2 could not reach all the others", said[0])
        self.assertIn("the job starts without this host: host2 could not reach", said[4])
        self.assertIn("the job has started without it", self.outputs([6])[6])

    def test_the_least_must_be_over_half(self):
        for output in self.outputs(range(10), least=2).values():
            self.assertIn("must be from 3 to 5", output)

    def test_half_of_the_ranks_start_nothing(self):
        for output in self.outputs([0, 1, 2, 3, 4], least=2).values():
            self.assertIn("over half of its ranks", output)


if __name__ == "__main__":
    unittest.main()
