"""Python reads the containers of any program's commit as NumPy arrays, without a job."""

import unittest

import numpy as np
import relay
from programs import clean_environment, launcher, program, run, temporary_folder
from relay._stored_types import sizes_of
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


class Sizes(unittest.TestCase):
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
