"""Python reads the containers of any program's commit as NumPy arrays, without a job."""

import sys
import unittest

import numpy as np
import relay
from programs import clean_environment, launcher, program, run, temporary_folder
from relay._stored_types import dtype_of, sizes_of
from stored_formats import FORMATS, unpack


def pairs_of(container):
    for part in container:
        if isinstance(part, relay.ListEntries):
            yield from zip(part.keys, np.split(part.elements, part.offsets[1:-1]))
        else:
            yield from zip(*part)


def as_dict(container):
    return {key.item(): value.tolist() for key, value in pairs_of(container)}


class OfACppProgram(unittest.TestCase):
    def setUp(self):
        self.saved = temporary_folder(self)
        command = [*launcher(3), program("results-program"), "write", self.saved, 6]
        self.held = run(command, env=clean_environment()).stdout.splitlines()
        self.results = relay.Results(self.saved)

    def assert_has(self, name, lines):
        expected = [line.removeprefix(f"{name} ") for line in self.held if line.startswith(name)]
        self.assertGreater(len(expected), 900)
        self.assertEqual(sorted(lines), sorted(expected))

    def test_numbers_lists_sets_and_structs(self):
        self.assertEqual((self.results.phases, self.results.has_half_a_phase), (6, False))
        for name, asked in ("counts", "counts"), ("places", "places"), ("depths", 4):
            pairs = as_dict(self.results.open(asked)).items()
            self.assert_has(name, [f"{key} {value}" for key, value in pairs])
        self.assert_has("seen", [str(key) for key, _ in pairs_of(self.results.open("seen"))])
        self.assert_has("edges", [
            f"{kmer.decode()} {edge['strand']} {edge['to'].tolist()} {edge['depth']:.1f}"
            for kmer, edge in pairs_of(self.results.open("edges"))])
        self.assertEqual([len(part.keys) for part in self.results.open("empty")], [0] * 3)
        self.assertEqual(self.results.open("counts")[-1].values.dtype, np.int32)

    def test_what_has_no_dtype_is_refused(self):
        with self.assertRaisesRegex(relay.MisuseError, "Read it in C"):
            self.results.open("words")
        with self.assertRaisesRegex(relay.MisuseError, "call open_as"):
            self.results.open("weights")
        weights = self.results.open_as("weights", [("number", "i4"), ("is_set", "?"), ("", "V3")])
        self.assertEqual(sum(part.values["is_set"].sum() for part in weights), 10)
        with self.assertRaisesRegex(relay.MisuseError, "does not fit"):
            self.results.open_as("counts", np.int64, key_dtype=np.uint64)
        for dtype, more in ("V4", {}), ("V8", {"key_dtype": "u8"}), ("V8", {"has_lists": True}):
            with self.assertRaisesRegex(relay.MisuseError, "does not fit"):
                self.results.open_as("weights", dtype, **more)
        with self.assertRaisesRegex(relay.MisuseError, 'no container "other"'):
            self.results.open("other")
        with self.assertRaises(IndexError):
            self.results.open("counts")[3]

    def test_a_commit_that_a_job_has_replaced_meanwhile_is_not_called_damaged(self):
        counts = self.results.open("counts")
        run([*launcher(2), program("results-program"), "write", self.saved, 7],
            env=clean_environment(RELAY_RESUME="6"))
        with self.assertRaisesRegex(relay.Error, "has made a newer commit"):
            counts[0]


WRITER = """
import numpy as np, relay
job = relay.Job.join()
checkpoints = relay.Checkpoints()
updates = relay.Updates(job)
"""


def write(test, script):
    saved = temporary_folder(test)
    result = run([*launcher(1), sys.executable, "-c", WRITER + script],
                 env=clean_environment(RELAY_CHECKPOINT_DIR=str(saved)))
    test.assertEqual(result.returncode, 0, result.stderr)
    return saved


class OfPython(unittest.TestCase):
    def test_cpp_reads_what_is_padded_by_its_own_types(self):
        saved = write(self, """
hit = np.dtype([("place", "u4"), ("length", "u2")])
named = relay.HashMap(updates, "uint16", key_dtype="S20", name="named")
lists = relay.KeyedLists(updates, "uint8", name="bytes")
wide = relay.HashMap(updates, "int32", key_bits=256, name="wide")
hits = relay.Array(updates, 2, hit, name="hits")
raw = relay.HashMap(updates, "complex64", key_dtype="V3", operation="assign", name="raw")
for _ in relay.State(checkpoints, updates).phases(2):
    named.add(["ACGT", "TT", "TT"])
    lists.append([5, 6, 5], [1, 2, 3])
    wide.add([[1, 2, 3, 4]], -7)
    hits.add([1], np.array([(8, 9)], hit))
    raw.update(np.array([b"abc"], "V3"), [2.5j])
""")
        self.assertCountEqual(run([program("results-of-python"), saved]).stdout.splitlines(), [
            "named ACGT 2", "named TT 4", "bytes 5 [1, 3, 1, 3]", "bytes 6 [2, 2]",
            "wide [1, 2, 3, 4] -14", "hits 0 0 0", "hits 1 16 18", "raw [97, 98, 99] 2.5",
            *["refused"] * 4])
        results = relay.Results(saved)
        for named in results.open("named"), results.open_as("named", "u2", key_dtype="S20"):
            self.assertEqual(as_dict(named), {b"ACGT": 2, b"TT": 4})
        self.assertEqual(as_dict(results.open("bytes")), {5: [1, 3, 1, 3], 6: [2, 2]})

    def test_a_part_with_many_changes_takes_at_most_twice_its_size(self):
        saved = write(self, """
counts = relay.HashMap(updates, name="counts")
lists = relay.KeyedLists(updates, "int64", name="lists")
for phase in relay.State(checkpoints, updates).phases(5):
    keys = np.arange(0, 2_000_000, 1 if phase == 0 else 7 + phase)
    counts.add(keys)
    lists.append(np.repeat(keys[keys < 1_000_000], 2), phase)
""")
        reader = """
import numpy as np, relay, sys
def peak():
    return int(open("/proc/self/status").read().split("VmHWM:")[1].split()[0]) * 1024
container = relay.Results(sys.argv[1]).open(sys.argv[2])
before = peak()
part = container[0]
print((peak() - before) / sum(column.nbytes for column in part))
steps = sum(part.keys % (7 + phase) == 0 for phase in range(1, 5))
found = part.values if len(part) == 2 else np.diff(part.offsets) // 2
print(len(np.unique(part.keys)), (found == 1 + steps).all())
"""
        for name, keys in ("counts", 2_000_000), ("lists", 1_000_000):
            share, *found = run([sys.executable, "-c", reader, saved, name]).stdout.split()
            self.assertLess(float(share), 2)
            self.assertEqual(found, [str(keys), "True"])


class Sizes(unittest.TestCase):
    def test_the_longest_numbers_are_numbers(self):
        texts = run([program("results-of-python")]).stdout.splitlines()
        self.assertEqual([dtype_of(text) for text in texts], [np.longdouble, np.dtype("(2,)u8")])

    def test_those_of_an_optional_and_a_variant_are_as_in_cpp(self):
        for text, sizes in {"optional<float64>": {16}, "optional<char[3]>[2]": {8},
                            "variant<char[5]; int32; >": {12}, "optional<optional<int16>>": {6},
                            "optional<1S{a: int32 @0+32; 32 bits}>": {5, 6, 8}}.items():
            self.assertEqual(sizes_of(text), sizes, text)


class OfEveryFormat(unittest.TestCase):
    def test_the_containers_of_python(self):
        steps = {"i4": -3, "i8": -5, "u4": 7, "u8": 9, "f4": 0.5, "f8": 1.5}
        for number in FORMATS:
            results = relay.Results(unpack(self, number, "python") / "counters")
            self.assertEqual(len(results.containers), 12)
            for place, (dtype, step) in enumerate(list(steps.items()) * 2):
                with self.subTest(format=number, container=place):
                    key_dtype = np.uint64 if place >= 6 else None
                    container = (results.open(place) if number >= 3 else
                                 results.open_as(place, dtype, key_dtype=key_dtype))
                    self.assertEqual(as_dict(container), {key: 2 * step * key for key in range(40)})

    def test_half_a_phase_opens_only_if_that_is_allowed(self):
        half = unpack(self, 5) / "half"
        with self.assertRaisesRegex(relay.MisuseError, r"and \d of the 9 slices"):
            relay.Results(half)
        results = relay.Results(half, allows_half_a_phase=True)
        self.assertTrue(results.has_half_a_phase)
        # NumPy has no bit-fields.
        keys, edges = results.open(4)[0]
        self.assertEqual((keys.dtype.names, edges.dtype), (("contig", "offset"), np.dtype("V24")))


if __name__ == "__main__":
    unittest.main()
