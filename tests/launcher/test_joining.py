"""A new host joins a running job through any member, and gets its share at the next commit."""

import json
import os
import shutil
import signal
import time
import unittest

from gated import EACH, WAITS_FOR_A_COMMIT, GatedTest
from harness import RELAY, SECRET, TIME_TO_APPLY_S
from programs import new_job, reserve_port, run, wait_until


class JoiningTest(GatedTest):
    def address_by(self, host):
        status = run([RELAY, "status", "--pid", self.hosts[host].pid, "--json", "--interval", 0.1,
                      "--wait", 30])
        return json.loads(status.stdout)["join_at"][-1]

    def knock(self, host, address, *flags, each=EACH, **environment):
        variables = new_job() | {"RELAY_SECRET": SECRET, "RELAY_JOB_NAME": "job",
                                 "RELAY_LOG": "info"}
        return self.start("-n", each, "--nodes", self.count, "--node-rank", host, "--join", address,
                          *flags, *self.command, **variables | environment)

    def await_application(self, host, count=EACH):
        wait_until(lambda: self.hosts[host].errors.count("waits for a regroup") == count,
                   "its processes have applied")
        time.sleep(TIME_TO_APPLY_S)

    def join(self, host, address, *flags, **environment):
        self.follow(host, self.knock(host, address, *flags, **environment))
        self.await_application(host)


class Joining(JoiningTest):
    def test_two_hosts_are_added_at_the_next_commit(self):
        self.start_job(2)
        self.join(2, self.address_by(1))
        self.join(5, f"127.0.0.1:{self.port}")
        self.release()
        self.assert_ends(8)
        self.assertEqual(self.numbers_after("restored"), [(0, 4), (2, 8)])
        self.assert_nothing_was_redone()
        self.assertNotIn((5, "applied 0"), self.said)

    def test_one_joins_through_another_that_has_yet_to_be_admitted(self):
        self.start_job(3)
        port = reserve_port(self)
        self.join(3, self.address_by(1), "--join-port", port)
        self.join(4, f"127.0.0.1:{port}")
        self.release()
        self.assert_ends(10)

    def test_two_launchers_of_one_node_rank_share_its_ranks_and_add_none(self):
        self.start_job(3)
        self.follow("twin", self.knock(2, self.address_by(0)))
        self.await_application("twin")
        os.kill(self.hosts[2].children()[0], signal.SIGKILL)
        self.await_failure()
        self.release()
        self.assert_ends(6)
        self.assertIn("those ranks of node rank 2 that no other", self.hosts["twin"].errors)

    def test_newcomers_never_outnumber_the_hosts_that_hold_the_state(self):
        self.start_job(2)
        for host in 2, 3, 4:
            self.join(host, self.address_by(1))
        self.hold("restoring", 1, range(5))
        self.release()
        self.wait_for("held restoring 1", range(4))
        self.crash([2, 3, 4])
        self.release("restoring", 1)
        self.assert_ends(4, failing=[2, 3, 4])

    def test_nor_do_hosts_that_return_to_their_seats(self):
        self.start_job(3)
        self.hold("restoring", 2, [0])
        self.send(signal.SIGTERM, [1, 2])
        for host in 1, 2:
            self.hosts[host].wait_for_error("has notice")
        self.await_failure()
        self.release()
        self.wait_for("held restoring 2", [0])
        for host in 1, 2:
            self.assertEqual(self.hosts[host].finish(), 0)
            self.join(host, self.address_by(0))
        self.hold("restoring", 3, range(3))
        self.release("restoring", 2)
        self.wait_for("held restoring 3", [0, 1])
        self.crash([1, 2])
        self.release("restoring", 3)
        self.assert_ends(2, failing=[1, 2])

    def test_lost_newcomers_use_up_no_regroups(self):
        self.start_job(3, RELAY_MAX_REGROUPS="1")
        for generation, host in enumerate([3, 4], 1):
            self.join(host, self.address_by(1), RELAY_MAX_REGROUPS="1")
            self.hold("restoring", generation, [host])
            if host == 3:
                self.release()
            else:
                self.crash([3])
            self.wait_for(f"held restoring {generation}", [host])
        self.crash([4])
        self.assert_ends(6, failing=[3, 4])

    def test_a_lower_newcomer_does_not_outvote_the_only_host(self):
        self.start_job(2)
        self.hold("restoring", 2, [1])
        self.send(signal.SIGTERM, [0])
        self.await_failure(through=1)
        self.release()
        self.wait_for("held restoring 2", [1])
        self.assertEqual(self.hosts[0].finish(), 0)
        self.join(0, self.address_by(1))
        self.hold("restoring", 3, [0])
        self.release("restoring", 2)
        self.wait_for("held restoring 3", [0])
        self.crash([0])
        self.assert_ends(2, failing=[0])

    def test_a_host_returns_although_spares_have_its_seats(self):
        self.start_job(3, "--spares", 1)
        for host in 0, 1:
            self.await_application(host, 1)
        self.crash([2])
        self.hold("restoring", 1, [0, 1])
        self.release()
        self.wait_for("held restoring 1", [0, 1])
        self.launch(2, "--spares", 1)
        self.await_application(2, EACH + 1)
        self.release("restoring", 1)
        self.assert_ends(8)

    def test_all_the_first_hosts_can_be_replaced(self):
        self.start_job(3)
        self.crash([0])
        port = reserve_port(self)
        self.join(3, self.address_by(1), "--join-port", port)
        self.hold("making", 2, [1, 2, 3])
        self.release()
        self.wait_for("held making 2", [1, 2, 3])
        self.join(4, f"127.0.0.1:{port}")
        self.send(signal.SIGTERM, [1, 2])
        self.await_failure(through=3)
        self.release("making", 2)
        self.assert_ends(4, failing=[0])

    def test_a_waiting_host_takes_over_from_all_the_others(self):
        self.start_job(2, **WAITS_FOR_A_COMMIT)
        self.join(2, self.address_by(1))
        self.send(signal.SIGTERM, [0, 1])
        self.await_wish_to_commit()
        self.release()
        self.assert_ends(2)
        self.assert_nothing_was_redone()

    def test_a_late_replacement_gets_in_at_the_next_commit(self):
        self.start_job(3)
        self.crash([2])
        self.hold("restoring", 1, [0, 1])
        self.release()
        self.wait_for("held restoring 1", [0, 1])
        self.launch(2)
        self.await_application(2)
        self.release("restoring", 1)
        self.assert_ends(6)
        self.assertEqual(self.numbers_after("restored"), [(0, 6), (1, 4), (2, 6)])

    def crash_in_the_join(self, victims):
        self.start_job(4)
        self.join(4, self.address_by(1))
        self.hold("restoring", 1, victims)
        self.release()
        self.wait_for("held restoring 1", victims)
        self.crash(victims)
        self.assert_ends(10 - EACH * len(victims), failing=victims)

    def test_the_newcomer_crashes_before_it_has_its_share(self):
        self.crash_in_the_join([4])

    def test_two_old_hosts_do(self):
        self.crash_in_the_join([0, 2])

    def join_with_another_disk(self, prepare):
        shared, own = self.folder / "shared", self.folder / "own"
        self.start_job(3, "--checkpoint-dir", shared)
        prepare(shared, own)
        self.join(3, self.address_by(1), "--checkpoint-dir", own)
        self.release()
        self.assert_ends(6, failing=[3])
        self.assertIn("is not the directory that rank 0 sees", self.hosts[0].errors)
        self.assert_nothing_was_redone()

    def test_a_newcomer_with_an_old_disk_is_dropped(self):
        self.join_with_another_disk(shutil.copytree)

    def test_and_one_with_an_empty_disk(self):
        self.join_with_another_disk(lambda shared, own: own.mkdir())

    def test_even_if_it_is_half_of_the_job(self):
        self.start_job(2, "--checkpoint-dir", self.folder / "shared")
        self.join(2, self.address_by(1), "--checkpoint-dir", self.folder / "own")
        self.send(signal.SIGTERM, [1])
        self.await_failure()
        self.release()
        self.assert_ends(2, failing=[2])

    def test_and_the_first_host_if_it_comes_back_with_a_recent_copy(self):
        shared, own = self.folder / "shared", self.folder / "own"
        self.start_job(3, "--checkpoint-dir", shared)
        self.crash([0])
        self.hold("making", 2, [1, 2])
        self.release()
        self.wait_for("held making 2", [1, 2])
        shutil.copytree(shared, own)
        self.join(0, self.address_by(1), "--checkpoint-dir", own)
        os.kill(self.hosts[2].children()[0], signal.SIGKILL)
        self.await_failure(through=1)
        self.release("making", 2)
        self.assert_ends(3, failing=[0])
        self.assertIn("is not the directory that rank 2 sees", self.hosts[0].errors)

    def admit_and_hold(self, *flags, own_flags=()):
        """Returns once host 3 is in the job, and before it has been in a restore."""
        self.start_job(3, *flags)
        if own_flags:
            shutil.copytree(flags[-1], own_flags[-1])
        self.join(3, self.address_by(1), *own_flags or flags)
        self.hold("restoring", 1, range(3))
        self.release()
        self.wait_for("held restoring 1", range(3))

    def test_a_new_host_alone_does_not_go_on_from_its_old_disk(self):
        self.admit_and_hold("--checkpoint-dir", self.folder / "shared",
                            own_flags=["--checkpoint-dir", self.folder / "own"])
        for pid in [pid for host in range(3) for pid in self.hosts[host].children()]:
            os.kill(pid, signal.SIGKILL)
        self.assertNotEqual(self.finish()[3], 0)
        self.assertEqual(self.numbers_after("restored"), [(0, 6)], self.log)
        self.assertIn("only new hosts are left", self.hosts[3].errors)

    def leave_all_to_the_newcomer(self, *flags):
        self.admit_and_hold(*flags)
        self.send(signal.SIGTERM, range(3))
        for host in range(3):
            self.hosts[host].wait_for_error("has notice")
        self.await_failure(through=3)
        self.release("restoring", 1)
        self.assert_ends(2)
        self.assertEqual(self.numbers_after("restored"), [(0, 6), (2, 8), (2, 2)], self.log)

    def test_a_host_that_has_just_come_inherits_from_all_the_others(self):
        self.leave_all_to_the_newcomer()

    def test_and_goes_on_in_their_directory(self):
        self.leave_all_to_the_newcomer("--checkpoint-dir", self.folder / "shared")

    def test_one_that_leaves_just_after_the_restore_hands_over_its_half_of_the_phase(self):
        self.start_job(4, **WAITS_FOR_A_COMMIT)
        for rank in [2, 3]:
            (self.folder / f"leave-{rank}").touch()
        self.send(signal.SIGTERM, [3])
        self.await_wish_to_commit()
        self.release()
        self.assert_ends(4)
        self.assert_nothing_was_redone()

    def test_strangers_are_told_why_not(self):
        self.start_job(2)
        address = self.address_by(0)
        for why, terms in [("different secret", {"RELAY_SECRET": "not the same one"}),
                           ("another name", {"RELAY_JOB_NAME": "other"}),
                           ("another command", {"RELAY_COMMANDS_DIFFER": "1"}),
                           ("at most -n 2", {"each": 3})]:
            launcher = self.knock(2, address, **terms)
            self.assertEqual(launcher.finish(), 1)
            self.assertIn(why, launcher.errors)
        self.release()
        self.assert_ends(4)


if __name__ == "__main__":
    unittest.main()
