"""A commit has only the joins of disjoint sets, so a reader is refused, and a job goes on."""

import unittest

from programs import clean_environment, launcher, program, run, temporary_folder
from stored_formats import unpack

PROGRAM = program("results-sets")


class DisjointSets(unittest.TestCase):
    def write(self, saved, phases, label, **variables):
        result = run([*launcher(3), PROGRAM, "write", saved, phases, label],
                     env=clean_environment(**variables))
        self.assertEqual(result.returncode, 0, result)

    def assert_only_the_copy_opens(self, saved, lowest):
        *sets, copy = run([PROGRAM, "read", saved]).stdout.splitlines()
        self.assertEqual(["is a DisjointSets" in line for line in sets], [True] * 4, sets)
        self.assertEqual(copy, lowest)

    def test_they_are_refused_whatever_their_label(self):
        saved = temporary_folder(self)
        self.write(saved, 1, 2**63 + 12345)
        self.assert_only_the_copy_opens(saved, "00224466")

    def test_so_are_those_that_were_recorded_as_an_array_and_a_job_goes_on_from_them(self):
        saved = unpack(self, 5, "sets") / "sets"
        self.assert_only_the_copy_opens(saved, "00224466")
        self.write(saved, 2, 7, RELAY_RESUME="1")
        self.assert_only_the_copy_opens(saved, "00004444")


if __name__ == "__main__":
    unittest.main()
