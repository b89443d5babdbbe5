"""A retry keeps what a right program does between the calls of its State."""

import unittest

from harness import run

# The functions below run from their source, with the names of harness.PRELUDE.
# flake8: noqa: F821


def tell(story, fatal_phase):
    """Launch rank 1 dies in that phase."""
    checkpoints = relay.Checkpoints()

    def attempt(job):
        updates = relay.Updates(job)
        total, other = relay.Array(updates, 1, name="total"), relay.Array(updates, 1, name="other")
        state = relay.State(checkpoints, updates)

        def add(array, amount):
            if job.rank == 0:
                array.add(0, amount)

        def read(array):
            updates.finish()
            return relay.Collectives(job).all_reduce(int(array.local.sum()))

        def pass_phase(phase):
            if phase == fatal_phase and launch_rank == 1 and job.generation == 0:
                os.kill(os.getpid(), signal.SIGKILL)

        def loop(end):
            for phase in state.phases(end):
                pass_phase(phase)
                add(total, 1)

        state.restore()
        if story == "setting":
            other.local[:] = job.size
            loop(3)
        elif story == "retry-only":
            read(total)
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
        return [read(total), read(other)]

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


def take_answers_from_before_an_inner_state():
    job = relay.Job.join()
    outer, inner = relay.Checkpoints(name="outer"), relay.Checkpoints(name="inner")
    side = relay.Updates(job)
    lookup = relay.Gather(side, relay.Array(side, 1))
    inner_state = relay.State(inner, relay.Updates(job))
    for _ in relay.State(outer, relay.Updates(job)).phases(1):
        lookup.ask([0])
        side.finish()
        list(inner_state.phases(1))
    try:
        lookup.take_answers()
    except relay.MisuseError:
        return "refused"
    return "taken"


class Repeats(unittest.TestCase):
    def assert_gives(self, story, expected):
        outcome = run(tell, story, 1, processes=3, nodes=3)
        self.assertEqual(outcome.results.get(0), expected, outcome)

    def test_a_container_that_each_attempt_sets_keeps_its_setting(self):
        self.assert_gives("setting", [3, 2])

    def test_what_only_a_retry_does_stays(self):
        self.assert_gives("retry-only", [102, 0])

    def test_so_does_what_follows_a_break(self):
        self.assert_gives("breaks", [4, 2])


class OtherCalls(unittest.TestCase):
    def test_owners_that_the_program_has_asked_for_stay(self):
        outcome = run(ask_for_owners_before_the_restore, processes=4, nodes=4)
        self.assertEqual(outcome.results, {0: True, 2: True, 3: True}, outcome)

    def test_an_inner_state_does_not_hide_that_a_commit_has_dropped_answers(self):
        outcome = run(take_answers_from_before_an_inner_state, processes=1, nodes=1)
        self.assertEqual(outcome.results, {0: "refused"}, outcome)

    def test_leavers_may_give_an_earlier_end(self):
        for is_resumable in (False, True):
            outcome = run(leave_after_an_earlier_end, is_resumable, processes=3, nodes=3)
            self.assertEqual((outcome.status, outcome.results.get(0)), (0, 15), outcome)


if __name__ == "__main__":
    unittest.main()
