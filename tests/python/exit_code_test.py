"""`relay run` exits with 0 after a crash only if the survivors have made up for it."""

import unittest

from harness import run

# The functions below run from their source, with the names of harness.PRELUDE.
# flake8: noqa: F821


def restore_after_a_crash(end, does_the_rest):
    """Rank 2 is killed once one phase is committed. The survivors then aim for `end`."""
    checkpoints = relay.Checkpoints(directory=folder / "saved")

    def attempt(job):
        updates = relay.Updates(job)
        total = relay.Array(updates, 1)
        for phase in relay.State(checkpoints, updates).phases(end if job.generation else 2):
            if job.generation > 0 and not does_the_rest:
                return
            if (launch_rank, phase) == (2, 1):
                os.kill(os.getpid(), signal.SIGKILL)
            total.add(0)

    job = relay.Job.join()
    with raises(relay.JobFailed, "rank 2"):
        attempt(job)
    job = job.regroup()
    attempt(job)
    job.leave()


def only_restore_after_a_crash(failing_call, then):
    """Rank 2 is killed once one phase is committed. The survivors never tell Relay of an end."""
    checkpoints = relay.Checkpoints(directory=folder / "saved", name="first")
    other = relay.Checkpoints(name="other")

    def die():
        if launch_rank == 2:
            wait_for("ready0")
            wait_for("ready1")
            os.kill(os.getpid(), signal.SIGKILL)
        announce(f"ready{launch_rank}")

    def make(number, add):
        add(np.arange(99))
        if number >= 9:
            die()

    def attempt(job):
        updates = relay.Updates(job)
        total = relay.Array(updates, 99)
        state = relay.State(checkpoints, updates)
        state.restore()
        if job.generation > 0:
            return
        state.commit()
        if failing_call == "run_resumable":
            state.run_resumable(total, 12, make, phase=state.phase)
        die()
        state.commit() if failing_call == "commit" else relay.Collectives(job).barrier()

    job = relay.Job.join()
    with raises(relay.JobFailed, "rank 2"):
        attempt(job)
    job = job.regroup()
    attempt(job)
    if then == "leaves":
        job.leave()
    if then == "a barrier":
        relay.Collectives(job).barrier()
    if then == "another restore":
        relay.State(other, relay.Updates(job)).restore()
    if then == "another with no phase left":
        list(relay.State(other, relay.Updates(job)).phases(0))


def finish_rounds_after_a_crash():
    """Rank 2 is killed in the second round. The survivors run the rest."""
    checkpoints = relay.Checkpoints()

    def make(number, _slice, add):
        if (launch_rank, number) == (2, 1):
            os.kill(os.getpid(), signal.SIGKILL)
        add(0)

    def attempt(job):
        updates = relay.Updates(job)
        total = relay.Array(updates, 1)
        relay.State(checkpoints, updates).run_resumable(total, 3, make, rounds=3)
        return total.local.tolist()

    return relay.Job.join().run_with_recovery(attempt)


def recover_once(max_regroups):
    def phase(job):
        if launch_rank == 2:
            os.kill(os.getpid(), signal.SIGKILL)
        relay.Collectives(job).barrier()

    relay.Job.join().run_with_recovery(phase, max_regroups=max_regroups)


class AfterACrash(unittest.TestCase):
    def code_of(self, end, does_the_rest):
        outcome = run(restore_after_a_crash, end, does_the_rest, processes=3, nodes=3)
        self.assertEqual(set(outcome.results), {0, 1})
        return outcome.status

    def test_a_restore_makes_up_for_nothing_while_phases_are_left(self):
        self.assertEqual(self.code_of(3, does_the_rest=False), 137)

    def test_those_phases_do(self):
        self.assertEqual(self.code_of(3, does_the_rest=True), 0)

    def test_and_so_do_resumable_rounds(self):
        outcome = run(finish_rounds_after_a_crash, processes=3, nodes=3)
        self.assertEqual((outcome.status, outcome.results), (0, {0: [9], 1: []}))

    def test_a_restore_is_enough_if_none_is_left(self):
        self.assertEqual(self.code_of(1, does_the_rest=False), 0)

    def code_of_bare_restore(self, failing_call, then=None):
        outcome = run(only_restore_after_a_crash, failing_call, then, processes=3, nodes=3)
        self.assertEqual(set(outcome.results), {0, 1})
        return outcome.status

    def test_a_bare_restore_never_is(self):
        for failing_call in ("barrier", "commit", "run_resumable"):
            with self.subTest(failing_call):
                self.assertEqual(self.code_of_bare_restore(failing_call), 137)
                self.assertEqual(self.code_of_bare_restore(failing_call, "leaves"), 137)

    def test_nor_with_that_of_another_checkpoints(self):
        for then in ("another restore", "another with no phase left"):
            with self.subTest(then):
                self.assertEqual(self.code_of_bare_restore("commit", then), 137)

    def test_an_epoch_after_it_is(self):
        self.assertEqual(self.code_of_bare_restore("barrier", then="a barrier"), 0)

    def test_a_limit_in_code_beats_the_launchers_even_if_it_is_the_default(self):
        for limit, code in [(20, 0), (None, 137)]:
            self.assertEqual(run(recover_once, limit, flags=["--max-regroups", "0"]).status, code)


if __name__ == "__main__":
    unittest.main()
