"""A replacement that is elsewhere in the program neither spoils a result nor ends the job."""

import unittest

from harness import RELAY
from programs import new_job, program, run


class Replacement(unittest.TestCase):
    def totals_of(self, mode, *flags):
        result = run([RELAY, "run", "-n", 4, "--emulate-nodes", 4, *flags,
                      program("launcher-stages"), mode], new_job())
        self.assertEqual(result.returncode, 0, result.stderr)
        self.errors = result.stderr
        return sorted({int(line.split()[1]) for line in result.stdout.splitlines()})

    def test_is_not_admitted_to_a_later_phase_than_its_own(self):
        self.assertEqual(self.totals_of("samples", "--restart"), [1200, 12000, 120000])

    def test_even_if_the_first_had_a_state(self):
        self.assertEqual(self.totals_of("after", "--restart"), [4800, 12000])
        self.assertNotIn("may not fit the job", self.errors)

    def test_nor_is_a_spare(self):
        self.assertEqual(self.totals_of("samples", "--spares", 1), [1200, 12000, 120000])

    def test_is_dropped_if_it_repeats_a_call_that_the_others_made_at_the_start(self):
        self.assertEqual(self.totals_of("setup", "--restart"), [9600])
        self.assertIn("may not fit the job", self.errors)

    def test_or_if_it_goes_through_a_stage_that_they_have_finished(self):
        self.assertEqual(self.totals_of("stages", "--restart"), [4800, 9600])


if __name__ == "__main__":
    unittest.main()
