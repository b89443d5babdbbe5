"""Counters and values come back after a loss, and in a new job."""

import unittest

from harness import run, run_alone, run_cleanly
from programs import temporary_folder


def count(end, victims, directory, resume=None):
    checkpoints = relay.Checkpoints(directory=directory, resume=resume)
    begun = []

    def attempt(job):
        updates = relay.Updates(job)
        sums = relay.Array(updates, 1001, np.float64)
        counts = relay.HashMap(updates)
        state = relay.State(checkpoints, updates, diary=[])
        scratch = relay.Array(updates, job.size, is_scratch=True)
        for number in state.phases(end):
            # A slow process may hear of the first death in any call, and must still play its part.
            begun.append(number)
            try:
                scratch.add(job.rank)
                state.values["diary"].append(number)
                share = np.arange(job.rank, 1001, job.size)
                sums.add(share, share / 2)
                counts.add(share % 10 + 10 * number)
            finally:
                if number == 2 and launch_rank in victims:
                    os.kill(os.getpid(), signal.SIGKILL)
        assert (sums.local == end * sums.local_indices / 2).all()
        assert scratch.local[0] == end - 2  # Each job that gets here has restored two phases.
        assert state.values == {"diary": list(range(end))}
        keys, values = counts.local_entries()
        assert (values == 100 + (keys % np.uint64(10) == 0)).all()
        return len(keys)

    try:
        return relay.Job.join().run_with_recovery(attempt), begun
    except relay.JobFailed as failure:
        return str(failure)


def count_much():
    """Shards are large enough to be streamed, and later commits fill the buffers of earlier ones."""
    checkpoints = relay.Checkpoints()

    def attempt(job):
        updates = relay.Updates(job)
        sums = relay.Array(updates, 9_000_001)
        counts = relay.HashMap(updates)
        for number in relay.State(checkpoints, updates).phases(5):
            if number == 4 and launch_rank == 0:
                os.kill(os.getpid(), signal.SIGKILL)
            sums.local[:] += sums.local_indices * number
            keys = np.arange(job.rank, 4_400_000 + 100_000 * number, job.size)
            counts.add(keys, keys)
        keys, values = counts.local_entries()
        keys = keys.astype(np.int64)
        phases = np.minimum(5, 48 - keys // 100_000)
        return bool((sums.local == 10 * sums.local_indices).all()
                    and (values == keys * phases).all()), len(keys)

    return relay.Job.join().run_with_recovery(attempt)


def write_through_a_view():
    """One view outlives all commits, and each of those has only a few changes."""
    checkpoints = relay.Checkpoints()

    def attempt(job):
        updates = relay.Updates(job)
        marks = relay.Array(updates, 100_000)
        state = relay.State(checkpoints, updates)
        view = None
        for number in state.phases(10):
            if number == 9 and launch_rank == 0:
                os.kill(os.getpid(), signal.SIGKILL)
            view = marks.local if view is None else view
            view[marks.local_indices % 1000 == number] = number + 1
        wanted = marks.local_indices % 1000 + 1
        return bool((marks.local == np.where(wanted <= 10, wanted, 0)).all())

    return relay.Job.join().run_with_recovery(attempt)


class State(unittest.TestCase):
    def assert_right(self, outcome, size, end, begun):
        self.assertEqual([result[1] for result in outcome.results.values()], [begun] * size)
        self.assertEqual(sum(result[0] for result in outcome.results.values()), 10 * end)

    def test_a_lost_node_costs_one_phase(self):
        outcome = run(count, 4, [0, 1], None, processes=6, nodes=3)
        self.assert_right(outcome, size=4, end=4, begun=[0, 1, 2, 2, 3])

    def test_so_do_two_at_default_settings(self):
        outcome = run(count, 4, [0, 1], None, processes=5, nodes=5)
        self.assert_right(outcome, size=3, end=4, begun=[0, 1, 2, 2, 3])

    def test_those_that_leave_hand_over_and_progress_resets_the_count_of_regroups(self):
        def program():
            checkpoints = relay.Checkpoints()

            def attempt(job):
                updates = relay.Updates(job)
                sums = relay.Array(updates, 100)
                for number in relay.State(checkpoints, updates).phases(4):
                    if (number, launch_rank // 3) in [(1, 1), (3, 2)]:
                        return None
                    sums.add(np.arange(job.rank, 100, job.size))
                return sums.local.tolist()

            job = relay.Job.join()
            sums = job.run_with_recovery(attempt, max_regroups=1)
            job.leave()
            return sums

        results = run_cleanly(program, processes=9, nodes=9)
        self.assertEqual(results[3:], [None] * 6)
        self.assertEqual(sum(results[:3], []), [4] * 100)

    def test_a_container_of_a_later_stage_comes_back(self):
        def program():
            checkpoints = relay.Checkpoints()

            def attempt(job):
                updates = relay.Updates(job)
                state = relay.State(checkpoints, updates)
                state.restore()
                sums = relay.Array(updates, 100)
                state.keep_new_containers()
                for number in state.phases(3):
                    if number == 2 and launch_rank == 0:
                        os.kill(os.getpid(), signal.SIGKILL)
                    sums.add(np.arange(job.rank, 100, job.size))
                return sums.local.tolist()

            return relay.Job.join().run_with_recovery(attempt)

        results = run(program, processes=3, nodes=3).results
        self.assertEqual(sum(results.values(), []), [3] * 100)

    def test_a_new_job_of_another_size_goes_on(self):
        directory = str(temporary_folder(self))
        run(count, 4, [0, 1, 2, 3], directory)
        self.assert_right(run(count, 4, [], directory, True, processes=3), size=3, end=4,
                          begun=[2, 3])

    def test_large_parts_come_back_from_their_copies(self):
        results = run(count_much, processes=2, nodes=1).results
        self.assertEqual([tuple(result) for result in results.values()], [(True, 4_800_000)])

    def test_writes_through_a_view_are_in_every_commit(self):
        results = run(write_through_a_view, processes=3, nodes=3).results
        self.assertEqual(list(results.values()), [True, True])

    def test_all_are_told_when_it_is_gone(self):
        results = run(count, 4, [0, 1, 2], None, processes=5, nodes=5).results
        self.assertEqual(sorted(results), [3, 4])
        for message in results.values():
            self.assertIn("the committed state is gone", message)

    def test_names_for_the_values_outlast_a_restore(self):
        def program(directory, end):
            seeds = [7]
            updates = relay.Updates(relay.Job.join())
            state = relay.State(relay.Checkpoints(directory=directory, resume=end > 3), updates,
                                rounds=0, diary={"days": []}, frontier=seeds)
            values, days = state.values, state.values["diary"]["days"]
            for number in state.phases(end):
                values["rounds"] += 1
                values["frontier"] = [number]
                days.append(number)
            return values["rounds"], days, seeds

        directory = str(temporary_folder(self))
        run(program, directory, 3, processes=1, nodes=1)
        self.assertEqual(run(program, directory, 5, processes=1, nodes=1).results,
                         {0: [5, [0, 1, 2, 3, 4], [7]]})

    def test_values_come_back_as_they_were_or_are_refused(self):
        def program():
            import collections
            checkpoints, job = relay.Checkpoints(), relay.Job.join()
            kept = [{1: 10, "1": 11, None: (), (2, (3,)): {2.5: [True]}}, {"\0tuple": [1]}, 2**70]
            state = relay.State(checkpoints, relay.Updates(job))
            state.restore()
            for value in collections.Counter("ab"), [{"inner": {1}}], np.arange(2):
                state.values["kept"] = value
                raises(TypeError, r"can't keep values\['kept'\]", state.commit)
            state.values["kept"] = kept
            state.commit()
            later = relay.State(checkpoints, relay.Updates(job))
            later.restore()
            return later.values == {"kept": kept}

        self.assertTrue(run_alone(program))

    def test_dicts_keep_their_order(self):
        def program():
            checkpoints, job = relay.Checkpoints(), relay.Job.join()
            own_order = [(job.rank + step) % job.size for step in range(job.size)]
            state = relay.State(checkpoints, relay.Updates(job), first={"z": 0, "a": 0},
                                any_order=dict.fromkeys(own_order))
            assert list(state.values["any_order"]) == sorted(own_order, key=str)
            state.restore()
            state.values["added"] = {2: {"liver": 1, "brain": 2}, 10: 0, 1: 0}
            state.values["any_order"] = dict.fromkeys(own_order, 1)
            state.commit()
            later = relay.State(checkpoints, relay.Updates(job))
            later.restore()
            return repr(later.values)

        # Enough for the order to be passed on by others than rank 0.
        size = 18
        expected = {"any_order": dict.fromkeys(range(size), 1), "first": {"a": 0, "z": 0},
                    "added": {2: {"liver": 1, "brain": 2}, 10: 0, 1: 0}}
        self.assertEqual(run_cleanly(program, processes=size), [repr(expected)] * size)

    def test_values_that_differ_in_more_than_order_are_misuse(self):
        def program():
            job = relay.Job.join()
            with raises(relay.JobFailed, "equal values"):
                state = relay.State(relay.Checkpoints(), relay.Updates(job), d={"a": job.rank})
                state.restore()

        self.assertEqual(sorted(run(program, processes=2).results), [0, 1])

    def test_an_enum_is_refused(self):
        def program():
            import enum
            checkpoints, updates = relay.Checkpoints(), relay.Updates(relay.Job.join())
            for kind, value in (int, 1), (str, "a"), (float, 0.5):
                step = enum.Enum("Step", {"FIRST": value}, type=kind).FIRST
                raises(TypeError, "can't keep", relay.State, checkpoints, updates, step=step)
            relay.State(checkpoints, updates, total=np.ones(2).sum()).restore()

        run_alone(program)

    def test_a_list_that_a_restore_would_cut_loose_is_refused(self):
        def program():
            diary = []
            state = relay.State(relay.Checkpoints(), relay.Updates(relay.Job.join()),
                                diary=diary, grid=[[0]] * 2, pairs=[(1, 2)] * 2)
            state.restore()
            state.commit()
            state.values["again"] = {"row": state.values["grid"][0]}
            raises(TypeError, "the same list", state.commit)
            del state.values["again"]
            diary.append(1)
            raises(relay.MisuseError, r"values\['diary'\]", state.commit)
            return state.phase

        self.assertEqual(run_alone(program), 1)

    def test_a_keyword_may_change_if_nothing_is_cut_loose(self):
        def program():
            todo, diary = [], []
            state = relay.State(relay.Checkpoints(), relay.Updates(relay.Job.join()),
                                todo=todo, diary=diary)
            todo.append("filled before the restore")
            for phase in state.phases(2):
                diary.append(phase)
                state.values["diary"] = diary
            return state.values

        self.assertEqual(run_alone(program),
                         {"todo": ["filled before the restore"], "diary": [0, 1]})

    def test_counters_of_another_sign_are_refused(self):
        def program(directory, kind, dtype):
            updates = relay.Updates(relay.Job.join())
            extent = [1] if kind == "Array" else []
            counts = getattr(relay, kind)(updates, *extent, dtype)
            checkpoints = relay.Checkpoints(directory=directory, name="counts", resume="any")
            try:
                for _ in relay.State(checkpoints, updates).phases(1):
                    counts.add([0], -1)
            except relay.Error:
                return "refused"
            return "restored"

        for kind, dtype in ("Array", "int64"), ("HashMap", "int32"):
            directory = str(temporary_folder(self))
            outcomes = [run(program, directory, kind, name, processes=1, nodes=1).results[0]
                        for name in (dtype, "u" + dtype, dtype)]
            self.assertEqual(outcomes, ["restored", "refused", "restored"])

    def test_counters_of_another_operation_are_refused(self):
        def program(directory, operation, is_erasable):
            updates = relay.Updates(relay.Job.join())
            values = relay.HashMap(updates, operation=operation, is_erasable=is_erasable)
            checkpoints = relay.Checkpoints(directory=directory, name="counts", resume="any")
            try:
                for _ in relay.State(checkpoints, updates).phases(1):
                    values.update([0, 0], [5, 7])
            except relay.Error as error:
                return "the same operation" in str(error) and "refused"
            return int(values.local_entries()[1][0])

        for first, other, result in ("add", "max", 12), ("min", "max", 5):
            directory = str(temporary_folder(self))
            outcomes = [run(program, directory, *how, processes=1, nodes=1).results[0]
                        for how in ((first, False), (other, False), (first, True))]
            self.assertEqual(outcomes, [result, "refused", result])

    def test_a_body_may_not_commit_whatever_follows(self):
        def program(call, then):
            checkpoints = relay.Checkpoints()

            def attempt(job):
                updates = relay.Updates(job)
                counts = relay.Array(updates, 1)
                state = relay.State(checkpoints, updates)
                calls = {"commit": state.commit,
                         "run_resumable": lambda: state.run_resumable(counts, 4, print, phase=0),
                         "rounds": lambda: state.run_resumable(counts, 4, print, rounds=0),
                         "phases": lambda: list(state.phases(1))}
                try:
                    for _ in state.phases(1):
                        calls[call]()
                        counts.add(0)
                        if then == "break":
                            break
                        if then == "loss" and launch_rank == 2:
                            os.kill(os.getpid(), signal.SIGKILL)
                finally:
                    committed.append(state.phase)

            committed = []
            with raises(relay.JobFailed, "a body of") as caught:
                relay.Job.join().run_with_recovery(attempt)
            return caught.exception.reason, committed

        for how in [("commit", "nothing"), ("commit", "break"), ("commit", "loss"),
                    ("run_resumable", "loss"), ("rounds", "nothing"), ("phases", "nothing")]:
            with self.subTest(how):
                self.assertEqual(run(program, *how, processes=3).results,
                                 dict.fromkeys(range(3), ["misuse", [0]]))

    def test_once_a_body_is_left_the_program_may_commit_as_it_likes(self):
        def program():
            updates = relay.Updates(relay.Job.join())
            counts = relay.Array(updates, 1)
            state = relay.State(relay.Checkpoints(), updates)
            for _ in state.phases(9):
                break
            for _ in range(2):
                counts.local[:] += 1
                state.commit()
            for _ in state.phases(9):
                break
            assert not list(state.phases(2))
            with contextlib.suppress(KeyError):
                for _ in state.phases(9):
                    raise KeyError
            state.run_resumable(counts, 1, lambda _slice, add: add(0), phase=2)
            for _ in state.phases(9):
                break
            for _ in state.phases(5):
                counts.local[:] += 1
            return counts.local.tolist()

        self.assertEqual(run(program, processes=1, nodes=1).results, {0: [5]})

    def test_a_second_state_may_restore_after_a_body_but_not_in_it(self):
        def program():
            checkpoints = relay.Checkpoints()
            updates = relay.Updates(relay.Job.join())
            first = relay.State(checkpoints, updates)
            for _ in first.phases(1):
                break
            for _ in relay.State(checkpoints, updates).phases(1):
                with raises(relay.JobFailed, "another State on the same"):
                    relay.State(checkpoints, updates).restore()
                return "refused"

        self.assertEqual(run(program, processes=1, nodes=1).results, {0: "refused"})

    def test_each_name_has_its_own_commits_in_a_directory(self):
        def program(directory, name):
            checkpoints = relay.Checkpoints(directory=directory, name=name,
                                            resume="any" if name else False)
            return list(relay.State(checkpoints, relay.Updates(relay.Job.join())).phases(1))

        directory = str(temporary_folder(self))
        begun = [run(program, directory, name, processes=1, nodes=1).results[0]
                 for name in ("../a", "..%2Fa", "", "../a")]
        self.assertEqual(begun, [[0], [0], [0], []])
        begun = [run(program, directory, "reads/" * 50 + end, processes=1, nodes=1).results.get(0)
                 for end in "aba"]
        self.assertEqual(begun, [[0], [0], []])


if __name__ == "__main__":
    unittest.main()
