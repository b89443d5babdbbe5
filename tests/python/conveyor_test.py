"""Conveyors deliver NumPy's items exactly once and in order, and refuse what they can't carry."""

import json
import unittest

from harness import launch, run, run_alone, run_cleanly
from programs import SOURCE


class Delivery(unittest.TestCase):
    def test_items_of_any_dtype_arrive_once_and_in_order(self):
        def program():
            job = relay.Job.join()
            padded = np.dtype([("base", "u1"), ("count", "u8")], align=True)
            dtypes = ["u1", ">i2", "f4", "M8[s]", "U3", "c16", padded, ("u8", 3), "V32",
                      [("kmer", "S31"), ("edges", "u2", (2, 3))]]

            def batch_of(sender, dtype):
                generator = np.random.default_rng(sender)
                items = np.frombuffer(generator.bytes(60_000 * dtype.itemsize), dtype)
                return generator.integers(job.size, size=len(items)), items

            def fields(items):
                names = items.dtype.names
                return [items[name].tobytes() for name in names] if names else items.tobytes()

            for dtype in map(np.dtype, dtypes):
                items, senders = relay.Conveyor(job, dtype).exchange(*batch_of(job.rank, dtype))
                assert items.dtype == dtype.base, dtype
                for sender in range(job.size):
                    targets, sent = batch_of(sender, dtype)
                    wanted = sent[targets == job.rank]
                    assert fields(items[senders == sender]) == fields(wanted), dtype

        run_cleanly(program)

    def test_an_exchange_returns_far_more_or_far_fewer_items_than_it_sent(self):
        def program():
            job = relay.Job.join()
            sent = np.arange(100_000 * job.rank)
            targets = np.where(sent % 1000 == 0, 3, 0)
            items, senders = relay.Conveyor(job, np.int64).exchange(targets, sent)
            for sender in range(job.size):
                sent = np.arange(100_000 * sender)
                wanted = sent[np.where(sent % 1000 == 0, 3, 0) == job.rank]
                assert np.array_equal(items[senders == sender], wanted)
            assert items.base.nbytes <= 2 * items.nbytes + 8
            return len(items)

        self.assertEqual(run_cleanly(program), [599_400, 0, 0, 600])

    def test_a_stream_with_a_hot_target_keeps_order_over_three_hops(self):
        def program():
            job = relay.Job.join()
            conveyor = relay.Conveyor(job, np.int64, hops=3)

            def batches():
                reused = np.empty(50_000, np.int64)
                for start in range(0, 500_000, len(reused)):
                    reused[:] = np.arange(start, start + len(reused))
                    yield 5, reused
                    yield [], []

            seen = np.zeros(job.size, int)
            with conveyor.stream(batches()) as arrivals:
                for items, senders in arrivals:
                    for sender in np.unique(senders):
                        own = items[senders == sender]
                        assert np.array_equal(own, seen[sender] + np.arange(len(own)))
                        seen[sender] += len(own)
            statistics = conveyor.statistics()
            return int(seen.sum()), statistics.pushed, statistics.hops, statistics.epochs_done

        self.assertEqual(run_cleanly(program, processes=9, nodes=3),
                         [[4_500_000 if rank == 5 else 0, 500_000, 3, 1] for rank in range(9)])

    def test_a_stream_sends_a_batch_as_it_was_when_fetched(self):
        def program():
            job = relay.Job.join()
            conveyor, totals = relay.Conveyor(job, np.int64), []
            for targets in (np.full(2_000_000, job.rank), np.array(job.rank)):
                ones, total = np.ones(2_000_000, np.int64), 0
                with conveyor.stream([(targets, ones)]) as arrivals:
                    for items, _ in arrivals:
                        total += int(items.sum())
                        ones[:], targets[...] = 0, 0
                totals.append(total)
            return totals

        self.assertEqual(run_cleanly(program, processes=2), [[2_000_000] * 2] * 2)

    def test_fields_may_be_named_by_any_kind_of_string(self):
        def program():
            class Name(str):
                """As np.str_ is in NumPy 2."""

                def __repr__(self):
                    return f"Name({str(self)!r})"

            job = relay.Job.join()
            team = relay.Collectives(job)
            for name in (Name, np.str_):
                plain, named = (np.dtype([(kind("edge"), [(kind("to"), "u8")], 2),
                                          ((kind("title"), kind("count")), "u4")])
                                for kind in (str, name))
                sent = np.ones(2, named if job.rank == 0 else plain)
                arrived = relay.Conveyor(job, sent.dtype).exchange(1 - job.rank, sent).items
                assert np.array_equal(arrived, sent)
                assert np.array_equal(team.broadcast(sent), sent)

        run_cleanly(program, processes=2)

    def test_a_stream_ends_only_when_every_process_has_dealt_with_its_arrivals(self):
        def program():
            job = relay.Job.join()
            conveyor = relay.Conveyor(job, np.int64)
            with conveyor.stream([(0, [7])] if job.rank == 3 else []) as arrivals:
                for _ in arrivals:
                    time.sleep(0.3)
                    announce("dealt with")
            return (folder / "dealt with").exists()

        self.assertEqual(run_cleanly(program), [True] * 4)

    def test_a_loop_of_ones_own_takes_strided_arrays_and_any_integer_targets(self):
        def program():
            job = relay.Job.join()
            conveyor = relay.Conveyor(job, np.int64)
            totals = []
            for target_type in ["i1", "u2", "i4", "u4", ">i4", "i8", "u8"]:
                items = np.arange(40_000, dtype=np.int32)[::2]
                targets = (np.arange(60_000) // 3 % job.size).astype(target_type)[::3]
                pushed = total = 0
                conveyor.begin()
                while conveyor.advance(pushed == len(items)):
                    pushed += conveyor.push(targets[pushed:], items[pushed:])
                    total += int(conveyor.pull(max_items=1000).items.sum())
                totals.append(total)
            return totals

        self.assertEqual(run_cleanly(program),
                         [[4 * sum(range(2 * rank, 40_000, 8))] * 7 for rank in range(4)])

    def test_until_quiet_lets_arrivals_cause_pushes(self):
        def program():
            job = relay.Job.join()
            conveyor = relay.Conveyor(job, np.int64)
            waiting = np.array([100])
            visits = 0
            conveyor.begin(until_quiet=True)
            while conveyor.advance(len(waiting) == 0):
                steps_left = conveyor.pull().items
                visits += len(steps_left)
                waiting = np.concatenate([waiting, steps_left[steps_left > 1] - 1])
                waiting = waiting[conveyor.push((job.rank + 1) % job.size, waiting):]
            return visits

        self.assertEqual(run_cleanly(program), [100] * 4)


class Misuse(unittest.TestCase):
    def test_what_would_not_arrive_as_it_was_sent_is_refused(self):
        def program():
            job = relay.Job.join()
            for dtype in [object, [("name", object)], "S"]:
                raises(TypeError, "fixed size", relay.Conveyor, job, dtype)
            conveyor = relay.Conveyor(job, np.int32)
            raises(relay.MisuseError, "begin", conveyor.push, 0, [1])
            conveyor.begin()
            raises(TypeError, "cast", conveyor.push, 0, np.array([1 << 40]))
            raises(TypeError, "cast", conveyor.push, 0, [1.5])
            raises(TypeError, "integers", conveyor.push, [0.5], [1])
            raises(ValueError, "give 2 targets", conveyor.push, [0], [1, 2])
            raises(ValueError, "shape", conveyor.push, 0, np.int32([[1, 2]]))
            raises(TypeError, "one array", conveyor.push, 0, [[1, 2]])
            raises(OverflowError, "fit", conveyor.push, 0, [1 << 40])
            while conveyor.advance(True):
                conveyor.pull()
            return conveyor.statistics().pushed

        self.assertEqual(run_alone(program), 0)

    def test_all_but_plain_numbers_must_come_as_one_array_of_the_exact_dtype(self):
        def program():
            import datetime
            job = relay.Job.join()
            edge = [("source", "u8"), ("target", "u8")]
            edges = np.array([(1, 2)], edge)
            days = np.array(["2000-01-01"], "M8[D]")
            for dtype, items in [
                    (edge, [(1, 2)]), (edge, list(edges)), (edge, np.array([(1, 2)], "u8,u8")),
                    (edge, edges.astype([("source", "u4"), ("target", "u4")])),
                    (edge, np.array([(1, 2)], edge[::-1])), (edge, np.array([1, 2])),
                    ([("edges", "i8,i8", 2)], [(np.array([1, 2]),)]),
                    ([("name", "S4"), ("inner", [("pair", "u1", 2)])], [(b"abcd", ([1, 255],))]),
                    ("S4", [b"abcd"]), ("U2", ["ab"]), ("U2", np.array(["a"])), ("V4", [b"abcd"]),
                    ("M8[s]", days), ("M8[D]", [datetime.date(2000, 1, 1)]), ("m8[s]", [3]),
                    (("f4", 2), [[1, 2]]), ("i8", [np.timedelta64(1, "s")]), ("i8", days),
                    ("i8", np.array([1], object)), ("f4", [np.array(1.5)])]:
                conveyor = relay.Conveyor(job, dtype)
                raises(TypeError, "one array of that very dtype", conveyor.exchange, 0, items)
                assert len(conveyor.exchange(0, []).items) == 0
            for items in (edges, memoryview(edges), edges.view(np.recarray)):
                assert relay.Conveyor(job, edge).exchange(0, items).items.tolist() == [(1, 2)]

        run_alone(program)

    def test_no_conversion_alters_an_item(self):
        def program():
            import datetime
            job = relay.Job.join()
            edge = [("source", "u8"), ("target", "u8")]
            swapped = np.array([(1, 2)], edge[::-1])
            late = np.array(["3000-01-01"], "M8[D]")
            for dtype, items in [
                    ("f8", np.array([2**53 + 1])), ("c16", np.array([2**64 - 1], "u8")),
                    ([("x", "f8", 2)], np.array([([1, 2**63 - 1],)], [("x", "i8", 2)])),
                    ("f4", [2**24 + 1]), ("f4", [10**60]), ("f4", [1e60]),
                    ("f8", [None]), ("f8", [np.int64(2**53 + 1)]), ("c8", [1e60j]), ("?", [2]),
                    ("V4", [b"abcdefg"]), (edge, swapped), (edge, list(swapped)),
                    ("M8[ns]", late), ("M8[ns]", list(late)), ("M8[ns]", ["3000-01-01"]),
                    ("M8[D]", [datetime.datetime(2000, 1, 1, 12)]), ("m8[s]", [1.5]),
                    ("m8[ns]", [np.timedelta64(10**6, "D")]), ("u1", [300]), ("u8", [-1]),
                    ("i8", [np.uint64(2**63)])]:
                raises((TypeError, ValueError, OverflowError), "",
                       relay.Conveyor(job, dtype).exchange, 0, items)
            for dtype, items in [
                    ("f8", np.array([2**53, -2**63])), ("f4", [2**30, 0.1, 0.0, np.inf, np.nan]),
                    ("f4", [1e-60]), ("c8", [1, 2.5j]), ("?", [0, 1, True, np.True_]),
                    (("f4", 2), np.array([[1, 2]], "i2")), ("u8", [2**64 - 1, 1])]:
                arrived = relay.Conveyor(job, dtype).exchange(0, items).items
                assert arrived.tobytes() == np.array(items, np.dtype(dtype).base).tobytes(), dtype

        run_alone(program)

    def test_no_wrapping_hides_a_conversion(self):
        def program():
            import collections, datetime, decimal, enum
            job = relay.Job.join()

            class Column:
                def __init__(self, array):
                    self.__array__ = lambda dtype=None, copy=None: np.asarray(array, dtype)

            class Timestamp(datetime.datetime):
                nanosecond = 999

            edge = [("source", "u8"), ("target", "u8")]
            swapped = np.array([(1, 2)], edge[::-1])
            timed = np.array([(1, "2020-01-01T00:00:01.999999999")], "i8,M8[ns]")
            masked = np.ma.array([1, 2], mask=[0, 1])
            for dtype, items in [
                    ("i8,M8[s]", list(timed)), ("M8[s]", Column(timed["f1"])),
                    (("M8[s]", (1,)), [timed["f1"]]), ("f4", Column([2.0**24 + 1])),
                    ([("v", "i8", 2)], list(np.array([([1, 2, 3],)], [("v", "i8", 3)]))),
                    ([("v", "f8", 2)], np.array([(2**53 + 1,)], [("v", "i8")])),
                    (edge, collections.deque(swapped)), (edge, memoryview(swapped)),
                    ("f8", list(np.array([1 + 2j]))), ("i8", masked), (("i8", 2), [masked]),
                    ("M8[ns]", ["3000-01-01T00:00:00.000000001"]),
                    ("M8[ns]", [Timestamp(2020, 1, 1)]),
                    (edge, [collections.namedtuple("Edge", "target source")(2, 1)]), (edge, [1, 2]),
                    ([("v", "i8", 3)], [([5],)]), ([("v", "i8", 3)], [(np.array([5]),)]),
                    ([("e", edge, 2)], [([(1, 2)],)]), ([("e", edge)], [1, 2])]:
                raises((TypeError, ValueError), "", relay.Conveyor(job, dtype).exchange, 0, items)
            raises(TypeError, "", relay.Conveyor(job, "m8[s]").exchange, 0, [np.uint64(2**63)])
            for dtype, items in [
                    ("i8,M8[ns]", Column(timed)), ("i8", Column([1, 2])), ("u1", bytearray(b"ab")),
                    ("u4", range(3)), ("i8", np.ma.array([1, 2])),
                    ("u4", [enum.IntFlag("Strand", "PLUS").PLUS]),
                    (edge[::-1], memoryview(swapped))]:
                arrived = relay.Conveyor(job, dtype).exchange(0, items).items
                assert arrived.tobytes() == np.array(items, dtype).tobytes(), dtype

            updates = relay.Updates(job)
            sums = relay.Array(updates, 3, np.float32)
            for amounts in (masked, list(masked), [None], [1e60], [decimal.Decimal("1e400")],
                            np.array([1 + 2j]), ["1"]):
                raises((TypeError, ValueError), "", sums.add, [0] * len(amounts), amounts)
            raises(ValueError, "masked", sums.add, masked)
            sums.add([0, 1, 2], [0.5, 2**70, np.inf])
            updates.finish()
            assert sums.local.tolist() == [0.5, 2**70, np.inf]

        run_alone(program)

    def test_other_sequences_are_refused_by_every_call_and_at_every_depth(self):
        def program():
            import array, collections

            class Rows:
                def __init__(self, rows):
                    self.rows = rows

                def __len__(self):
                    return len(self.rows)

                def __getitem__(self, index):
                    return self.rows[index]

            class RowsWithDtype(Rows):
                dtype = np.dtype(np.int64)

            class Masked:
                def __array__(self, dtype=None, copy=None):
                    return np.ma.array([0, 0], mask=[0, 1])

            job = relay.Job.join()
            team, conveyor = relay.Collectives(job), relay.Conveyor(job, np.int64)
            updates = relay.Updates(job)
            sums = relay.Array(updates, 1, np.float64)
            least = relay.HashMap(updates, np.float32, operation="min")
            lists = relay.Lists(updates, 1)
            for call in (team.broadcast, team.all_gather, team.all_reduce, team.prefix_sum,
                         lambda given: conveyor.exchange(0, given), sums.add, sums.owners,
                         lambda given: conveyor.exchange(given, [1, 2]),
                         lambda given: sums.add([0, 0], given),
                         lambda given: least.update([0, 0], given),
                         lambda given: lists.append([0, 0], given)):
                for kind in (Rows, RowsWithDtype, collections.deque, collections.UserList):
                    for given in (kind([0, 0]), [kind([0])], ([[0], kind([0])],)):
                        raises(TypeError, f"this {kind.__name__} .* a list", call, given)
                for given in (Masked(), [Masked()]):
                    raises(ValueError, "masked", call, given)
                for given in ([0, 0], (0, 0), array.array("q", [0, 0]), bytearray(2)):
                    call(given)
                updates.finish()

        run_alone(program)

    def test_a_stream_that_has_raised_does_not_end_as_if_done(self):
        def program():
            def batches():
                yield 0, [1]
                raise KeyboardInterrupt

            job = relay.Job.join()
            conveyor, other = relay.Conveyor(job, np.int64), relay.Conveyor(job, np.int64)
            with conveyor.stream(batches()) as stream:
                raises(KeyboardInterrupt, "", list, stream)
                raises(relay.MisuseError, "KeyboardInterrupt", list, stream)
            with other.stream([]) as closed:
                pass
            raises(relay.MisuseError, "left early", list, closed)
            with other.stream([(0, [1])]) as failed:
                for _ in range(2):
                    raises(relay.JobFailed, "gave up", list, failed)
            return True

        self.assertEqual(run(program, processes=1, nodes=1).results, {0: True})

    def test_items_of_one_size_and_another_meaning_are_misuse(self):
        def program(*dtypes):
            job = relay.Job.join()
            conveyor = relay.Conveyor(job, dtypes[job.rank])
            try:
                return len(conveyor.exchange(1 - job.rank, np.ones(1, conveyor.dtype)).items)
            except relay.JobFailed as failure:
                return failure.reason

        edge = [("source", "u4"), ("target", "u4")]
        for dtypes in [("i8", "f8"), ("<u8", ">u8"), ("M8[s]", "M8[ms]"), ("(2,3)u1", "(3,2)u1"),
                       (edge, edge[::-1]), ([("edge", edge)], [("edge", edge[::-1])])]:
            self.assertEqual(run(program, *dtypes, processes=2).results, {0: "misuse", 1: "misuse"})
        aligned = {"names": ["source", "target"], "formats": ["I", "<u4"], "aligned": True}
        self.assertEqual(run_cleanly(program, edge, aligned, processes=2), [1, 1])

    def test_a_second_block_is_refused_and_not_taken_for_an_empty_epoch(self):
        def program():
            stream = relay.Conveyor(relay.Job.join(), np.int64).stream([(0, [1])])
            with stream as arrivals:
                received = [items.tolist() for items, _ in arrivals]
            with raises(relay.MisuseError, "one block"), stream as arrivals:
                list(arrivals)
            return received

        self.assertEqual(run_alone(program), [[1]])

    def test_a_stream_is_read_only_inside_a_block(self):
        def program():
            conveyor = relay.Conveyor(relay.Job.join(), np.int64)
            raises(relay.MisuseError, "with conveyor.stream", list, conveyor.stream([(0, [1])]))
            return conveyor.exchange(0, [2]).items.tolist()

        self.assertEqual(run_alone(program), [2])

    def test_a_stream_may_be_read_in_steps(self):
        def program():
            import itertools
            job = relay.Job.join()
            conveyor, other = relay.Conveyor(job, np.int64), relay.Conveyor(job, np.int64)

            def by_a_loop(stream):
                for arrivals in stream:
                    return [arrivals]

            counts = []
            for start in (lambda stream: [next(iter(stream))],
                          lambda stream: list(itertools.islice(stream, 2)), by_a_loop):
                with conveyor.stream([(0, np.arange(100_000))] * 5) as stream:
                    head = start(stream)
                    other.exchange(0, [1])
                    counts.append(sum(len(arrivals.items) for arrivals in [*head, *stream]))
            return counts

        self.assertEqual(run_alone(program), [500_000] * 3)

    def test_options_reach_the_library(self):
        def program():
            raises(relay.MisuseError, "timeout", relay.Job.join, timeout=0)
            raises(relay.Error, "nowhere0", relay.Job.join, interface="nowhere0")
            job = relay.Job.join(timeout=2.5, listen_address="127.0.0.1", port_range=(20000, 29999))
            raises(ValueError, "ucx-tcp", relay.Conveyor, job, np.int32, fabric="string")
            conveyor = relay.Conveyor(job, np.int32, memory_bytes=1 << 20, fabric="tcp")
            return conveyor.statistics().memory_bound_bytes

        self.assertLessEqual(run_alone(program), 1 << 20)

    def test_a_target_that_is_no_rank_loses_neither_items_nor_their_count(self):
        def program():
            conveyor = relay.Conveyor(relay.Job.join(), np.int32)
            conveyor.begin()
            for target in [1, -1, 1 << 32]:
                assert conveyor.push([0, 0, target, 0], [1, 2, 3, 4]) == 2
                raises(relay.MisuseError, f"to rank {target},", conveyor.push, [target], [3])
            while conveyor.advance(True):
                conveyor.pull()
            return conveyor.statistics().pushed

        self.assertEqual(run_alone(program), 6)


class Programs(unittest.TestCase):
    def test_the_example_counts_every_sample(self):
        ended = launch([SOURCE / "examples/histogram.py"], processes=3)
        self.assertEqual((ended.returncode, ended.stdout),
                         (0, "3 processes counted 1600000 samples\n"), ended.stderr)

    def test_the_main_job_verifies(self):
        for way in ["conveyor", "array"]:
            ended = launch([SOURCE / "bench/python/main_job.py", "--items", "200000", "--via", way],
                           processes=4, nodes=2)
            self.assertEqual(ended.returncode, 0, ended.stderr)
            self.assertTrue(json.loads(ended.stdout)["verified"])


if __name__ == "__main__":
    unittest.main()
