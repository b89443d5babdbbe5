"""What values start as, and that a batch with a bad key leaves them so."""

import unittest

import numpy as np
import relay
from harness import run_alone, run_cleanly
from stored_formats import unpack

# The programs below run from their source, with the names of harness.PRELUDE.
# flake8: noqa: F821


class Starts(unittest.TestCase):
    def test_each_is_neutral_to_the_bit_in_a_part_a_gather_and_a_commit(self):
        def program():
            def neutral(dtype, operation):
                if operation not in ("min", "max"):
                    return 0
                if dtype.kind in "iu":
                    return np.iinfo(dtype).max if operation == "min" else np.iinfo(dtype).min
                ends = [True, False] if dtype.kind == "b" else [np.inf, -np.inf]
                return ends[operation == "max"]

            job = relay.Job.join()
            checkpoints = relay.Checkpoints(directory=folder / "saved")
            updates = relay.Updates(job)
            cases = []
            for code in "? i1 u1 i2 u2 i4 u4 i8 u8 f4 f8".split():
                number = np.dtype(code)
                lacking = {"b": "add", "f": "or"}.get(number.kind)
                for operation in sorted({"add", "min", "max", "or", "assign"} - {lacking}):
                    for shape, dtype in enumerate([number, np.dtype((number, 3)),
                                                   np.dtype([("a", number), ("b", number)])]):
                        name = f"{code} {operation} {shape}"
                        start = np.array(neutral(number, operation), number).tobytes()
                        options = {"operation": operation, "memory_bytes": 1 << 20}
                        array = relay.Array(updates, 1, dtype, name=name, **options)
                        table = relay.HashMap(updates, dtype, label=name, **options)
                        cases.append((name, start * (dtype.itemsize // number.itemsize), array,
                                      relay.Gather(updates, table, memory_bytes=1 << 20)))
            for _ in relay.State(checkpoints, updates).phases(1):
                pass
            for *_, gather in cases:
                gather.ask([5])
            updates.finish()
            results = relay.Results(folder / "saved")
            return [name for name, start, array, gather in cases
                    if {array.local.tobytes(), gather.take_answers().values.tobytes(),
                        results.open(name)[0].values.astype(array.dtype.base).tobytes()} != {start}]

        self.assertEqual(run_alone(program), [])

    def test_a_bool_that_an_old_commit_has_as_255_is_read_as_1(self):
        results = relay.Results(unpack(self, 5, "flags") / "flags")

        def bytes_of(name):
            return sorted(set(b"".join(part.values.tobytes() for part in results.open(name))))

        self.assertEqual([bytes_of("one"), bytes_of("row")], [[0, 1], [1]])
        record = results.open("record")[0].values[0]
        self.assertEqual((record["count"], record["inner"]["size"]), (255, 65535))
        self.assertEqual(record["inner"]["flags"].view(np.uint8).tolist(), [[1, 1], [1, 1]])

    def test_no_key_of_a_batch_counts_if_one_is_bad(self):
        def program():
            updates = relay.Updates(relay.Job.join())
            sums, lists = relay.Array(updates, 4), relay.Lists(updates, 4)
            least = relay.Array(updates, 4, np.int16, operation="min")
            for bad in 4, -1:
                keys = np.append(np.arange(100_000) % 4, bad)
                for call in sums.add, sums.update, least.update, lists.append:
                    raises(relay.MisuseError, f"index {bad} of an array of 4", call, keys, 1)
            updates.finish()
            return [sums.local.tolist(), least.local.tolist(), lists.local_entries().elements.size]

        self.assertEqual(run_cleanly(program, processes=2), [[[0, 0], [32767, 32767], 0]] * 2)


if __name__ == "__main__":
    unittest.main()
