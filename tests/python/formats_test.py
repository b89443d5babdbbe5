"""A directory that Python wrote in any release opens whole. See ../state/formats/README.md."""

import pathlib
import unittest

from harness import launch
from stored_formats import FORMATS, LATEST, format_of, unpack

SCRIPT = pathlib.Path(__file__).parents[1] / "state" / "formats" / "counters.py"
ENTRIES = 2 * 6 * 40


class EveryFormat(unittest.TestCase):
    def assert_goes_on(self, directory, processes, restored, end):
        result = launch([SCRIPT, directory, str(end)], processes, flags=[f"--resume={restored}"])
        self.assertEqual(result.returncode, 0, result)
        lines = result.stdout.splitlines()
        self.assertIn(f"restored {restored}", lines)
        self.assertEqual(sum(int(line[6:]) for line in lines if line.startswith("right ")), ENTRIES)

    def test_counters_of_every_dtype_are_restored(self):
        for number in FORMATS:
            with self.subTest(format=number):
                directory = unpack(self, number, "python") / "counters"
                self.assertEqual(format_of(directory), number)
                self.assert_goes_on(directory, 4, restored=2, end=3)
                self.assertEqual(format_of(directory), LATEST)
                self.assert_goes_on(directory, 1, restored=3, end=3)


if __name__ == "__main__":
    unittest.main()
