"""What a retry does again between the calls of its State counts once, and its settings stay."""

import unittest

from harness import run
from programs import temporary_folder

# The functions below run from their source, with the names of harness.PRELUDE.
# flake8: noqa: F821


def tell(story, fatal_phase):
    """Launch rank 1 dies in that phase, or after the last."""
    checkpoints = relay.Checkpoints(name="story")

    def attempt(job):
        updates = relay.Updates(job)
        total, other = relay.Array(updates, 1, name="total"), relay.Array(updates, 1, name="other")
        state = relay.State(checkpoints, updates, turns=0)

        def add(array, amount):
            if job.rank == 0:
                array.add(0, amount)

        def read(array):
            updates.finish()
            return relay.Collectives(job).all_reduce(int(array.local.sum()))

        def pass_phase(phase):
            if phase == fatal_phase and launch_rank == 1 and job.generation == 0:
                os.kill(os.getpid(), signal.SIGKILL)

        def loop(end, work=lambda: add(total, 1)):
            for phase in state.phases(end):
                pass_phase(phase)
                work()

        state.restore()
        if story == "seed":
            add(other, 100)
            add(total, 10)
            loop(2)
        elif story == "wipe":
            total.local[:] = 0
            loop(2)
        elif story == "stages":
            for end in (1, 3, 4):
                loop(end)
                if end < 4:
                    total.local[:] *= 2
        elif story == "setting":
            other.local[:] = job.size
            loop(1)
            total.local[:] *= 2
            loop(3)
        elif story == "reset":
            state.values["turns"] = 0
            loop(2, lambda: state.values.update(turns=state.values["turns"] + 1))
        elif story == "retry-only":
            if job.generation > 0:
                add(total, 100)
            loop(2)
        elif story == "breaks":
            while read(other) < 2:
                if read(total) % 2 == 0:
                    add(total, 1)
                    add(other, 1)
                for phase in state.phases(100):
                    if read(total) % 2 == 0:
                        break
                    pass_phase(phase)
                    add(total, 1)
        pass_phase(state.phase)
        return [read(total), read(other), state.values["turns"]]

    return relay.Job.join().run_with_recovery(attempt)


def ask_for_owners_before_the_restore():
    checkpoints = relay.Checkpoints()

    def attempt(job):
        index = relay.HashMap(relay.Updates(job))
        before = index.owners(np.arange(1000))
        updates = relay.Updates(job)
        counts = relay.HashMap(updates)
        for phase in relay.State(checkpoints, updates).phases(2):
            if phase == 1 and launch_rank == 1:
                os.kill(os.getpid(), signal.SIGKILL)
            counts.add([phase])
        return bool((index.owners(np.arange(1000)) == before).all())

    return relay.Job.join().run_with_recovery(attempt)


def leave_after_an_earlier_end(is_resumable):
    job = relay.Job.join()
    checkpoints = relay.Checkpoints()
    end = 1 if launch_rank == 2 else 3

    def attempt(job):
        updates = relay.Updates(job)
        total = relay.Array(updates, 1)
        state = relay.State(checkpoints, updates)
        if is_resumable:
            state.run_resumable(total, 5, lambda _round, _slice, add: add(0, 1), rounds=end)
        else:
            for _ in state.phases(end):
                total.add(0, 5 if job.rank == 0 else 0)
        return int(total.local.sum())

    own = job.run_with_recovery(attempt)
    if launch_rank == 2:
        job.leave()
    return own


class Repeats(unittest.TestCase):
    def assert_gives(self, story, fatal_phases, expected, flags=()):
        for phase in fatal_phases:
            outcome = run(tell, story, phase, processes=3, nodes=3, flags=flags)
            self.assertEqual(outcome.results.get(0), expected, (phase, outcome))

    def test_an_update_before_the_first_loop_counts_once(self):
        self.assert_gives("seed", [1, 2], [12, 100, 0])

    def test_also_in_a_job_that_resumes(self):
        flags = ["--checkpoint-dir", temporary_folder(self) / "saved", "--resume=any"]
        for _ in range(2):
            self.assert_gives("seed", [None], [12, 100, 0], flags)

    def test_a_write_that_changed_nothing_the_first_time_is_undone(self):
        self.assert_gives("wipe", [1], [2, 0, 0])

    def test_a_write_between_two_loops_counts_once(self):
        self.assert_gives("stages", [2, 3, 4], [9, 0, 0])

    def test_a_container_that_each_attempt_sets_keeps_its_setting(self):
        self.assert_gives("setting", [1, 2], [4, 2, 0])

    def test_values_that_are_set_back_to_their_start_get_the_commits(self):
        self.assert_gives("reset", [1, 2], [0, 0, 2])

    def test_what_only_a_retry_does_stays(self):
        self.assert_gives("retry-only", [1], [102, 0, 0])

    def test_so_does_what_follows_a_break(self):
        self.assert_gives("breaks", [1], [4, 2, 0])


class OtherCalls(unittest.TestCase):
    def test_owners_that_the_program_has_asked_for_stay(self):
        outcome = run(ask_for_owners_before_the_restore, processes=4, nodes=4)
        self.assertEqual(outcome.results, {0: True, 2: True, 3: True}, outcome)

    def test_leavers_may_give_an_earlier_end(self):
        for is_resumable in (False, True):
            outcome = run(leave_after_an_earlier_end, is_resumable, processes=3, nodes=3)
            self.assertEqual((outcome.status, outcome.results.get(0)), (0, 15), outcome)


if __name__ == "__main__":
    unittest.main()
