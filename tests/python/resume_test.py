"""A resumable phase counts each update once through losses, and makes only the slices that are left."""

import unittest

from harness import run

# The functions below run from their source, with the names of harness.PRELUDE.
# flake8: noqa: F821

SLICES = 40
SLICE_UPDATES = 3000


def count(kind, dtype, slices, slice_updates, victims, flaw):
    """Each victim dies at the first slice that it makes from the given one on."""
    checkpoints = relay.Checkpoints(commit_interval=0)
    size = 1009

    def updates_of(number):
        draw = np.random.default_rng(number)
        return draw.integers(size, size=slice_updates), draw.integers(-9, 99, size=slice_updates)

    def attempt(job):
        updates = relay.Updates(job)
        is_map = kind == "map"
        counts = relay.HashMap(updates, dtype) if is_map else relay.Array(updates, size, dtype)
        state = relay.State(checkpoints, updates, done=0)
        generation = job.generation

        def make(number, add):
            if number >= victims.get(launch_rank, slices):
                os.kill(os.getpid(), signal.SIGKILL)
            if flaw == "raises" and number == 5:
                raise KeyError("no such slice")
            if flaw == "raises late" and launch_rank == 1 and generation == 0:
                with raises(relay.JobFailed, "lost"):
                    while True:
                        add(0)
                raise KeyError("no such slice")
            keys, amounts = updates_of(number)
            add(keys[:100], amounts[:100])
            add(keys[100:], amounts[100:])

        state.restore()
        while state.phase < 1:
            state.values["done"] += 1
            state.run_resumable(counts, slices, make, phase=0)
        assert (state.phase, state.values) == (1, {"done": 1})
        serial = np.zeros(size)
        for number in range(slices):
            np.add.at(serial, *updates_of(number))
        keys, values = counts.local_entries() if is_map else (counts.local_indices, counts.local)
        assert (values == serial[keys]).all()
        updates.finish()
        return len(keys), counts.statistics().pushed

    try:
        return relay.Job.join().run_with_recovery(attempt)
    except (relay.JobFailed, KeyError) as error:
        return f"{type(error).__name__}: {error}"


def count_in_rounds(has_loss):
    checkpoints = relay.Checkpoints()

    def make(number, part, add):
        if has_loss and (launch_rank, number) == (2, 1):
            os.kill(os.getpid(), signal.SIGKILL)
        add([part], 10**number)

    def attempt(job):
        updates = relay.Updates(job)
        counts = relay.Array(updates, 6)
        state = relay.State(checkpoints, updates)
        state.run_resumable(counts, 6, make, rounds=3)
        return counts.local.tolist() if state.phase == 3 else state.phase

    return relay.Job.join().run_with_recovery(attempt)


def write_before_resuming(commits, has_loss):
    checkpoints = relay.Checkpoints()

    def make(part, add):
        if has_loss and launch_rank == 2:
            os.kill(os.getpid(), signal.SIGKILL)
        add([part])

    def attempt(job):
        updates = relay.Updates(job)
        counts = relay.Array(updates, 6)
        state = relay.State(checkpoints, updates)
        state.restore()
        if state.phase == 0:
            counts.local[:] += 100
            if commits:
                state.commit()
        state.run_resumable(counts, 6, make, phase=state.phase)
        return counts.local.tolist()

    try:
        return relay.Job.join().run_with_recovery(attempt)
    except relay.JobFailed as failure:
        return f"{failure.reason}: {failure}"


def write_through_a_view():
    checkpoints = relay.Checkpoints(commit_interval=0)

    def attempt(job):
        updates = relay.Updates(job)
        counts = relay.Array(updates, 12)
        state = relay.State(checkpoints, updates)
        state.restore()
        view = counts.local

        def make(number, add):
            view[0] += 100
            add(range(12))
            if launch_rank == 2 and number > 5:
                os.kill(os.getpid(), signal.SIGKILL)

        state.run_resumable(counts, 12, make, phase=state.phase)
        return relay.Collectives(job).all_reduce(int(counts.local.sum()))

    return relay.Job.join().run_with_recovery(attempt)


def feed_three_containers():
    checkpoints = relay.Checkpoints(commit_interval=0)

    def attempt(job):
        updates = relay.Updates(job)
        counts = relay.Array(updates, 1, "float32")
        wide = relay.HashMap(updates, key_bits=128)
        lists = relay.Lists(updates, 1, "int32")
        made = []

        def make(_, number, add, add_wide, append):
            made.append(number)
            add([0], 0.5)
            add_wide([[7, 1], [7, 2]], [1, 10])
            append([0, 0], [number, -number])
            if launch_rank == 2 and number > 8:
                os.kill(os.getpid(), signal.SIGKILL)

        relay.State(checkpoints, updates).run_resumable([counts, wide, lists], 12, make, rounds=1)
        keys, values = wide.local_entries()
        return [made, counts.local.tolist(), list(zip(keys.tolist(), values.tolist())),
                lists.local_entries()[2].tolist()]

    return relay.Job.join().run_with_recovery(attempt)


def use_the_job_in_a_slice():
    job = relay.Job.join()
    updates = relay.Updates(job)
    counts = relay.HashMap(updates)
    state = relay.State(relay.Checkpoints(), updates)
    with raises(relay.MisuseError, "which phase it is"):
        state.run_resumable(counts, 1, lambda number, add: add(number))
    with raises(relay.MisuseError, "call restore"):
        state.commit()
    state.restore()
    kept = []
    state.run_resumable(counts, 1, lambda number, add: kept.append(add), phase=0)
    with raises(relay.MisuseError, "has returned"):
        kept[0](1)
    with raises(relay.MisuseError, "only the add"):
        state.run_resumable(counts, 1, lambda number, add: counts.add(number), phase=1)


class Resuming(unittest.TestCase):
    def results(self, victims, kind="map", dtype="int64", flaw=""):
        outcome = run(count, kind, dtype, SLICES, SLICE_UPDATES, victims, flaw, processes=4, nodes=4)
        self.assertEqual(len(outcome.results), 4 - len(victims), outcome)
        return list(outcome.results.values())

    def test_after_a_late_loss_only_the_last_slices_are_sent(self):
        for kind, dtype in [("map", "int32"), ("array", "float64")]:
            entries, sent = map(sum, zip(*self.results({2: 36}, kind, dtype)))
            self.assertEqual(entries, 1009)
            self.assertLessEqual(sent, (SLICES - 36) * SLICE_UPDATES)

    def test_two_losses_in_one_phase(self):
        self.assertEqual(sum(entries for entries, _ in self.results({0: 8, 3: 24})), 1009)

    def test_a_write_through_a_view_counts_once(self):
        self.assertEqual(set(run(write_through_a_view, processes=4, nodes=4).results.values()),
                         {12 * (12 + 100)})

    def test_a_phase_may_feed_several_containers_of_any_kind(self):
        results = run(feed_three_containers, processes=3, nodes=3).results.values()
        made, counts, wide, elements = (sorted(sum(parts, [])) for parts in zip(*results))
        # Slice 2 is the witness.
        self.assertEqual((made, counts), ([2, 9, 10, 11], [6]))
        self.assertEqual([tuple(entry) for entry in wide], [([7, 1], 12), ([7, 2], 120)])
        self.assertEqual(elements, sorted([*range(12), *range(-11, 1)]))

    def test_an_exception_reaches_its_caller_and_aborts_the_others(self):
        told = sorted(self.results({}, flaw="raises"))
        self.assertEqual([text.split(":")[0] for text in told], ["JobFailed"] * 3 + ["KeyError"])
        self.assertTrue(all("no such slice" in text for text in told), told)

    def test_so_does_one_that_follows_a_loss(self):
        told = sorted(self.results({3: 0}, flaw="raises late"), key=str)
        self.assertTrue(len(told) == 3 and all("no such slice" in text for text in told), told)

    def test_each_round_counts_once_with_or_without_a_loss(self):
        for has_loss in (False, True):
            results = run(count_in_rounds, has_loss, processes=3, nodes=3).results
            self.assertEqual((len(results), sum(results.values(), [])), (3 - has_loss, [111] * 6))

    def test_a_write_through_local_must_be_committed_first(self):
        for has_loss in (False, True):
            refused, right = (run(write_before_resuming, commits, has_loss, processes=3,
                                  nodes=3).results for commits in (False, True))
            self.assertRegex(str(refused[0]), "^misuse: .*local")
            self.assertEqual(sum(right.values(), []), [101] * 6)

    def test_misuse(self):
        self.assertEqual(run(use_the_job_in_a_slice, processes=1, nodes=1).results, {0: None})


if __name__ == "__main__":
    unittest.main()
