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


def only_restore_after_a_crash(phases):
    """Rank 2 is killed once one phase is committed. The survivors never tell Relay of an end."""
    checkpoints = relay.Checkpoints(directory=folder / "saved")

    def attempt(job):
        updates = relay.Updates(job)
        total = relay.Array(updates, 1)
        state = relay.State(checkpoints, updates)
        state.restore()
        if job.generation > 0:
            return
        total.add(0)
        while state.phase < phases:
            state.commit()
            announce(f"committed{launch_rank}")
            if launch_rank == 2:
                wait_for("committed0")
                wait_for("committed1")
                os.kill(os.getpid(), signal.SIGKILL)
        relay.Collectives(job).barrier()

    job = relay.Job.join()
    with raises(relay.JobFailed, "rank 2"):
        attempt(job)
    job = job.regroup()
    attempt(job)
    job.leave()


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

    def test_a_restore_is_enough_if_none_is_left(self):
        self.assertEqual(self.code_of(1, does_the_rest=False), 0)

    def test_a_bare_restore_is_enough_unless_the_crash_cost_a_commit(self):
        for phases, code in [(1, 0), (2, 137)]:
            outcome = run(only_restore_after_a_crash, phases, processes=3, nodes=3)
            self.assertEqual((set(outcome.results), outcome.status), ({0, 1}, code))

    def test_a_limit_in_code_beats_the_launchers_even_if_it_is_the_default(self):
        for limit, code in [(20, 0), (None, 137)]:
            self.assertEqual(run(recover_once, limit, flags=["--max-regroups", "0"]).status, code)


if __name__ == "__main__":
    unittest.main()
