"""A host that has notice hands over in the middle of a phase, and leaves with 0."""

import os
import re
import signal
import unittest
from pathlib import Path

from gated import UPDATES, WAITS_FOR_A_COMMIT, GatedTest
from harness import RELAY
from programs import finish, run, started, state_of, wait_until


class NoticeTest(GatedTest):
    def give_notice(self, hosts):
        self.send(signal.SIGTERM, hosts)
        for host in hosts:
            self.hosts[host].wait_for_error("has notice")
        self.await_failure()

    def kill_processes(self, host, ranks=None):
        for pid in self.hosts[host].children():
            variables = Path(f"/proc/{pid}/environ").read_text().split("\0")
            if ranks is None or any(f"RELAY_RANK={rank}" in variables for rank in ranks):
                os.kill(pid, signal.SIGKILL)


class Sigterm(NoticeTest):
    def test_one_host_leaves_and_the_phase_keeps_all_its_progress(self):
        self.start_job(4, **WAITS_FOR_A_COMMIT)
        self.send(signal.SIGTERM, [2])
        self.await_wish_to_commit()
        self.release()
        self.assert_ends(6)
        self.assert_nothing_was_redone()
        self.assertIn((1, 6), self.numbers_after("restored"))

    def test_all_hosts_but_one_leave_at_once(self):
        self.start_job(6, **WAITS_FOR_A_COMMIT)
        self.send(signal.SIGTERM, [0, 1, 2, 3, 5])
        self.await_wish_to_commit()
        self.release()
        self.assert_ends(2)
        self.assert_nothing_was_redone()

    def test_to_all_hosts_it_ends_the_job(self):
        self.start_job(3)
        self.send(signal.SIGTERM, range(3))
        self.assertEqual(set(self.finish().values()), {128 + signal.SIGTERM})
        self.assertIn("no host stays that could take the state", self.log)

    def test_but_a_directory_gets_the_finished_slices_first(self):
        saved = ["--checkpoint-dir", self.folder / "saved"]
        self.start_job(2, *saved, **WAITS_FOR_A_COMMIT)
        self.send(signal.SIGTERM, range(2))
        for launcher in self.hosts.values():
            launcher.wait_for_error("has notice")
        self.await_wish_to_commit()
        self.release()
        self.assertEqual(set(self.finish().values()), {128 + signal.SIGTERM})
        resumed = run([RELAY, "run", "-n", 1, *saved, "--resume", *self.command])
        # A phase, and two slices of each process.
        self.assertEqual(resumed.stdout.splitlines(),
                         ["restored 1 with 1", "ended with 1", f"applied {UPDATES - 56 * 500}"])

    def test_a_leaver_waits_only_so_long_for_that_commit(self):
        self.start_job(3, RELAY_NOTICE_WAIT_S="1")
        self.give_notice([2])
        self.release()
        self.assert_ends(4)

    def test_a_second_signal_ends_the_host_as_a_loss(self):
        self.start_job(3)
        self.give_notice([1])
        self.send(signal.SIGTERM, [1])
        self.assertEqual(self.hosts[1].finish(), 128 + signal.SIGTERM)
        self.release()
        self.assert_ends(4, failing=[1])


class AtACommit(NoticeTest):
    def give_notice_and_release(self, hosts):
        self.send(signal.SIGTERM, hosts)
        self.await_wish_to_commit()
        self.release()

    def assert_one_regroup(self, size):
        self.assert_ends(size)
        self.assert_nothing_was_redone()
        self.assertIn("the hand-over in generation 0", self.log)
        self.assertNotIn("generation 2 has formed", self.log)
        self.assertRegex(self.log, r"lost ranks \d-\d .*: went on notice")

    def test_a_resumable_phase_costs_one_regroup(self):
        self.start_job(5, **WAITS_FOR_A_COMMIT)
        self.give_notice_and_release([0])
        self.assert_one_regroup(8)

    def test_a_plain_phase_runs_to_its_commit(self):
        (self.folder / "plain").touch()
        self.start_job(5, **WAITS_FOR_A_COMMIT)
        self.give_notice_and_release([3])
        self.assert_one_regroup(8)
        self.assertIn((2, 8), self.numbers_after("restored"))

    def test_two_more_hosts_may_be_lost_before_the_restore(self):
        self.start_job(6, **WAITS_FOR_A_COMMIT)
        self.hold("restoring", 1, [0, 1, 3, 4, 5])
        self.give_notice_and_release([2])
        self.wait_for("held restoring 1", [0, 1, 3, 4, 5])
        self.crash([0, 1])
        self.release("restoring", 1)
        self.assert_ends(6, failing=[0, 1])

    def test_or_before_the_regroup(self):
        stayers = [0, 1, 3, 4, 5]
        self.start_job(6, **WAITS_FOR_A_COMMIT)
        self.hold("failed", 0, stayers)
        self.give_notice_and_release([2])
        self.wait_for("held failed 0", stayers)
        self.crash([3, 4])
        self.release("failed", 0)
        self.assert_ends(6, failing=[3, 4])

    def test_a_program_that_comes_to_its_end_instead_may_finish(self):
        self.hold("ending", 0, range(3))
        self.hold("writing", 0, [2])
        self.start_job(3, **WAITS_FOR_A_COMMIT)
        self.release()
        self.wait_for("held ending 0", range(3))
        self.send(signal.SIGTERM, [2])
        self.await_wish_to_commit()
        self.release("ending", 0)
        self.wait_for("held writing 0", [2])
        self.hosts[2].wait_for_error("its program may finish")
        self.release("writing", 0)
        self.assert_ends(6)
        self.assert_nothing_was_redone()

    def test_it_needs_no_regroups_to_spare(self):
        self.start_job(3, "--max-regroups", 0, **WAITS_FOR_A_COMMIT)
        self.give_notice_and_release([1])
        self.assert_one_regroup(4)


class AfterTheLastCommit(NoticeTest):
    def assert_host_2_finishes(self, generation, size):
        self.send(signal.SIGTERM, [2])
        wait_until(lambda: re.search("has notice|may finish|passed on", self.hosts[2].errors),
                   "the launcher has the signal")
        self.release("writing", generation)
        self.wait_for("held exiting 0", [2])
        self.hosts[2].wait_for_error("its program may finish")
        self.release("exiting", 0)
        self.assert_ends(size)

    def hold_at_the_end(self, generation, hosts, *flags):
        self.hold("writing", generation, hosts)
        self.hold("exiting", 0, [2])
        self.start_job(3, *flags)

    def test_a_program_that_ends_before_it_could_hand_over_may_finish(self):
        self.hold_at_the_end(0, range(3))
        self.release()
        self.wait_for("held writing 0", range(3))
        self.assert_host_2_finishes(0, 6)

    def test_so_may_one_that_outlasts_all_the_others(self):
        self.hold_at_the_end(0, [2])
        self.release()
        self.wait_for("held writing 0", [2])
        for host in (0, 1):
            self.hosts[host].finish()
        self.assert_host_2_finishes(0, 6)

    def test_and_one_whose_host_has_had_a_crash_before(self):
        self.hold_at_the_end(1, range(3), "--restart")
        self.kill_processes(2, ranks=[5])
        self.await_failure()
        self.release()
        self.wait_for("held writing 1", range(3))
        self.assert_host_2_finishes(1, 6)


class Heirs(NoticeTest):
    def test_the_replacements_of_the_only_heir_take_over(self):
        self.start_job(3, "--restart")
        self.give_notice([1, 2])
        self.kill_processes(0)
        self.release()
        self.assert_ends(2)

    def test_spares_take_over_although_no_seat_is_free(self):
        self.start_job(2, "--spares", 2)
        for launcher in self.hosts.values():
            wait_until(lambda: launcher.errors.count("waits for a regroup") == 2, "spares apply")
        self.kill_processes(1, ranks=[2, 3])
        # The spares of host 0 have the launch ranks of a third host.
        self.hold("making", 2, [0, 2])
        self.release()
        self.wait_for("held making 2", [0])
        self.give_notice([0])
        self.release("making", 2)
        self.assert_ends(2)

    def test_a_drain_needs_no_regroups_to_spare(self):
        self.start_job(3, "--max-regroups", 0)
        self.give_notice([1])
        self.release()
        self.assert_ends(4)

    def test_and_uses_up_none(self):
        self.start_job(4, "--max-regroups", 1)
        self.hold("restoring", 2, [0, 2, 3])
        self.give_notice([1])
        self.release()
        self.wait_for("held restoring 2", [0, 2, 3])
        self.crash([3])
        self.release("restoring", 2)
        self.assert_ends(4, failing=[3])


class Crashes(NoticeTest):
    def crash_while_a_leaver_waits_for_the_commit(self, victim, left):
        self.start_job(4, **WAITS_FOR_A_COMMIT)
        self.send(signal.SIGTERM, [2])
        self.await_wish_to_commit()
        self.crash([victim])
        self.release()
        self.assert_ends(left, failing=[victim])

    def test_a_loss_ends_the_wait_for_a_commit_of_slices(self):
        self.crash_while_a_leaver_waits_for_the_commit(victim=0, left=4)

    def test_so_does_that_of_the_leaver(self):
        self.crash_while_a_leaver_waits_for_the_commit(victim=2, left=6)

    def test_a_leaver_keeps_its_vote_until_it_has_gone(self):
        self.start_job(3)
        self.give_notice([2])
        self.await_failure(through=1)
        self.crash([0])
        self.release()
        self.assert_ends(2, failing=[0])

    def kill_two_leavers(self, count):
        self.start_job(count)
        self.give_notice([0, 1])
        self.await_failure(through=2)
        self.crash([0, 1])
        self.release()

    def test_a_bare_quorum_outlives_two_leavers_whose_time_runs_out(self):
        self.kill_two_leavers(5)
        self.assert_ends(6, failing=[0, 1])

    def test_but_their_notice_makes_no_quorum_of_a_minority(self):
        self.kill_two_leavers(3)
        self.assertNotIn(0, self.finish().values())
        self.assertEqual(self.numbers_after("restored"), [(0, 6)], self.log)
        self.assertIn("can't regroup", self.log)

    def test_a_host_that_stays_crashes_before_the_hand_over(self):
        self.start_job(6)
        self.give_notice([1, 2, 3])
        self.crash([4])
        self.release()
        self.assert_ends(4, failing=[4])

    def crash_in_the_hand_over(self, victim):
        """The victim's processes ask to regroup and are stopped, so the hand-over can't end."""
        others = [host for host in range(6) if host != victim]
        self.start_job(6)
        self.hold("failed", 0, others)
        self.give_notice([1, 2, 3])
        self.release()
        self.wait_for("regrouping 0", [victim])
        for pid in self.hosts[victim].children():
            threads = [int(task.name) for task in Path(f"/proc/{pid}/task").iterdir()]
            wait_until(lambda: all(state_of(one) == "S" for one in 3 * threads), "it has asked")
            os.kill(pid, signal.SIGSTOP)
        self.release("failed", 0)
        self.hosts[0].wait_for_error("generation 1 has formed. Processes: 12")
        self.crash([victim])

    def test_a_leaver_crashes_in_the_hand_over(self):
        self.crash_in_the_hand_over(2)
        self.assert_ends(6, failing=[2])

    def test_an_heir_crashes_in_the_hand_over(self):
        self.crash_in_the_hand_over(4)
        self.assert_ends(4, failing=[4])

    def test_a_leaver_fails_if_its_only_heir_has_crashed(self):
        self.start_job(2)
        self.give_notice([0])
        self.crash([1])
        self.assertNotEqual(self.finish()[0], 0)
        self.assertIn("no host stays that could take the state", self.log)


class Drain(NoticeTest):
    def test_it_returns_once_the_hosts_have_left(self):
        self.start_job(4, **WAITS_FOR_A_COMMIT)
        with started(self.order_command("drain", [0, 3], through=1)) as drain:
            self.await_wish_to_commit()
            self.assertIsNone(drain.poll())
            self.release()
            result = finish(drain)
        self.assertEqual(result.returncode, 0, result)
        self.assertRegex(result.stdout, "ranks 0-1, 6-7 .* handed over and left")
        self.assert_ends(4)
        self.assert_nothing_was_redone()

    def test_it_fails_if_the_host_crashes_first(self):
        self.start_job(3)
        with started(self.order_command("drain", [2], through=0)) as drain:
            self.await_failure()
            self.crash([2])
            self.assertIn("ended before it had handed over", finish(drain).stderr)
        self.release()
        self.assert_ends(4, failing=[2])

    def test_a_drain_of_all_hosts_is_refused_and_leaves_no_trace(self):
        self.start_job(3, "--restart")
        result = run([*self.order_command("drain", range(3), through=0), "--wait", 20])
        self.assertIn("no other host stays", result.stderr)
        self.kill_processes(1)
        self.release()
        self.assert_ends(6)

    def test_it_is_called_off_when_the_heir_is_lost(self):
        self.start_job(3, "--restart")
        with started([*self.order_command("drain", [1, 2], through=1), "--wait", 20]) as drain:
            self.await_failure()
            self.crash([0])
            self.assertIn("no other host stays", finish(drain).stderr)
        self.kill_processes(2, ranks=[4])
        self.release()
        self.assert_ends(4, failing=[0])

    def test_the_only_host_and_an_unknown_one_are_refused(self):
        self.start_job(1)
        for host, why in [(0, "no other host stays"), (1, "has no launch rank 2")]:
            result = self.give_order("drain", [host])
            self.assertEqual(result.returncode, 1)
            self.assertIn(why, result.stderr)
        self.release()
        self.assert_ends(2)


if __name__ == "__main__":
    unittest.main()
