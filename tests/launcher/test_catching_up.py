"""A restore gives the last commit of that very Checkpoints, whoever has come and gone, or fails."""

import os
import shutil
import signal
import subprocess
import time
import unittest

from programs import program, run, skip_case, started, wait_until
from test_joining import JoiningTest


class CatchingUp(JoiningTest):
    """gated_samples.cpp explains the modes and the numbers of its gates."""

    def start_samples(self, mode, *flags, hosts=2):
        self.command = [program("launcher-gated-samples"), self.folder, mode]
        self.start_job(hosts, *flags)

    def go_on_to(self, moment, number, hosts, held_at=("making", 1)):
        self.hold(moment, number, hosts)
        self.release(*held_at)
        self.wait_for(f"held {moment} {number}", hosts)

    def admit_in_the_second_sample(self, *flags, before=lambda: None):
        """Returns once host 2 is in the job, and all are about to restore that sample."""
        self.go_on_to("making", 11, [0, 1])
        before()
        self.join(2, self.address_by(1), *flags)
        self.go_on_to("restoring", 11, [0, 1, 2], held_at=("making", 11))

    def kill_processes(self, hosts):
        for pid in [pid for host in hosts for pid in self.hosts[host].children()]:
            os.kill(pid, signal.SIGKILL)

    def lose_the_old(self):
        self.kill_processes([0, 1])
        self.release("restoring", 11)

    def drain_the_old(self, held_at):
        self.send(signal.SIGTERM, [0, 1])
        for host in [0, 1]:
            self.hosts[host].wait_for_error("has notice")
        self.await_failure(through=2)
        self.release(*held_at)

    def assert_counted(self, failing=()):
        codes = self.finish()
        self.assertEqual(set(self.numbers_after("total")), {(0, 3007), (1, 6007), (2, 9007)},
                         self.log)
        self.assertLessEqual({host for host, code in codes.items() if code}, set(failing), self.log)

    def assert_no_sample_began_twice(self):
        begun = [sample for sample, phase in self.numbers_after("restored") if phase == 0]
        self.assertCountEqual(begun, [0, 1, 2], self.log)

    def assert_newcomer_refuses(self, words):
        self.assertNotEqual(self.finish()[2], 0, self.log)
        self.assertIn(words, self.hosts[2].errors, self.log)
        self.assertEqual([seen for seen in self.numbers_after("restored") if seen != (0, 3)],
                         [(0, 0), (1, 0)], self.log)

    def test_a_leavers_sample_does_not_become_the_next(self):
        self.start_samples("in-turn", hosts=3)
        self.go_on_to("counted", 0, range(3))
        self.join(3, self.address_by(1))
        for rank in [4, 5]:
            (self.folder / f"leave-{rank}").touch()
        self.release("counted", 0)
        self.assert_counted(failing=[3])

    def test_a_newcomer_that_begins_with_another_sample_is_turned_away(self):
        self.start_samples("untold")
        self.go_on_to("making", 11, [0, 1])
        self.join(2, self.address_by(1))
        self.release("making", 11)
        self.assert_counted(failing=[2])
        self.assertIn("the job is at number 2", self.hosts[2].errors)

    def test_nor_does_one_that_only_the_drained_had_restored(self):
        self.start_samples("told")
        self.admit_in_the_second_sample()
        self.go_on_to("making", 12, [0, 1, 2], held_at=("restoring", 11))
        self.join(3, self.address_by(2))
        self.drain_the_old(held_at=("making", 12))
        self.assert_counted()
        self.assert_no_sample_began_twice()

    def test_a_newcomer_inherits_every_sample_and_begins_the_next(self):
        self.start_samples("again")
        self.go_on_to("making", 11, [0, 1])
        self.join(2, self.address_by(1))
        self.go_on_to("restoring", 1, [0, 1, 2], held_at=("making", 11))
        self.drain_the_old(held_at=("restoring", 1))
        self.assert_counted()
        self.assert_no_sample_began_twice()

    def test_a_newcomer_that_differs_only_at_its_second_restore_is_turned_away_too(self):
        self.start_samples("nested")
        self.join(2, self.address_by(1))
        self.release()
        self.assert_counted(failing=[2])

    def test_the_drained_stay_until_the_heir_can_tell_the_samples_apart(self):
        self.start_samples("late")
        self.go_on_to("making", 11, [0, 1])
        self.join(2, self.address_by(1))
        self.go_on_to("restoring", 1, [0, 1, 2], held_at=("making", 11))
        self.drain_the_old(held_at=("restoring", 1))
        # If the job ends before their next try, their launchers report the signal.
        self.assert_counted(failing=[0, 1])
        self.assert_no_sample_began_twice()

    def order_a_drain_of_the_old(self):
        self.join(2, self.address_by(1))
        with started(self.order_command("drain", [0, 1], through=0)) as order:
            self.await_failure(through=1)
            (self.folder / "linger-0").touch()
            self.release()
            code = order.wait(timeout=120)
        (self.folder / "linger-0").unlink()
        return code

    def test_a_drain_is_called_off_if_the_only_heir_has_another_state(self):
        self.start_samples("again")
        for rank in [4, 5]:
            (self.folder / f"differs-{rank}").touch()
        self.assertNotEqual(self.order_a_drain_of_the_old(), 0)
        self.assert_counted(failing=[2])
        self.assert_no_sample_began_twice()

    def test_or_if_it_fits_only_the_first_of_two(self):
        self.start_samples("again")
        self.go_on_to("making", 11, [0, 1])
        for name in ["differs-later-4", "differs-later-5", "linger-0", "linger-1"]:
            (self.folder / name).touch()
        self.join(2, self.address_by(1))
        with started(self.order_command("drain", [0, 1], through=0)) as order:
            self.await_failure(through=1)
            self.release("making", 11)
            wait_until(lambda: (0, 3) in self.numbers_after("restored"), "the first is restored")
            # The leavers would try again after a second.
            with self.assertRaises(subprocess.TimeoutExpired):
                order.wait(timeout=3)
            (self.folder / "linger-0").unlink()
            self.assertNotEqual(order.wait(timeout=120), 0)
        (self.folder / "linger-1").unlink()
        self.assert_counted(failing=[2])
        self.assert_no_sample_began_twice()

    def test_and_goes_through_once_an_heir_has_restored(self):
        self.start_samples("again")
        self.assertEqual(self.order_a_drain_of_the_old(), 0)
        self.assert_counted()
        self.assert_no_sample_began_twice()

    def give_two_notice(self, hosts, unfit, fit=(), meanwhile=lambda: None):
        for gate in [f"maxima-{2 * host + place}" for host in unfit for place in range(2)]:
            (self.folder / gate).touch()
        self.start_samples("again", hosts=hosts)
        for host in [*unfit, *fit]:
            self.join(host, self.address_by(1))
        self.send(signal.SIGTERM, [0, 1])
        for host in [0, 1]:
            self.hosts[host].wait_for_error("has notice")
        self.await_failure()
        self.release()
        meanwhile()
        self.assert_counted(failing=unfit)
        self.assert_no_sample_began_twice()

    def test_sigterm_leaves_the_job_to_the_heir_that_fits(self):
        self.give_two_notice(hosts=2, unfit=[2], fit=[3])

    def test_also_if_an_unfit_one_comes_after_it(self):
        self.give_two_notice(hosts=2, unfit=[3], fit=[2])

    def test_or_if_the_first_takes_long_to_come_to_its_restore(self):
        def outlast_the_trial():
            self.wait_for("held restoring 1", [2])
            time.sleep(12)
            self.release("restoring", 1)

        self.hold("restoring", 1, [2])
        self.give_two_notice(hosts=2, unfit=[2, 3], fit=[4], meanwhile=outlast_the_trial)

    def test_one_slow_heir_that_fits_is_enough_for_sigterm(self):
        def outlast_the_trial():
            self.wait_for("held restoring 1", [2])
            time.sleep(11)
            self.release("restoring", 1)
            self.assertEqual([self.hosts[host].finish() for host in [0, 1]], [0, 0])
            self.release("restoring", 2)

        self.hold("restoring", 1, [2])
        self.hold("restoring", 2, [3, 4, 5])
        self.give_two_notice(hosts=2, unfit=[], fit=[2, 3, 4, 5], meanwhile=outlast_the_trial)

    def test_however_many_unfit_ones_come_before_it(self):
        self.give_two_notice(hosts=2, unfit=range(2, 8), fit=[8])

    def test_heirs_that_fit_use_up_no_tries(self):
        """They get in over five regroups, since each at most doubles the job."""
        self.start_samples("again")
        address, heirs = self.address_by(1), range(2, 28)
        for host in heirs:
            self.follow(host, self.knock(host, address))
        for host in heirs:
            self.hosts[host].wait_for_error("waits for a regroup")
        self.await_application(heirs[-1])
        (self.folder / "linger-0").touch()
        self.send(signal.SIGTERM, [0, 1])
        self.await_failure()
        self.release()
        self.assertEqual([self.hosts[host].finish() for host in [0, 1]], [0, 0])
        (self.folder / "linger-0").unlink()
        # The job may end before it has admitted all.
        self.assert_counted(failing=heirs)
        self.assert_no_sample_began_twice()

    def test_and_not_to_more_unfit_heirs_than_there_are_copies(self):
        self.give_two_notice(hosts=3, unfit=[3, 4, 5])

    def test_an_unfit_heir_is_still_dropped_after_the_hand_over(self):
        self.give_two_notice(hosts=3, unfit=[3])

    def test_leave_gives_unfit_heirs_no_more_than_can_be_lost(self):
        for rank in range(6, 12):
            (self.folder / f"maxima-{rank}").touch()
        self.start_samples("again", hosts=3)
        for host in [3, 4, 5]:
            self.join(host, self.address_by(1))
        for rank in range(4):
            (self.folder / f"leave-first-{rank}").touch()
        self.release()
        self.assert_counted(failing=[3, 4, 5])
        self.assert_no_sample_began_twice()

    def leave_newcomers_alone(self, count, unfit):
        for rank in [2 * host + place for host in unfit for place in range(2)]:
            (self.folder / f"maxima-{rank}").touch()
        self.start_samples("again", "--copies", 1, hosts=count)
        for host in range(count, 2 * count):
            self.join(host, self.address_by(1), "--copies", 1)
        for rank in range(2 * count):
            (self.folder / f"leave-first-{rank}").touch()
        self.release()
        self.assert_counted(failing=unfit)
        self.assert_no_sample_began_twice()
        for host in unfit:
            self.assertNotEqual(self.hosts[host].finish(), 0, self.log)
        self.assertIn("may not fit the job", self.log)

    def test_newcomers_alone_drop_the_one_whose_container_the_job_never_had(self):
        self.leave_newcomers_alone(2, unfit=[2])

    def test_whichever_rank_it_has(self):
        self.leave_newcomers_alone(2, unfit=[3])

    def test_and_more_such_than_there_are_copies_hand_over_first(self):
        self.leave_newcomers_alone(4, unfit=[4, 5, 6])

    def offer_three_unfit_heirs_to_five_hosts(self):
        """Unlike in a job of three, the last host lacks copies of some of the state."""
        for rank in range(10, 16):
            (self.folder / f"maxima-{rank}").touch()
        self.start_samples("again", hosts=5)
        for host in [5, 6, 7]:
            self.join(host, self.address_by(1))

    def test_a_notice_leaves_no_part_to_unfit_heirs_alone(self):
        self.offer_three_unfit_heirs_to_five_hosts()
        self.send(signal.SIGTERM, range(4))
        for host in range(4):
            self.hosts[host].wait_for_error("has notice")
        self.await_failure(through=4)
        self.release()
        self.assert_counted(failing=[5, 6, 7])

    def test_leave_leaves_no_part_to_unfit_heirs_alone(self):
        self.offer_three_unfit_heirs_to_five_hosts()
        for rank in range(8):
            (self.folder / f"leave-first-{rank}").touch()
        self.release()
        self.assert_counted(failing=[5, 6, 7])

    def test_sigterm_does_not_wait_for_ever_for_a_restore(self):
        self.start_samples("again")
        self.go_on_to("making", 11, [0, 1])
        (self.folder / "linger-0").touch()
        self.join(2, self.address_by(1))
        self.send(signal.SIGTERM, [0, 1])
        for host in [0, 1]:
            self.hosts[host].wait_for_error("has notice")
        self.await_failure()
        self.release("making", 11)
        self.assertEqual([self.hosts[host].finish() for host in [0, 1]], [0, 0])
        (self.folder / "linger-0").unlink()
        self.assert_counted()
        self.assert_no_sample_began_twice()

    def test_hosts_that_have_all_come_late_can_evict_one_beside_unused_and_finished_stages(self):
        self.start_samples("told", hosts=3)
        self.go_on_to("making", 11, range(3))
        for host in [3, 4, 5]:
            self.join(host, self.address_by(1))
        self.go_on_to("making", 12, range(6), held_at=("making", 11))
        self.send(signal.SIGTERM, range(3))
        for host in range(3):
            self.hosts[host].wait_for_error("has notice")
        self.await_failure(through=3)
        self.hold("counted", 10, [3, 4, 5])
        self.release("making", 12)
        self.wait_for("held counted 10", [3, 4, 5])
        order = self.give_order("evict", [5], through=3, force=True)
        self.assertEqual(order.returncode, 0, order)
        self.release("counted", 10)
        self.assert_counted(failing=[5])

    def test_an_heir_passes_on_the_proof_of_a_directory_that_it_has_never_restored(self):
        flags = ["--checkpoint-dir", self.folder / "shared"]
        claims = self.folder / "shared" / "commit-of-reads%2F0" / "relay-claim"
        self.start_samples("told", *flags)
        self.admit_in_the_second_sample(*flags)
        self.kill_processes([0, 1])
        self.go_on_to("making", 12, [2], held_at=("restoring", 11))
        before = list(claims.iterdir())
        self.join(3, self.address_by(2), *flags)
        self.release("making", 12)
        self.assert_counted(failing=[0, 1])
        self.assertNotEqual(list(claims.iterdir()), before)

    def outlive_the_old(self, mode, *flags):
        self.start_samples(mode, *flags)
        self.admit_in_the_second_sample(*flags)
        self.lose_the_old()
        self.assert_counted(failing=[0, 1])
        self.assert_no_sample_began_twice()

    def test_it_has_its_copies_before_its_first_restore(self):
        self.outlive_the_old("told")

    def test_and_the_proof_of_its_directory(self):
        self.outlive_the_old("told", "--checkpoint-dir", self.folder / "shared")

    def test_but_newcomers_alone_do_not_restore_as_a_minority(self):
        (self.folder / "minority").touch()
        self.start_samples("told")
        self.admit_in_the_second_sample()
        self.crash([0, 1])
        self.release("restoring", 11)
        self.assert_newcomer_refuses("without a quorum")

    def test_nor_with_another_operation(self):
        for rank in [4, 5]:
            (self.folder / f"maxima-{rank}").touch()
        self.start_samples("told")
        self.admit_in_the_second_sample()
        self.lose_the_old()
        self.assert_newcomer_refuses("the operation add, where this State has max")

    def test_a_newcomer_with_other_containers_is_turned_away_too(self):
        for rank in [4, 5]:
            (self.folder / f"maxima-{rank}").touch()
        self.start_samples("again")
        self.join(2, self.address_by(1))
        self.release()
        self.assert_counted(failing=[2])
        self.assert_no_sample_began_twice()
        self.assertIn("containers of different kinds", self.log)

    def join_with_a_scratch_map_that_differs(self, phase):
        """The newcomer's first restore is at phase 2 of the first sample."""
        (self.folder / f"narrow-{phase}").touch()
        self.start_samples("again")
        self.join(2, self.address_by(1))
        self.release()
        self.assert_counted(failing=[2])
        self.assertEqual(self.numbers_after("restored").count((0, 0)), 1, self.log)
        self.assertIn("may not fit the job", self.log)

    def test_also_if_they_differ_only_after_the_restore(self):
        self.join_with_a_scratch_map_that_differs(phase=2)

    def test_or_after_a_commit(self):
        self.join_with_a_scratch_map_that_differs(phase=1)

    def test_more_such_than_there_are_copies_hand_over_what_they_have_committed(self):
        (self.folder / "narrow-1").touch()
        # Their launchers must fail all the same.
        (self.folder / "exits-with-0").touch()
        self.start_samples("again", "--copies", 0)
        for host in [2, 3]:
            self.join(host, self.address_by(1), "--copies", 0)
        self.release()
        self.assert_counted(failing=[2, 3])
        self.assertNotIn(0, [self.hosts[host].finish() for host in [2, 3]], self.log)
        self.assert_no_sample_began_twice()

    def throw_beside_a_newcomer(self, launch_rank):
        self.start_samples("again")
        self.admit_in_the_second_sample()
        (self.folder / f"throws-{launch_rank}").touch()
        self.release("restoring", 11)

    def test_an_old_member_s_own_error_is_not_blamed_on_a_newcomer(self):
        self.throw_beside_a_newcomer(0)
        self.finish()
        self.assertIn("destroyed a conveyor", self.log)
        self.assertNotIn("may not fit", self.log)

    def test_a_newcomer_s_own_error_costs_only_that_process(self):
        self.throw_beside_a_newcomer(4)
        self.assert_counted(failing=[2])
        self.assertNotIn("gone on without this process", self.log)

    def test_a_newcomer_whose_collective_differs_is_turned_away(self):
        for rank in [4, 5]:
            (self.folder / f"reals-{rank}").touch()
        self.start_samples("again")
        self.join(2, self.address_by(1))
        self.release()
        self.assert_counted(failing=[2])
        self.assert_no_sample_began_twice()

    def test_an_old_copy_of_the_second_directory_is_refused(self):
        shared, own = self.folder / "shared", self.folder / "own"
        second = shared / "commit-of-reads%2F1"
        self.start_samples("again", "--checkpoint-dir", shared)
        self.admit_in_the_second_sample("--checkpoint-dir", shared,
                                        before=lambda: shutil.copytree(second, own))
        shutil.rmtree(second)
        own.rename(second)
        self.lose_the_old()
        self.assert_newcomer_refuses("only new hosts are left")

    def test_a_drain_does_not_vouch_for_an_old_disk(self):
        shared, own = self.folder / "shared", self.folder / "own"
        self.start_samples("again", "--checkpoint-dir", shared)
        shutil.copytree(shared, own)
        self.join(2, self.address_by(1), "--checkpoint-dir", own)
        self.go_on_to("restoring", 1, [0, 1, 2])
        self.drain_the_old(held_at=("restoring", 1))
        self.assertNotEqual(self.finish()[2], 0, self.log)
        self.assertEqual(self.numbers_after("restored").count((0, 0)), 1, self.log)
        self.assertEqual([line for host, line in self.said
                          if host == 2 and line.startswith(("restored", "total"))], [], self.log)
        self.assertIn("is not the directory that rank 0 sees", self.log)

    def test_a_newcomer_that_cannot_tell_the_samples_apart_refuses(self):
        self.start_samples("in-turn")
        self.admit_in_the_second_sample()
        self.lose_the_old()
        self.assert_newcomer_refuses("the committed state is gone")

    def admit_one_that_skips_the_first_sample(self):
        self.start_samples("skipping")
        (self.folder / "finished-0").touch()
        self.join(2, self.address_by(1))
        self.hold("restoring", 11, [2])
        self.go_on_to("restoring", 1, [0, 1])
        self.wait_for("held restoring 11", [2])
        self.release("restoring", 11)

    def test_a_newcomer_whose_first_checkpoints_has_another_name_is_turned_away(self):
        self.admit_one_that_skips_the_first_sample()
        self.release("restoring", 1)
        self.assert_counted(failing=[2])
        self.assertIn("the name of its Checkpoints", self.hosts[2].errors)

    def test_and_left_alone_it_does_not_take_the_commit_of_that_other(self):
        self.admit_one_that_skips_the_first_sample()
        self.kill_processes([0, 1])
        self.assertNotEqual(self.finish()[2], 0, self.log)
        self.assertEqual(self.numbers_after("total"), [])
        self.assertIn("the committed state is gone", self.hosts[2].errors)

    def test_a_newcomer_that_cannot_write_is_turned_away(self):
        shared = self.folder / "shared"
        read_only = ["unshare", "-rm", "sh", "-c", 'mount --bind -o ro "$0" "$0" && exec "$@"',
                     shared]
        shared.mkdir()
        if run([*read_only, "true"]).returncode != 0:
            skip_case(self, "it can't mount a file system of its own")
        self.start_samples("again", "--checkpoint-dir", shared)
        self.join(2, self.address_by(1), "--checkpoint-dir", shared, prefix=read_only)
        self.release()
        self.assert_counted(failing=[2])
        self.assertIn("is read-only on this host", self.hosts[2].errors)

    def lose_a_part_of_the_first_state(self, mode):
        self.command = [program("launcher-gated-samples"), self.folder, mode]
        self.count = 3
        self.hold("making", 0, range(3))
        for host in range(3):
            self.launch(host, "--copies", 0)
        self.wait_for("held making 0", range(3))
        self.kill_processes([2])
        self.release("making", 0)

    def test_a_first_state_that_is_gone_does_not_come_back_empty(self):
        self.lose_a_part_of_the_first_state("filled-once")
        self.assertNotEqual(self.finish()[0], 0, self.log)
        self.assertEqual(self.numbers_after("total"), [])
        self.assertIn("the committed state is gone", self.hosts[0].errors)

    def test_a_newcomer_that_never_caught_up_finds_it_in_the_directory(self):
        self.command = [program("launcher-gated-samples"), self.folder, "filled-once"]
        self.hold("making", 0, [0])
        self.follow(0, self.start("-n", 2, "--restart", "--checkpoint-dir", self.folder / "saved",
                                  *self.command, RELAY_LOG="info"))
        self.wait_for("held making 0", [0])
        first, second = self.hosts[0].children()
        os.kill(second, signal.SIGKILL)
        self.await_application(0, count=1)
        (newcomer,) = set(self.hosts[0].children()) - {first, second}
        os.kill(newcomer, signal.SIGSTOP)
        self.release("making", 0)
        self.hosts[0].wait_for_error("generation 1 has formed")
        os.kill(first, signal.SIGKILL)
        os.kill(newcomer, signal.SIGCONT)
        self.finish()
        self.assertEqual(self.numbers_after("total")[:1], [(0, 3007)], self.log)

    def test_one_that_the_program_makes_again_is_no_loss(self):
        self.lose_a_part_of_the_first_state("again")
        self.assert_counted(failing=[2])


if __name__ == "__main__":
    unittest.main()
