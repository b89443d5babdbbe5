"""Minima and maxima, lookups, erasing, lists and wide keys agree with NumPy on one process."""

import os
import signal
import unittest

import numpy as np

import relay
from harness import run, run_alone, run_cleanly
from programs import temporary_folder

# Each job's prelude has its own.
raises = unittest.TestCase().assertRaisesRegex
launch_rank = None


def reduce_in_every_way():
    job = relay.Job.join()
    keys = np.arange(3000) % 100
    for dtype in map(np.dtype, ["i4", "u4", "i8", "u8", "f4", "f8"]):
        values = np.random.default_rng(1).integers(-1000, 1000, len(keys)).astype(dtype)
        is_float = dtype.kind == "f"
        starts = {"min": np.inf if is_float else np.iinfo(dtype).max, "add": 0,
                  "max": -np.inf if is_float else np.iinfo(dtype).min}
        for operation, function in [("min", np.minimum), ("max", np.maximum), ("add", np.add)]:
            expected = np.full(101, starts[operation], dtype)
            function.at(expected, keys, values)
            updates = relay.Updates(job)
            sources = [relay.Array(updates, 101, dtype, operation=operation),
                       relay.HashMap(updates, dtype, operation=operation),
                       relay.HashMap(updates, dtype, operation=operation, key_bits=128)]
            forms = [np.asarray, np.asarray, lambda low: np.stack([low // 10, low % 10], axis=1)]
            for source, form in zip(sources, forms):
                gather = relay.Gather(updates, source)
                source.update(form(keys)[job.rank::job.size], values[job.rank::job.size])
                updates.finish()
                gather.ask(form(np.arange(101)))
                updates.finish()
                answers, found = gather.take_answers()
                assert answers.dtype == dtype and (answers == expected).all(), (dtype, operation)
                assert found.tolist() == [True] * 100 + [source is sources[0]]
    return True


def build_a_graph(directory, end, victim, dtype):
    checkpoints = relay.Checkpoints(directory=directory, name="graph", resume="any")

    def attempt(job):
        updates = relay.Updates(job)
        least = relay.HashMap(updates, dtype, operation="min", key_bits=128, is_erasable=True)
        lists = relay.KeyedLists(updates)
        for number in relay.State(checkpoints, updates).phases(end):
            if number == 1 and launch_rank == victim:
                os.kill(os.getpid(), signal.SIGKILL)
            share = np.arange(job.rank, 6, job.size)
            least.update(np.stack([share, share], axis=1)[share > number], 10 - number)
            least.erase([[number, number]])
            lists.append(share, number)
        return least.local_entries().values.tolist(), lists.local_entries().elements.tolist()

    try:
        return relay.Job.join().run_with_recovery(attempt)
    except relay.JobFailed as failure:
        return failure.reason


class Graphs(unittest.TestCase):
    def test_every_operation_on_every_dtype_can_be_looked_up(self):
        self.assertEqual(run_cleanly(reduce_in_every_way, processes=3), [True] * 3)

    def test_erasing_keeps_its_place_among_assignments(self):
        def program():
            job = relay.Job.join()
            updates = relay.Updates(job)
            last = relay.HashMap(updates, operation="assign", is_erasable=True)
            share = np.arange(job.rank, 300_000, job.size)
            last.update(share, 1)
            last.erase(share[share % 3 > 0])
            last.update(share[share % 3 < 2], -share[share % 3 < 2])
            updates.finish()
            keys, values = last.local_entries()
            assert (values == -keys.astype(np.int64)).all() and (-values % 3 < 2).all()
            erased = last.erase_local(np.arange(3000))
            left = len(last.local_entries().keys)
            last.clear_local()
            return erased, left, len(last.local_entries().keys)

        self.assertEqual(np.sum(run_cleanly(program), axis=0).tolist(), [2000, 198_000, 0])

    def test_wide_keys_that_differ_in_either_word_are_counted_apart(self):
        def program():
            job = relay.Job.join()
            updates = relay.Updates(job)
            counts = relay.HashMap(updates, key_bits=128)
            counts.add(np.array([[0, 0, 2**64 - 1, 0], [0, 2**64 - 1, 0, 0]], np.uint64).T)
            counts.add([])
            updates.finish()
            keys, values = counts.local_entries()
            assert (counts.owners(keys) == job.rank).all()
            return list(zip(keys.tolist(), values.tolist()))

        self.assertEqual(sorted(sum(run_cleanly(program), [])),
                         [[[0, 0], 8], [[0, 2**64 - 1], 4], [[2**64 - 1, 0], 4]])

    def test_lists_keep_their_order_and_can_be_gathered(self):
        def program():
            job = relay.Job.join()
            updates = relay.Updates(job)
            results = []
            for lists in [relay.Lists(updates, 6, np.float32), relay.KeyedLists(updates)]:
                gather = relay.Gather(updates, lists)
                lists.append([job.rank] * job.rank, -np.arange(job.rank))
                updates.finish()
                keys, offsets, elements = lists.local_entries()
                for key, own in zip(keys.tolist(), np.split(elements, offsets[1:-1])):
                    assert own.tolist() == [-place for place in range(key if key < 4 else 0)]
                gather.ask([3, 5, 2])
                updates.finish()
                results.append([column.tolist() for column in gather.take_answers()])
            return results

        lists = [[0, 3, 3, 5], [0, -1, -2, 0, -1]]
        self.assertEqual(run_cleanly(program),
                         [[lists + [[True] * 3], lists + [[True, False, True]]]] * 4)

    def test_they_outlive_a_loss_and_the_job_but_open_only_with_their_dtype(self):
        directory = str(temporary_folder(self))
        for end, victim, values in [(2, 1, [9] * 4), (3, None, [8] * 3)]:
            parts = run(build_a_graph, directory, end, victim, "int64").results.values()
            self.assertEqual(sum((part[0] for part in parts), []), values)
            self.assertEqual(sum((part[1] for part in parts), []), list(range(end)) * 6)
        self.assertEqual(run(build_a_graph, directory, 4, None, "float64").results[0], "misuse")

    def test_a_resumable_phase_takes_minima_and_wide_keys(self):
        def program():
            updates = relay.Updates(relay.Job.join())
            least = relay.HashMap(updates, np.float32, operation="min")
            wide = relay.HashMap(updates, key_bits=128)
            state = relay.State(relay.Checkpoints(), updates)
            state.restore()
            state.run_resumable(wide, 3, lambda number, add: add([[1, 2]], number), phase=0)
            state.run_resumable(least, 3, lambda number, update: update([7], 0.5 - number),
                                phase=1)
            return [one.local_entries().values.tolist() for one in (least, wide)]

        self.assertEqual(run_alone(program), [[-1.5], [3]])

    def test_a_gather_is_freed_once_every_process_has_dropped_it(self):
        def program():
            job = relay.Job.join()
            updates = relay.Updates(job)
            table = relay.Array(updates, 30)
            table.local[:] = table.local_indices
            kept = relay.Gather(updates, table)
            if job.rank > 0:
                del kept
            descriptors = []
            for number in range(30):
                lookups = [relay.Gather(updates, table)] + ([kept] if job.rank == 0 else [])
                for lookup in lookups:
                    lookup.ask([number])
                updates.finish()
                assert all(lookup.take_answers().values.tolist() == [number] for lookup in lookups)
                descriptors.append(len(os.listdir("/proc/self/fd")))
            return descriptors[-1] - max(descriptors[:15])

        self.assertLess(max(run_cleanly(program)), 15)

    def test_containers_of_floats_round_an_integer_only_in_a_sum(self):
        def program():
            updates = relay.Updates(relay.Job.join())
            lists = relay.KeyedLists(updates, np.float32)
            table = relay.HashMap(updates, np.float64, operation="assign")
            for send, odd in [(lists.append, 2**24 + 1), (table.update, 2**63 + 1)]:
                for values in (odd, [0.5, odd], np.array([odd, odd]), np.uint64(odd),
                               [1, 2**70 + 1], np.array([1, odd], object)):
                    raises(ValueError, "does not fit", send, [1, 1], values)
            lists.append([1] * 4, [2**70, -1, 2**63, np.inf])
            lists.append(1, np.int64(2**24))
            updates.finish()
            return lists.local_entries().elements.tolist()

        self.assertEqual(run_alone(program), [2**70, -1, 2**63, float("inf"), 2**24])

    def test_what_would_be_stored_wrongly_is_refused(self):
        def program():
            updates = relay.Updates(relay.Job.join())
            raises(ValueError, "Use one of add", relay.HashMap, updates, operation="mean")
            raises(ValueError, "64, 128 or 256", relay.HashMap, updates, key_bits=96)
            least = relay.Array(updates, 2, np.uint32, operation="min")
            wide = relay.HashMap(updates, key_bits=128)
            gather = relay.Gather(updates, least)
            raises(ValueError, "same Updates", relay.Gather, relay.Updates(updates.job), least)
            raises(OverflowError, "-1 does not fit", least.update, [0], np.array([-1]))
            raises(TypeError, "values of float64", least.update, [0], 0.5)
            raises(TypeError, r"Call update\(\)", least.add, [0])
            raises(ValueError, "key_bits=128", least.update, [[0, 1]], 1)
            raises(ValueError, r"shape \(n, 2\)", wide.add, [0, 1])
            raises(TypeError, "is_erasable", wide.erase, [[0, 1]])
            raises(relay.MisuseError, "index -1 of an array of 2", gather.ask, [0, -1])
            gather.ask([1])
            updates.finish()
            return gather.take_answers().values.tolist()

        self.assertEqual(run_alone(program), [2**32 - 1])


if __name__ == "__main__":
    unittest.main()
