"""Records, narrow numbers and keys of bytes give what NumPy gives, also through a loss."""

import tempfile
import unittest

from harness import run, run_alone, run_cleanly

# The functions below run from their source, with the names of harness.PRELUDE.
# flake8: noqa: F821


def against_numpy(dies):
    """Every width that the native half has, with fields that are packed, aligned and nested."""
    inner = np.dtype([("low", "i2"), ("high", "f4")])
    values = [
        ("u1", "add"), ("i2", "min"), ("?", "or"), ("u4", "or"), ("i8", "or"), ("i8", "add"),
        (("u2", 4), "add"), ([("n", "i1"), ("m", "i8"), ("seen", "u1")], "add"),
        ([("n", "u2"), ("left", "u2", 4), ("right", "u2", 4)], "add"),
        (np.dtype([("edges", "u1"), ("sum", "f8"), ("n", "i4"), ("tag", "S3")], align=True),
         {"edges": "or", "sum": "add", "n": "add", "tag": "assign"}),
        ([("sum", "f8"), ("least", "f8"), ("n", "u1"), ("most", "f8"), ("top", "i4")],
         {"sum": "add", "least": "min", "n": "add", "most": "max", "top": "max"}),
        (("f8", 2), "max"), ([("x", "u1"), ("range", inner), ("most", "u8", (2, 3))],
         {"x": "min", "range": {"low": "min", "high": "max"}, "most": "max"})]
    elements = ["u1", [("read", "u4"), ("at", "u2")], ("f4", 3), [("a", "u8", 3), ("b", "i1")]]
    key_options = [{}, {"key_bits": 128}, {"key_bits": 256}, {"key_dtype": "S3"},
                   {"key_dtype": "V21"}]
    size, slices, rows = 50, 12, 5000
    ufuncs = {"add": np.add, "min": np.minimum, "max": np.maximum, "or": np.bitwise_or}

    def keys_of(numbers, options):
        if "key_bits" in options:
            return np.outer(numbers, np.arange(options["key_bits"] // 64)).astype(np.uint64)
        texts = numbers.astype("S21")
        return {None: numbers, "S3": texts, "V21": texts.view("V21")}[options.get("key_dtype")]

    def leaves(array, operation):
        if not array.dtype.names:
            return [(array, operation)]
        return [leaf for name in array.dtype.names for leaf in leaves(
            array[name], operation if isinstance(operation, str) else operation[name])]

    def batch(dtype, operation, number):
        draw = np.random.default_rng(number)
        numbers = draw.permutation(rows) % size
        array = np.frombuffer(draw.bytes(rows * dtype.itemsize), dtype).copy()
        for leaf, verb in leaves(array, operation):
            if verb == "assign":
                leaf[...] = numbers.astype(leaf.dtype)
            elif leaf.dtype.kind == "f":
                leaf[...] = draw.integers(-99, 99, leaf.shape)
            elif verb == "or":
                leaf[...] = (draw.random(rows) < 0.002) << draw.integers(7, size=rows)
        return numbers, array

    def batches(dtype, operation):
        parts = [batch(dtype, operation, number) for number in range(slices)]
        numbers, given = map(np.concatenate, zip(*parts))
        return given[numbers.argsort(kind="stable")].reshape(size, -1, *given.shape[1:])

    def check(container, options, answers):
        operation = container.operation
        given = batches(container.dtype, operation)
        assert answers.found.all()
        if operation == "append":
            lists = answers.elements.reshape(given.shape)
            for one, other in zip(lists, given):
                assert sorted(map(bytes, one.reshape(len(one), -1))) == sorted(
                    map(bytes, other.reshape(len(one), -1)))
        else:
            for (found, verb), (leaf, _) in zip(leaves(answers.values, operation),
                                                leaves(given, operation)):
                ufunc = ufuncs.get(verb)
                expected = ufunc.reduce(leaf, 1, leaf.dtype) if ufunc else leaf[:, 0]
                assert np.array_equal(found, expected), (container.dtype, options, verb)
        every = keys_of(np.arange(size), options)
        own = container.owners(every) == container.updates.job.rank
        if isinstance(container, relay.Array):
            assert (container.local == answers.values[own]).all()
        else:
            assert sorted(container.local_entries().keys.tolist()) == sorted(every[own].tolist())

    checkpoints = relay.Checkpoints(commit_interval=0)
    memory = {"memory_bytes": 1 << 20}

    def attempt(job):
        updates = relay.Updates(job)
        made = [(relay.Array(updates, size, dtype, operation=verb, **memory), {})
                for dtype, verb in values]
        made += [(relay.Lists(updates, size, dtype, **memory), {}) for dtype in elements]
        for options in key_options:
            made += [(relay.HashMap(updates, dtype, operation=verb, **options, **memory), options)
                     for dtype, verb in values]
            made += [(relay.KeyedLists(updates, dtype, **options, **memory), options)
                     for dtype in elements]
        state = relay.State(checkpoints, updates)

        def feed(number, adds):
            for add, (container, options) in zip(adds, made):
                numbers, array = batch(container.dtype, container.operation, number)
                add(keys_of(numbers, options), array)

        def make(number, *adds):
            if dies and launch_rank == 1:
                os.kill(os.getpid(), signal.SIGKILL)
            feed(number + slices // 2, adds)

        for _ in state.phases(1):
            for number in range(job.rank, slices // 2, job.size):
                feed(number, [getattr(one, "append", None) or one.update for one, _ in made])
        state.run_resumable([container for container, _ in made], slices // 2, make, phase=1)
        for number, (container, options) in enumerate(made):
            gather = relay.Gather(updates, container, label=number, **memory)
            gather.ask(keys_of(np.arange(size), options))
            updates.finish()
            check(container, options, gather.take_answers())
        return job.size

    return relay.Job.join().run_with_recovery(attempt)


def special_doubles():
    """Every pair of them, in fields that are whole words and in fields that are not."""
    updates = relay.Updates(relay.Job.join())
    special = [np.nan, -np.nan, 0.0, -0.0, np.inf, -np.inf, 5e-324, -5e-324, 1.5, -1.5]
    firsts, seconds = (axis.ravel() for axis in np.meshgrid(special, special))

    def extremes(choose, start):
        return np.array([choose([start, *(number for number in pair if number == number)],
                                key=lambda number: (number, np.copysign(1, number)))
                         for pair in zip(firsts, seconds)])

    verbs = {"n": "add", "least": "min", "sum": "add", "most": "max", "last": "max"}
    for counter in ("i8", "i1"):
        dtype = np.dtype([(name, counter if name == "n" else "f8") for name in verbs])
        array = relay.Array(updates, len(firsts), dtype, operation=verbs)
        for numbers in (firsts, seconds):
            given = np.zeros(len(numbers), dtype)
            for name in verbs:
                given[name] = -1 if name == "n" else numbers
            array.update(np.arange(len(numbers)), given)
        updates.finish()
        assert (array.local["n"] == -2).all()
        assert array.local["least"].tobytes() == extremes(min, np.inf).tobytes()
        for name in ("most", "last"):
            assert array.local[name].tobytes() == extremes(max, -np.inf).tobytes()
        with np.errstate(invalid="ignore"):
            assert np.array_equal(array.local["sum"], firsts + seconds, equal_nan=True)
    return True


def odd_arguments():
    updates = relay.Updates(relay.Job.join())
    pair = np.dtype([("n", "u2"), ("most", "i1")])
    counts = relay.HashMap(updates, key_dtype="S10")
    pairs = relay.Array(updates, 3, pair, operation={"most": "max", "n": "add"})
    counts.add(np.array(["AAACCTGA-1", "é"]))
    counts.add([b"AAACCTGA-1"], 2)
    counts.add(np.array([b"BRCA1", b"gone"], "S30")[::-1])
    counts.add([])
    given = np.array([(1, -5), (2, -7), (4, 9)], pair)
    pairs.update([0, 0], given[1::-1])
    pairs.update([1, 1, 1], given[2])
    pairs.update([], [])
    updates.finish()
    assert counts.erase_local(["gone"]) == 1
    assert dict(zip(*map(np.ndarray.tolist, counts.local_entries()))) == {
        b"AAACCTGA-1": 3, "é".encode(): 1, b"BRCA1": 1}
    assert pairs.local.tolist() == [(3, -5), (12, 9), (0, -128)]

    refusals = [
        (ValueError, "does not fit", lambda: counts.add(["AAACCTGA-12"])),
        (TypeError, "keys must be of", lambda: counts.add([7])),
        (TypeError, "make a map with key_dtype", lambda: pairs.update(["a"], given[0])),
        (TypeError, "Call update", lambda: pairs.add([0], given[0])),
        (TypeError, "that very dtype", lambda: pairs.update([0], 1)),
        (TypeError, "that very dtype", lambda: pairs.update([0], np.zeros(1, "u2,i1"))),
        (ValueError, "each of the fields",
         lambda: relay.HashMap(updates, pair, operation={"n": "add"})),
        (TypeError, "no operation 'or'", lambda: relay.HashMap(updates, float, operation="or")),
        (TypeError, "no operation 'add' for field 'tag'",
         lambda: relay.HashMap(updates, [("tag", "S4")])),
        (TypeError, "64 is the most", lambda: relay.HashMap(updates, ("u8", 9))),
        (TypeError, "32 is the most", lambda: relay.KeyedLists(updates, "S33")),
        (TypeError, "no Python objects", lambda: relay.KeyedLists(updates, object)),
        (TypeError, "1 to 32 bytes", lambda: relay.HashMap(updates, key_dtype="S33")),
        (ValueError, "is_erasable needs", lambda: relay.HashMap(updates, pair, is_erasable=True)),
        (TypeError, "erase_local", lambda: relay.KeyedLists(updates, "S9").erase([1])),
        (OverflowError, "does not fit", lambda: relay.Lists(updates, 1, "u1").append([0], 256)),
        (ValueError, "of shape", lambda: relay.Array(updates, 1, ("u1", 3)).add([0], [[1, 2]]))]
    for kind, message, call in refusals:
        with raises(kind, message):
            call()
    return True


def commit_or_open(directory, fields, operation, key_dtype):
    job = relay.Job.join()
    updates = relay.Updates(job)
    table = relay.HashMap(updates, fields, operation=operation, key_dtype=key_dtype, name="table")
    try:
        checkpoints = relay.Checkpoints(directory=directory, name="one", resume="any")
        state = relay.State(checkpoints, updates)
        for _ in state.phases(1):
            table.update([b"key"], np.ones(1, fields))
    except relay.JobFailed as failure:
        return str(failure)
    return table.local_entries().values.tolist()


def read_results(directory):
    relay.Job.join()
    parts = relay.Results(directory).open("table")
    return [(key.decode(), record["n"].item()) for part in parts for key, record in zip(*part)]


def differing_records():
    updates = relay.Updates(relay.Job.join())
    with raises(relay.JobFailed, "differ"):
        relay.HashMap(updates, "u2,u2" if launch_rank else "u1,u1,u2").add([], [])
        updates.finish()
    return True


class Records(unittest.TestCase):
    def test_every_width_agrees_with_numpy_after_a_loss(self):
        self.assertEqual(run(against_numpy, True, processes=3, nodes=3).results, {0: 2, 2: 2})

    def test_extremes_of_doubles_ignore_nan_and_tell_the_zeros_apart(self):
        self.assertTrue(run_alone(special_doubles))

    def test_odd_arguments_work_or_are_refused(self):
        self.assertTrue(run_alone(odd_arguments))

    def test_processes_whose_records_differ_fail(self):
        self.assertEqual(run(differing_records, processes=2).results, {0: True, 1: True})

    def test_a_commit_opens_only_for_the_same_fields_operations_and_keys(self):
        fields, operation = [("n", "u2"), ("m", "u2")], {"n": "add", "m": "or"}
        with tempfile.TemporaryDirectory() as directory:
            def opened(*arguments):
                return run(commit_or_open, directory, *arguments, processes=1, nodes=1).results[0]

            run_cleanly(commit_or_open, directory, fields, operation, "S5", processes=2)
            self.assertEqual(opened(fields, operation, "S5"), [[2, 1]])
            self.assertEqual(run_cleanly(read_results, directory, processes=1, nodes=1),
                             [[["key", 2]]])
            for other in [(fields[::-1], operation, "S5"), (fields, "add", "S5"),
                          ([("n", "u2"), ("m", "i2")], operation, "S5"), (fields, operation, "S6")]:
                with self.subTest(other):
                    self.assertIsInstance(opened(*other), str)


if __name__ == "__main__":
    unittest.main()
