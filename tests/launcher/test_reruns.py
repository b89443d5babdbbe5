"""A supervisor gives the very same command again, with --resume=any and a shared directory."""

import shutil
import signal
import unittest

from gated import EACH, GatedTest, address, needs_namespaces
from programs import new_job, wait_until
from test_joining import JoiningTest

STARTS_AGAIN = "a new one goes on from"
AWAITS_WITNESSES = "listening for a running job"


class RerunTest(GatedTest):
    flags = ()

    def setUp(self):
        super().setUp()
        self.saved = self.folder / "saved"
        self.disks = {}

    def launch(self, host, *flags, **environment):
        disk = self.disks.setdefault(host, new_job()["RELAY_JOIN_DIR"])
        usual = {"RELAY_JOIN_DIR": disk, "RELAY_REJOIN": "", "WORK": "sample",
                 "RELAY_CHECKPOINT_DIR": str(self.saved)}
        super().launch(host, "--resume=any", *self.flags, *flags, **usual | environment)

    def launch_all(self):
        for host in range(self.count):
            self.launch(host)

    def assert_refused(self, text):
        self.assertEqual(set(self.finish().values()), {1}, self.log)
        for launcher in self.hosts.values():
            self.assertIn(text, launcher.errors)
        self.assertEqual(len(self.numbers_after("restored")), 1, self.log)


class AllHostsAreLost(RerunTest):
    def setUp(self):
        super().setUp()
        self.start_job(3)
        self.first_log = self.hosts[0].errors
        self.crash(range(3))
        self.release()

    def test_a_new_job_goes_on_from_the_directory_even_if_some_disks_are_new(self):
        self.assertNotIn(AWAITS_WITNESSES, self.first_log)
        self.assertNotIn(STARTS_AGAIN, self.first_log)
        del self.disks[0], self.disks[2]
        self.launch_all()
        self.assert_ends(6)
        self.assertEqual(self.numbers_after("restored"), [(0, 6), (1, 6)])
        self.assertIn(AWAITS_WITNESSES, self.hosts[0].errors)
        self.assertIn(STARTS_AGAIN, self.hosts[0].errors)

    def test_a_host_that_sees_another_directory_stops_it_before_the_claim_is_touched(self):
        claims = list(self.saved.glob("*/relay-claim/*"))
        self.assertEqual(len(claims), 1)
        del self.disks[2]
        self.launch(0)
        self.launch(1)
        self.launch(2, RELAY_CHECKPOINT_DIR=str(self.folder / "own"))
        self.assert_refused("node rank 2 on")
        self.assertEqual(list(self.saved.glob("*/relay-claim/*")), claims)

    def test_it_does_not_start_afresh_if_the_directory_has_gone(self):
        shutil.rmtree(self.saved)
        self.launch_all()
        self.assert_refused("no job to rejoin")

    def test_it_goes_on_from_a_backup_by_the_manuals_recipe(self):
        backup = self.folder / "backup"
        [commit] = self.saved.glob("commit-of-*/commit-*[0-9]")
        shutil.copytree(commit, backup / commit.relative_to(self.saved))
        shutil.rmtree(self.saved)
        backup.rename(self.saved)
        del self.disks[1]
        self.launch_all()
        self.assert_ends(6)
        self.assertEqual(self.numbers_after("restored"), [(0, 6), (1, 6)])

    def test_a_directory_that_has_a_commit_needs_no_record(self):
        shutil.rmtree(self.saved / "relay-jobs")
        (self.saved / "relay-jobs").touch()
        self.disks.clear()
        self.launch_all()
        self.assert_ends(6)

    def test_nor_does_another_command_get_the_name(self):
        self.command[-1] += 1
        self.launch_all()
        self.assert_refused("no job to rejoin")


class TheFirstStart(RerunTest):
    def test_a_directory_that_takes_no_record_does_not_spend_the_name(self):
        self.count = 2
        self.saved.mkdir()
        (self.saved / "relay-jobs").touch()
        self.launch_all()
        self.assertNotIn(0, self.finish().values(), self.log)
        self.assertIn("could not start it again", self.hosts[0].errors)
        (self.saved / "relay-jobs").unlink()
        self.launch_all()
        self.assert_ends(4)


class TheJobStillRuns(RerunTest):
    def test_a_rerun_finds_it_after_node_rank_0_has_left_it_and_ended_well(self):
        self.flags = ("--min-nodes", 2, "--startup-timeout", 8)
        self.count = 3
        self.hold("making", 1, [2])
        for rank in range(2 * EACH):
            (self.folder / f"leave-{rank}").touch()
        self.launch_all()
        self.assertEqual([self.hosts[host].finish() for host in (0, 1)], [0, 0])
        self.wait_for("held making 1", [2])
        for host in 0, 1:
            self.launch(host)
        wait_until(lambda: "waits for a regroup" in self.hosts[0].errors or
                   STARTS_AGAIN in self.hosts[0].errors, "it has had its answer")
        self.assertNotIn(STARTS_AGAIN, self.hosts[0].errors)

    def test_also_before_the_rest_have_regrouped(self):
        def start(host):
            return self.start_node(host, 3, "-n", 1, "--min-nodes", 2, "--startup-timeout", 8,
                                   "--checkpoint-dir", self.saved, "--resume=any",
                                   *self.obedient_puppet)

        nodes = [start(host) for host in range(3)]
        for node, puppet in [(node, node.events("joined", 1)) for node in nodes][:2]:
            self.order(node, puppet, "leave")
            self.order(node, puppet, "exit 0")
            self.assertEqual(node.finish(), 0)
        first, _ = start(0), start(1)
        first.events("joined", 1)
        self.assertNotIn(STARTS_AGAIN, first.errors)
        first.wait_for_error("still running")

    def test_a_rerun_rejoins_it(self):
        self.start_job(3)
        self.hold("failed", 0, [1, 2])
        self.crash([0])
        self.release()
        self.wait_for("held failed 0", [1, 2])
        self.launch(0)
        wait_until(lambda: self.hosts[0].errors.count("waits for a regroup") == EACH,
                   "its processes have applied")
        self.release("failed", 0)
        self.finish()
        self.assertEqual(len(self.numbers_after("ended")), 1, self.log)
        self.assertNotIn(STARTS_AGAIN, self.log)


class OnlyLaterHostsAreLeft(RerunTest, JoiningTest):
    def test_reruns_of_all_the_first_hosts_rejoin_them(self):
        self.start_job(2)
        self.join(2, self.address_by(1), WORK="sample", RELAY_CHECKPOINT_DIR=str(self.saved))
        self.hold("making", 2, range(3))
        self.release()
        self.wait_for("held making 2", range(3))
        self.crash([0, 1])
        self.disks.clear()
        self.send(signal.SIGSTOP, [2])
        self.launch_all()
        self.hosts[0].wait_for_error(AWAITS_WITNESSES)
        self.send(signal.SIGCONT, [2])
        for host in 0, 1:
            wait_until(lambda: "waits for a regroup" in self.hosts[host].errors or
                       STARTS_AGAIN in self.hosts[0].errors, "it has had its answer")
        self.assertNotIn(STARTS_AGAIN, self.hosts[0].errors)


@needs_namespaces
class Partitions(RerunTest):
    flags = ("--min-nodes", 2, "--timeout", 3)

    def setUp(self):
        super().setUp()
        self.make_machines(3)
        self.start_job(3)

    def test_a_minority_that_is_started_again_does_not_end_the_majority(self):
        self.machines.partition([0], [1, 2], one_way=False)
        self.crash([0])
        self.launch(0, "--startup-timeout", 3)
        self.assertEqual(self.hosts[0].finish(), 1)
        self.assertIn("the job needs 2", self.hosts[0].errors)
        self.release()
        self.assert_ends(4, failing=[0])

    def test_an_old_job_that_wakes_beside_the_new_one_commits_nothing(self):
        self.hold("making", 2, range(3))
        self.send(signal.SIGTERM, [0, 2])
        self.await_failure(through=1)
        self.release()
        self.assertEqual([self.hosts[host].finish() for host in (0, 2)], [0, 0])
        self.wait_for("held making 2", [1])
        self.machines.partition([1], [0, 2], one_way=False)
        self.said.clear()
        for host in 0, 2:
            self.launch(host, "--startup-timeout", 16)
        self.wait_for("held making 2", [0, 2])

        self.machines.heal()
        for gate in self.gates("making", 2, [1]):
            gate.unlink()
        self.assertEqual(self.hosts[1].finish(), 1)
        self.release("making", 2)
        self.assertEqual(self.finish(), {0: 0, 1: 1, 2: 0}, self.log)
        self.assertIn("has been taken over by another job", self.log)
        self.assertEqual(self.numbers_after("restored"), [(2, 4)], self.log)
        self.assertEqual(self.numbers_after("ended"), [(4,)], self.log)


@needs_namespaces
class AGrownJob(RerunTest, JoiningTest):
    def test_its_first_hosts_can_start_it_again_only_once_the_added_ones_have_gone(self):
        self.make_machines(5)
        self.start_job(2)
        self.hold("making", 2, range(5))
        for host in 2, 3, 4:
            self.join(host, f"{address(0)}:{self.port}", prefix=self.machines.on(host),
                      WORK="sample", RELAY_COMMIT_INTERVAL_S="3600")
        self.release()
        wait_until(lambda: (2, "held making 2") in self.said, "phase 1 is committed")
        self.machines.partition([0, 1], [2, 3, 4], one_way=False)
        self.crash([0, 1])
        self.launch_all()
        self.assertEqual([self.hosts[host].finish() for host in (0, 1)], [1, 1])
        self.assertIn("still running on 3 hosts", self.hosts[0].errors)

        self.crash([2, 3, 4])
        self.release("making", 2)
        self.launch_all()
        self.assert_ends(4, failing=[2, 3, 4])


if __name__ == "__main__":
    unittest.main()
