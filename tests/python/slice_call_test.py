"""A resumable call says which phase it is, and its slices keep no result that a loss would take."""

import unittest

from harness import run, run_alone, run_cleanly
from programs import temporary_folder

# The functions below run from their source, with the names of harness.PRELUDE.
# flake8: noqa: F821


def lose_one_between_stages():
    checkpoints = relay.Checkpoints()

    def attempt(job):
        updates = relay.Updates(job)
        counts = relay.Array(updates, 1)
        state = relay.State(checkpoints, updates)
        state.run_resumable(counts, 5, lambda _slice, add: add(0, 1), phase=0)
        if launch_rank == 1:
            os.kill(os.getpid(), signal.SIGKILL)
        state.run_resumable(counts, 5, lambda _slice, add: add(0, 100), phase=1)
        return relay.Collectives(job).all_reduce(int(counts.local.sum()))

    return relay.Job.join().run_with_recovery(attempt)


def halve_before_each_stage():
    checkpoints = relay.Checkpoints()

    def attempt(job):
        updates = relay.Updates(job)
        counts = relay.Array(updates, 1)
        state = relay.State(checkpoints, updates, step=64)
        state.restore()
        for end in (1, 2):
            state.values["step"] //= 2
            if end == 2 and launch_rank == 1:
                os.kill(os.getpid(), signal.SIGKILL)
            state.run_resumable(counts, 1, lambda _round, _slice, add: add(0, state.values["step"]),
                                rounds=end)
        return relay.Collectives(job).all_reduce(int(counts.local.sum()))

    return relay.Job.join().run_with_recovery(attempt)


def add_beside_a_call(folder):
    updates = relay.Updates(relay.Job.join())
    counts, seeds = relay.Array(updates, 1), relay.HashMap(updates)
    state = relay.State(relay.Checkpoints(directory=folder, name="one", resume="any"), updates)
    state.restore()
    seeds.add(np.arange(1))
    state.run_resumable(counts, 2, lambda _round, _slice, add: add(0, 1), rounds=1)
    return int(seeds.local_entries()[1].sum())


def break_off_two_loops():
    checkpoints = relay.Checkpoints()

    def attempt(job):
        state = relay.State(checkpoints, relay.Updates(job), stage=1, left=2, turns=0)
        list(state.phases(1))
        for stage in range(state.values["stage"], 3):
            for _ in state.phases(100):
                if state.values["left"] == 0:
                    break
                if stage == 2 and launch_rank == 1:
                    os.kill(os.getpid(), signal.SIGKILL)
                state.values.update(left=state.values["left"] - 1, turns=state.values["turns"] + 1)
            state.values.update(stage=stage + 1, left=3)
        return state.values["turns"]

    return relay.Job.join().run_with_recovery(attempt)


def call_both(first, second):
    updates = relay.Updates(relay.Job.join())
    counts = relay.Array(updates, 1)
    state = relay.State(relay.Checkpoints(), updates)
    calls = {"one": lambda: state.run_resumable(counts, 2, lambda *_: None, phase=0),
             "third": lambda: state.run_resumable(counts, 2, lambda *_: None, phase=2),
             "rounds": lambda: state.run_resumable(counts, 2, lambda *_: None, rounds=1),
             "plain": lambda: list(state.phases(1))}
    calls[first]()
    try:
        calls[second]()
    except relay.JobFailed as failure:
        return str(failure)
    return "not refused"


def assign_outside():
    updates = relay.Updates(relay.Job.join())
    counts = relay.Array(updates, 1)
    state = relay.State(relay.Checkpoints(), updates)
    total = 0

    def directly(number, _add):
        nonlocal total
        total += number

    def globally(number, _add):
        global grand_total
        grand_total = number

    def by_a_helper(number, add):
        return [directly(number, add) for _ in range(1)][0]

    class Maker:
        def __call__(self, number, add):
            globally(number, add)

    def within(number, add):
        own = 0

        def note():
            nonlocal own
            own += number

        note()
        add(0, own)

    for make in (directly, globally, by_a_helper, Maker(), Maker().__call__):
        with raises(relay.MisuseError, "assigns to .*total.*relay.Array"):
            state.run_resumable(counts, 4, make, phase=0)
    state.run_resumable(counts, 4, within, phase=0)
    return counts.local.tolist()


def tally_in_the_values(directory, dies_in):
    job = relay.Job.join()
    checkpoints = relay.Checkpoints(name="tally", directory=directory, resume="any",
                                    commit_interval=0)
    updates = relay.Updates(job)
    counts = relay.Array(updates, 1)
    state = relay.State(checkpoints, updates, reads=0)

    def make(phase, number, add):
        if [phase, number] == dies_in:
            os.kill(os.getpid(), signal.SIGKILL)
        add(0, 100)
        state.values["reads"] += 100

    state.run_resumable(counts, 10, make, rounds=3)
    return [state.values["reads"], *counts.local.tolist()]


class SliceCalls(unittest.TestCase):
    def test_a_retry_skips_the_phase_that_is_committed(self):
        outcome = run(lose_one_between_stages, processes=3, nodes=3)
        self.assertEqual(outcome.results, {0: 505, 2: 505})

    def test_and_undoes_what_it_has_done_to_the_values_before_that(self):
        self.assertEqual(set(run(halve_before_each_stage, processes=3).results.values()), {32 + 16})

    def test_a_skipped_call_ends_the_phase_as_its_commit_would(self):
        folder = str(temporary_folder(self))
        for _ in range(2):
            self.assertEqual(run_cleanly(add_beside_a_call, folder, processes=1, nodes=1), [1])

    def test_a_step_between_two_loops_with_one_end_is_not_undone(self):
        self.assertEqual(run(break_off_two_loops, processes=3, nodes=3).results, {0: 5, 2: 5})

    def test_a_call_that_can_never_run_is_refused(self):
        for calls in [("one", "one"), ("rounds", "rounds"), ("one", "plain"), ("plain", "rounds"),
                      ("plain", "plain"), ("one", "third")]:
            with self.subTest(calls):
                self.assertRegex(run(call_both, *calls, processes=1, nodes=1).results[0],
                                 "comes next" if "third" in calls else "never run")

    def test_a_function_that_assigns_to_an_outer_name_is_refused(self):
        self.assertEqual(run_alone(assign_outside), [6])

    def test_what_slices_do_to_the_values_is_committed(self):
        directory = str(temporary_folder(self))
        self.assertEqual(run(tally_in_the_values, directory, [1, 8], processes=1, nodes=1).results,
                         {})
        for attempt in ("resumed", "run again"):
            with self.subTest(attempt):
                self.assertEqual(
                    run_cleanly(tally_in_the_values, directory, None, processes=1, nodes=1),
                    [[3000, 3000]])


if __name__ == "__main__":
    unittest.main()
